// Traffic classes between an ingress and an egress ToR, whose records the test delivers.
#include <gmock/gmock.h>

#include "core/transport/class_test_fixture.h"

namespace suvi {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(ClassTest, FullLowClassPausesAndDelaysNoHigherOne) {
  while (ingress().ledger().HasCapacity(0, kBulkClass)) SendPackets(kBulkClass, 1);
  for (const TrafficClass traffic_class : {kControlClass, kTrainingClass, kDefaultClass}) {
    EXPECT_TRUE(ingress().ledger().HasCapacity(0, traffic_class));
  }
  SendPackets(kTrainingClass, 2);
  RunFor(kStep, kBulkSet);
  EXPECT_THAT(numbers_, ElementsAre(packet_number_));
}

TEST_F(ClassTest, HostPortServesByPriorityAndMinimumShare) {
  destination_.process->context.classes.minimum_shares[kBulkClass] = 10;
  writes_per_step_ = 0;
  SendPackets(kBulkClass, 1, 200);
  SendPackets(kTrainingClass, 2, 200);
  RunFor(50 * kStep);
  WritePackets(200);
  EXPECT_EQ(classes_.front(), kTrainingClass);
  // Bulk starts after ClassScheduler's quantum, of about four packets.
  EXPECT_NEAR(std::ranges::count(classes_, kBulkClass), 20 - 4, 1);
}

TEST_F(ClassTest, BacklogWaitsOneClassLowerAtTheHostPortUntilItEnds) {
  writes_per_step_ = 0;
  SendPackets(kDefaultClass, 1, 2);
  RunFor(kStep);
  ingress().RecordOwnOutage(100 * kStep);
  SendPackets(kTrainingClass, 2, 2);
  RunFor(kStep);
  WritePackets(1);
  // The next packet ends the backlog, and must not pass those in the lower queue.
  RunFor(400 * kStep);
  SendPackets(kTrainingClass, 2);
  RunFor(kStep);
  WritePackets(SIZE_MAX);
  EXPECT_THAT(numbers_, ElementsAre(1, 3, 4, 5, 2));
}

TEST_F(ClassTest, FlowThatChangesItsClassWaitsForItsEarlierPacketsOnly) {
  SendPackets(kBulkClass, 1);
  SendPackets(kTrainingClass, 1, ClassOrder::kMaxFollowerCount + 2);
  SendPackets(kTrainingClass, 2);
  RunFor(10 * kStep, kBulkSet);
  ASSERT_THAT(std::exchange(numbers_, {}), ElementsAre(packet_number_--));
  RunFor(100 * kStep);
  ExpectAllInOrder();
  EXPECT_THAT(std::span(classes_).last(3), ElementsAre(kBulkClass, kTrainingClass, kTrainingClass));
}

TEST_F(ClassTest, FlowThatAlternatesBetweenClassesNeverWaits) {
  for (int index = 0; index < 20; ++index) {
    SendPackets(kBulkClass, 1);
    SendPackets(kControlClass, 1);
  }
  RunFor(kStep);
  ExpectAllInOrder();
}

// Each change that the host sees has taken a round trip.
TEST_F(ClassTest, FlowThatOftenChangesItsClassWaitsForOneChangeAtATime) {
  for (int count = 0; count < 10; ++count) {
    for (const TrafficClass traffic_class : {kTrainingClass, kBulkClass})
      SendPackets(traffic_class, 1, ClassOrder::kMaxFollowerCount + 2);
  }
  RunFor(500 * kStep);
  ExpectAllInOrder();
  EXPECT_THAT(std::span(classes_.begin(), std::unique(classes_.begin(), classes_.end())),
              ElementsAre(kTrainingClass, kBulkClass));
}

TEST_F(ClassTest, NoBatchExaminesTheWholeBacklogOfAFlowThatChangesItsClass) {
  source_.config.settings.ingress_buffer = 64;
  source_.config.settings.hold_buffer = 1 << 20;
  RestartIngress();
  uint64_t max_count = 0;
  uint64_t previous_count = thread_work_count.scanned_entries;
  const auto record_batch = [&] {
    const uint64_t count = thread_work_count.scanned_entries;
    max_count = std::max(max_count, count - std::exchange(previous_count, count));
  };
  SetRoute(false);
  RunFor(100 * kStep, kAllClasses);
  for (int count = 0; count < 600; ++count, record_batch()) {
    SendPackets(count < 300 || count % 2 == 0 ? kBulkClass : kDefaultClass, 1, 100);
    RunFor(kStep, kAllClasses);
  }
  SetRoute(true);
  for (int count = 0; count < 50'000 && numbers_.size() < packet_number_; ++count, record_batch())
    RunFor(kStep);
  ExpectAllInOrder();
  EXPECT_LT(max_count, 20'000);
}

TEST_F(ClassTest, OrphanWaitsForAllClassesAndNothingPassesIt) {
  SendPackets(kBulkClass, 1);
  SendPackets(kTrainingClass, 2);
  SendPackets(kTrainingClass, 0);
  SendPackets(kControlClass, 3);
  RunFor(10 * kStep, kBulkSet);
  RunFor(100 * kStep);
  EXPECT_THAT(numbers_, ElementsAre(2, 1, 3, 4));
}

TEST_F(ClassTest, FragmentsShareNoClassAndNoWaitWithAnotherFlow) {
  SendDatagram(kBulkClass, /*port=*/1, /*fragment_count=*/3);
  SendDatagram(kControlClass, 2, 1);
  SendDatagram(kBulkClass, 1, 3);
  SendDatagram(kControlClass, 2, 1);
  RunFor(10 * kStep, kBulkSet);
  EXPECT_THAT(numbers_, ElementsAre(4, 8));
  RunFor(100 * kStep);
  EXPECT_EQ(std::ranges::count(classes_, kBulkClass), 6);
}

TEST_F(ClassTest, FragmentsStayInOrderWithTheirFlowAndKeepTheirClass) {
  constexpr int kFragmentCount = 3;
  constexpr int kDatagramCount = 17;
  SendDatagram(kBulkClass, 1, 1);
  for (int count = 0; count < kDatagramCount; ++count) {
    SendDatagram(kTrainingClass, 1, kFragmentCount);
  }
  RunFor(10 * kStep, kBulkSet);
  RunFor(200 * kStep);
  ExpectAllInOrder();
  EXPECT_EQ(std::ranges::count(classes_, kTrainingClass), kDatagramCount * kFragmentCount);
}

TEST_F(ClassTest, ChangeOfClassKeepsItsOrderAcrossARecovery) {
  SendPackets(kBulkClass, 1);
  SendPackets(kTrainingClass, 1, 2 * ClassOrder::kMaxFollowerCount);
  source_.output.clear();
  RestartIngress();
  RunFor(50 * kStep, kBulkSet);
  EXPECT_THAT(numbers_, IsEmpty());
  RunFor(500 * kStep);
  ExpectAllInOrder();
}

// Bulk has had all four packets of the hold buffer, and four in its ingress buffer. Training has
// the older packets, and must not take that room, or bulk would overfill it at each start.
TEST_F(ClassTest, RecoveryGivesTheHoldBufferToTheClassThatNeedsIt) {
  source_.config.settings.ingress_buffer = 2;
  source_.config.settings.hold_buffer = 4 * source_.config.host_ports.size();
  for (const TrafficClass traffic_class : {kTrainingClass, kBulkClass}) {
    source_.counters->host_classes[0][traffic_class].sent.packets.Add();
  }
  SetRoute(false);
  SendPackets(kTrainingClass, 1, 2);
  SendPackets(kBulkClass, 2, 8);
  RestartIngress();
  EXPECT_EQ(ingress().ledger().held_size(), 4 * limits().host_mtu);
}

TEST_F(ClassTest, WaitingPacketsAreGivenUpWithTheOthers) {
  SendPackets(kBulkClass, 1);
  SendPackets(kTrainingClass, 1, 2 * ClassOrder::kMaxFollowerCount);
  SetRoute(false);
  RunFor(std::chrono::milliseconds(5100), kAllClasses);
  EXPECT_EQ(source_.counters->GetInCustody(), 0);
}

TEST_F(ClassTest, LateCopyOfAGivenUpPacketFollowsNoLaterOneOfAnotherClass) {
  for (const bool has_restart : {false, true}) {
    source_.counters->unconfirmed[LossReason::kHoldTimeout].Set(0);
    const Record copy = GiveUpPacket();
    if (has_restart) RestartIngress();
    SendPackets(kTrainingClass, 1);
    RunFor(100 * kStep);
    RestartEgress();
    egress().HandleRecord(ParseRecord(copy));
    RunFor(kStep);
    EXPECT_THAT(std::exchange(numbers_, {}), ElementsAre(packet_number_)) << has_restart;
  }
}

TEST_F(ClassTest, IdleChannelSettlesBeforeAnotherClassNeedsIt) {
  for (const TrafficClass traffic_class : {kTrainingClass, kBulkClass}) {
    source_.counters->host_classes[0][traffic_class].sent.packets.Add();
  }
  GiveUpPacket();
  for (int period = 0; period < 4; ++period) {
    ingress().EndPeriod();
    RunFor(5 * kStep);
  }
  SendPackets(kTrainingClass, 1);
  RunFor(kStep);
  EXPECT_THAT(numbers_, ElementsAre(2));
}

TEST_F(ClassTest, TakeoverInOneClassEndsThePreviousOwnersOthers) {
  writes_per_step_ = 0;
  SendPackets(kBulkClass, 1);
  RunFor(kStep);
  SendPackets(kBulkClass, 1);
  const Record late_copy = source_.output.back();
  source_.output.clear();
  source_.memory.Release(0, source_.memory.bytes().size());
  RestartIngress();
  SendPackets(kTrainingClass, 1);
  RunFor(20 * kStep);
  egress().HandleRecord(ParseRecord(late_copy));
  WritePackets(SIZE_MAX);
  EXPECT_THAT(numbers_, ElementsAre(1, 3));
}

}  // namespace
}  // namespace suvi
