// Fragmented datagrams of several classes between two hosts, judged by Linux's rule of reassembly.
#include <gmock/gmock.h>

#include <random>

#include "core/transport/class_test_fixture.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;

constexpr int kFragmentCount = 6;

class FragmentGateTest : public ClassTest {
 protected:
  FragmentGateTest() { SetReverseRoute(true); }

  // Sends the fragments from `begin` to `end` of a datagram. The class is also its flow.
  void SendFragments(TrafficClass traffic_class, uint16_t id, int begin, int end) {
    for (int index = begin; index < end; ++index) {
      AcceptFragment(traffic_class, traffic_class, id, index, index + 1 == kFragmentCount);
      ids_[packet_number_] = id;
    }
    ingress().Poll();
  }
  void SendTrainingDatagrams(int count) {
    while (count-- > 0) SendFragments(kTrainingClass, next_id_++, 0, kFragmentCount);
  }
  // Leaves the receiver with half a bulk datagram, and 120 training fragments on their way.
  void InterruptBulkDatagram() {
    SendFragments(kBulkClass, 0, 0, kFragmentCount / 2);
    RunFor(10ms);
    SendTrainingDatagrams(20);
    RunFor(50ms);
  }
  void FinishBulkDatagram() { SendFragments(kBulkClass, 0, kFragmentCount / 2, kFragmentCount); }

  // As ip_frag_too_far, which discards a datagram above the default ipfrag_max_dist of 64.
  [[nodiscard]] size_t GetMaxDistance() const {
    std::map<uint16_t, size_t> positions;
    size_t position = 0;
    size_t max_distance = 0;
    for (const int number : numbers_) {
      if (!ids_.contains(number)) continue;
      size_t& last_position = positions.try_emplace(ids_.at(number), ++position).first->second;
      max_distance = std::max(max_distance, position - std::exchange(last_position, position));
    }
    return max_distance;
  }
  void ExpectAllReassembled() const {
    EXPECT_EQ(numbers_.size(), packet_number_);
    EXPECT_LE(GetMaxDistance(), 64);
  }
  void SendBulkPacketsFor(Duration duration) {
    for (; duration > 0ms; duration -= 100ms) {
      SendPackets(kBulkClass, /*flow_hash=*/7);
      RunFor(100ms);
    }
  }

  // By packet number.
  std::map<int, uint16_t> ids_;
  uint16_t next_id_ = 1;
};

TEST_F(FragmentGateTest, FragmentsOfAHigherClassPassThoseThatAreNotOpen) {
  SendFragments(kBulkClass, 0, 0, kFragmentCount);
  SendTrainingDatagrams(20);
  RunFor(20ms, kBulkSet);
  EXPECT_EQ(std::ranges::count(classes_, kTrainingClass), 20 * kFragmentCount);
  RunFor(200ms);
  EXPECT_EQ(std::ranges::count(classes_, kBulkClass), kFragmentCount);
}

TEST_F(FragmentGateTest, DatagramThatIsPausedAtItsSourceIsReassembled) {
  InterruptBulkDatagram();
  FinishBulkDatagram();
  RunFor(50ms);
  ExpectAllReassembled();
}

TEST_F(FragmentGateTest, DatagramsWithOneIdentificationDoNotOverlap) {
  SendFragments(kBulkClass, 0, 0, kFragmentCount);
  writes_per_step_ = 1;
  RunFor(2ms);
  ASSERT_FALSE(numbers_.empty());
  SendFragments(kTrainingClass, 0, 0, kFragmentCount);
  RunFor(50ms);
  ExpectAllInOrder();
}

TEST_F(FragmentGateTest, DatagramKeepsItsClassWhenTheRulesChange) {
  SendFragments(kBulkClass, 0, 0, kFragmentCount / 2);
  SendFragments(kTrainingClass, 0, kFragmentCount / 2, kFragmentCount);
  RunFor(50ms);
  EXPECT_THAT(classes_, testing::AllOf(testing::SizeIs(kFragmentCount), testing::Each(kBulkClass)));
}

TEST_F(FragmentGateTest, OpenDatagramOutlastsARestartOfTheEgress) {
  InterruptBulkDatagram();
  RestartEgress();
  SetReverseRoute(true);
  RunFor(300ms);
  FinishBulkDatagram();
  RunFor(300ms);
  ExpectAllReassembled();
}

TEST_F(FragmentGateTest, WrittenDatagramDelaysNothingAfterARestartOfTheEgress) {
  SendFragments(kBulkClass, 0, 0, kFragmentCount);
  RunFor(10ms);
  RestartEgress();
  SendTrainingDatagrams(20);
  RunFor(20ms);
  ExpectAllInOrder();
}

TEST_F(FragmentGateTest, HeldPacketsLeaveTheirChannelsGrantToOtherSources) {
  SendFragments(kBulkClass, 0, 0, 1);
  RunFor(10ms);
  SendTrainingDatagrams(static_cast<int>(limits().egress_grant) / kFragmentCount + 10);
  RunFor(150ms);
  source_address_ = source_.process->context.config.addresses.GetHostAddress({0, 0});
  SendTrainingDatagrams(1);
  RunFor(150ms);
  EXPECT_EQ(numbers_.back(), packet_number_);
  EXPECT_LT(numbers_.size(), 64);
}

TEST_F(FragmentGateTest, OpenDatagramOutlastsAnOutageOfTheIngress) {
  InterruptBulkDatagram();
  SetReverseRoute(false);
  RunFor(3000ms, kAllClasses);
  RestartIngress();
  SetReverseRoute(true);
  FinishBulkDatagram();
  RunFor(300ms);
  ExpectAllReassembled();
}

TEST_F(FragmentGateTest, DatagramWhoseRestWaitsInItsHostPortDoesNotTimeOut) {
  InterruptBulkDatagram();
  RestartIngress();
  source_.process->router.unread_fragment_classes = kBulkSet;
  RunFor(3000ms);
  FinishBulkDatagram();
  RunFor(300ms);
  ExpectAllReassembled();
}

TEST_F(FragmentGateTest, DatagramWhoseRestIsQueuedDoesNotTimeOut) {
  InterruptBulkDatagram();
  writes_per_step_ = 0;
  FinishBulkDatagram();
  RunFor(3000ms);
  writes_per_step_ = SIZE_MAX;
  RunFor(50ms);
  ExpectAllReassembled();
}

TEST_F(FragmentGateTest, DatagramThatIsLateBeforeAnotherClassBeginsIsReassembled) {
  SendFragments(kBulkClass, 0, 0, kFragmentCount / 2);
  RunFor(10ms);
  FinishBulkDatagram();
  RunFor(1000ms, kBulkSet);
  SendTrainingDatagrams(20);
  RunFor(3000ms, kBulkSet);
  RunFor(1000ms);
  ExpectAllReassembled();
}

TEST_F(FragmentGateTest, IncompleteDatagramInABusyChannelTimesOut) {
  InterruptBulkDatagram();
  SendBulkPacketsFor(600ms);
  EXPECT_EQ(numbers_.size(), packet_number_);
}

TEST_F(FragmentGateTest, IncompleteDatagramDelaysOnlyItsSourcesOtherFragmentsUntilTheTimeout) {
  InterruptBulkDatagram();
  SendPackets(kControlClass, /*flow_hash=*/7);
  RunFor(5ms);
  EXPECT_EQ(numbers_.back(), packet_number_);
  RunFor(std::max<Duration>(500ms, 100 * limits().probe_period));
  EXPECT_EQ(numbers_.size(), packet_number_);
}

// The host sends the whole bulk datagram first. The fabric loses its second half for `delay`.
class DelayedDatagram : public FragmentGateTest {
 public:
  void ExpectReassembledAfter(Duration delay) {
    SendFragments(kBulkClass, 0, 0, kFragmentCount / 2);
    RunFor(10ms);
    FinishBulkDatagram();
    SendTrainingDatagrams(20);
    RunFor(delay, kBulkSet);
    RunFor(2000ms);
    ExpectAllReassembled();
  }

  // Another source's packets are held in the class of the late datagram.
  size_t MeasureDistanceBesideHeldPackets() {
    const Ipv4Address other_address =
        source_.process->context.config.addresses.GetHostAddress({0, 0});
    InterruptBulkDatagram();
    source_address_ = other_address;
    const int first_number = packet_number_ + 1;
    SendFragments(kControlClass, next_id_++, 0, 1);
    RunFor(10ms);
    for (int count = 0; count < 10; ++count) {
      SendFragments(kBulkClass, next_id_++, 0, kFragmentCount);
    }
    RunFor(50ms);
    ids_.erase(ids_.find(first_number), ids_.end());
    source_address_ = 0;
    FinishBulkDatagram();
    RunFor(1000ms, kBulkSet);
    RunFor(2000ms);
    return GetMaxDistance();
  }

 private:
  void TestBody() override {}
};

TEST(DelayedDatagramTest, DatagramWhoseRestIsBrieflyLateInTheFabricIsReassembled) {
  DelayedDatagram().ExpectReassembledAfter(50ms);
}

TEST(DelayedDatagramTest, DatagramWhoseRestIsVeryLateInTheFabricIsReassembled) {
  DelayedDatagram().ExpectReassembledAfter(1000ms);
}

TEST(DelayedDatagramTest, LateDatagramInAChannelWithHeldPacketsIsReassembled) {
  EXPECT_LE(DelayedDatagram().MeasureDistanceBesideHeldPackets(), 64);
}

TEST_F(FragmentGateTest, IncompleteDatagramDelaysNothingOfItsOwnClass) {
  SendFragments(kTrainingClass, 0, 0, 1);
  SendTrainingDatagrams(20);
  RunFor(20ms);
  ExpectAllInOrder();
}

TEST_F(FragmentGateTest, HeldPacketsOfAnUnreachableRackAreWrittenInTheEnd) {
  InterruptBulkDatagram();
  SetReverseRoute(false);
  RunFor(limits().give_up_timeout + 1000ms, kAllClasses);
  EXPECT_EQ(numbers_.size(), packet_number_);
}

TEST_F(FragmentGateTest, HeldPacketsThatTheIngressHasGivenUpAreDiscardedAtTheTimeout) {
  InterruptBulkDatagram();
  RestartIngress(/*is_expired=*/true);
  RunFor(1000ms);
  EXPECT_EQ(egress().GetPacketCount(0), 0);
}

TEST_F(FragmentGateTest, HeldPacketsOfAWipedIngressAreWrittenAtTheTimeout) {
  InterruptBulkDatagram();
  ++destination_.process->router.advertised;
  RunFor(1000ms, kAllClasses);
  EXPECT_EQ(numbers_.size(), packet_number_);
}

TEST_F(FragmentGateTest, DatagramsOfFourClassesAreReassembledAmongPausesLossesAndRestarts) {
  std::mt19937 random(1);
  PerClass<uint16_t> ids{};
  PerClass<int> indexes{};
  const auto send_fragment = [&](TrafficClass traffic_class) {
    int& index = indexes[traffic_class];
    if (index == 0) ids[traffic_class] = next_id_++;
    SendFragments(traffic_class, ids[traffic_class], index, index + 1);
    index = (index + 1) % kFragmentCount;
  };
  for (int round = 0; round < 300; ++round) {
    for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
      const int count = random() % 4 == 0 ? 100 : 1;
      for (int sent = 0; sent < count && ingress().ledger().HasCapacity(0, index); ++sent) {
        send_fragment(index);
      }
    }
    writes_per_step_ = 1 + random() % 100;
    RunFor(5ms, random() % 4 == 0 ? random() % 16 : 0);
    if (random() % 30 == 0) RestartIngress();
    if (random() % 30 == 0) RestartEgress();
    SetReverseRoute(true);
  }
  for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
    while (indexes[index] != 0) send_fragment(index);
  }
  writes_per_step_ = 100;
  RunFor(3000ms);
  EXPECT_GT(packet_number_, 5000);
  ExpectAllReassembled();
}

}  // namespace
}  // namespace suvi
