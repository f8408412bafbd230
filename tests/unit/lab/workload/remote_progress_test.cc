// Hosts tell a backlog or a partition from a dead machine, and do not add to a backlog.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "ideal_network.h"

namespace suvi {
namespace {

using std::chrono::seconds;
using Packet = IdealNetwork::Packet;

// Delivers the frames of host 0 in order, one in every two seconds.
void ThrottleFirstHost(IdealNetwork& network) {
  network.on_send = [&network, free_time = Duration()](Packet& packet) mutable {
    if (packet.source != 0) return;
    if (!packet.is_notice()) free_time += seconds(2);
    packet.delays = {std::max(free_time - network.elapsed(), IdealNetwork::kDelay)};
  };
}

void PartitionUntil(IdealNetwork& network, Duration end) {
  network.on_send = [&network, end](Packet& packet) {
    const bool is_remote = (packet.source < 32) != (packet.frame[32] < 8);
    if (is_remote && network.elapsed() < end) packet.delays.clear();
  };
}

std::string FormatSmallFlows(int flow_count) {
  std::string rows;
  for (int index = 0; index < flow_count; ++index)
    rows += fmt::format("{},0,0,40,100,,,,,\n", index);
  return rows;
}

TEST(RemoteProgressTest, MachineWhoseDataArrivesIsNotSilent) {
  IdealNetwork network(ParseRows("a,0,0,40,42000,,,,,\nb,0,41,42,1400,,,,a,\n"), 2);
  ThrottleFirstHost(network);
  const HostRecords records = network.Run();
  EXPECT_GE(records.senders[0].finish, seconds(60));
  EXPECT_GE(records.senders[1].first_send, records.senders[0].finish);
}

TEST(RemoteProgressTest, BlockedSenderWaitsWhileARemoteBacklogMoves) {
  IdealNetwork network(ParseRows("a,0,0,40,42000,,,,,\nb,0,1,40,1400,,,,,\nc,0,2,3,1,,,,b,\n"), 2);
  ThrottleFirstHost(network);
  network.blocked_host = 1;
  EXPECT_GE(network.Run().senders[2].first_send, seconds(60));
}

TEST(RemoteProgressTest, PartitionReleasesNoDependencyThatIsNotOverdue) {
  IdealNetwork network(ParseRows("a,22,0,40,1400,,,,,\nb,0,41,42,1400,,,,a,\n"), 2);
  PartitionUntil(network, seconds(18));
  const HostRecords records = network.Run();
  EXPECT_GE(records.senders[1].first_send, seconds(22));
}

TEST(RemoteProgressTest, LaterStepsWaitAgainAfterAPartition) {
  IdealNetwork network(ParseRows("a0,0,0,1,1400,,,s0,,\nb0,0,40,41,1400,,,s0,,\n"
                                 "a1,8,0,1,1400,,,s1,@s0,\nb1,0,40,41,1400,,,s1,@s0,\n"
                                 "b2,0,40,41,1400,,,s2,@s1,\n"),
                       2);
  PartitionUntil(network, seconds(18));
  const HostRecords records = network.Run();
  EXPECT_GE(records.senders[4].first_send, records.senders[2].finish);
  EXPECT_GE(records.senders[2].scheduled_start, seconds(18 + 8));
  EXPECT_EQ(records.presumed_dependency_count + records.cancelled_flow_count, 0);
}

TEST(RemoteProgressTest, SilenceTimeoutsOfDependentStepsDoNotAddUp) {
  std::string rows = "a0,0,0,1,1400,,,s0,,\nb0,0,40,41,1400,,,s0,,\n";
  for (int step = 1; step < 200; ++step) {
    rows += fmt::format("a{0},0,0,1,1400,,,s{0},@s{1},\nb{0},0,40,41,1400,,,s{0},@s{1},\n", step,
                        step - 1);
  }
  IdealNetwork network(ParseRows(rows), 2);
  PartitionUntil(network, Duration::max());
  const HostRecords records = network.Run();
  EXPECT_EQ(records.senders[records.senders.size() - 1].state, FlowState::kNotStarted);
  EXPECT_EQ(records.cancelled_flow_count, 2 * 199);
  EXPECT_LT(network.elapsed(), seconds(45));
}

// Nothing tells this partition from a destroyed machine.
TEST(RemoteProgressTest, LongUnscheduledPartitionStartsNoDependentFlow) {
  IdealNetwork network(ParseRows("a,0,0,1,1400,,,,,\nb,0,41,42,1400,,,,a,\n"), 2);
  network.on_send = [](Packet& packet) {
    if (packet.source == 0 && packet.frame.size() != kNoticeFrameBytes)
      packet.delays = {seconds(30)};
    if ((packet.source < 32) != (packet.frame[32] < 8)) packet.delays.clear();
  };
  const HostRecords records = network.Run();
  EXPECT_EQ(records.senders[0].state, FlowState::kCompleted);
  EXPECT_EQ(records.senders[1].state, FlowState::kNotStarted);
  EXPECT_EQ(records.cancelled_flow_count, 1);
}

// Only the second machine finds the first one silent, which then learns of the cancellation.
TEST(RemoteProgressTest, CancellationReachesTheDependentsOnOtherMachines) {
  IdealNetwork network(ParseRows("a,0,0,1,1400,,,,,\nb,0,41,42,1400,,,j,a,\nc,0,2,3,1400,,,,@j,\n"
                                 "d,0,41,42,1400,,,,c,\nfree,40,2,3,1400,,,,,\n"),
                       2);
  network.on_send = [&](Packet& packet) {
    if (packet.source < 32 && packet.destination() >= 32 && network.elapsed() < seconds(35)) {
      packet.delays.clear();
    }
  };
  const HostRecords records = network.Run();
  EXPECT_EQ(records.cancelled_flow_count, 3);
  EXPECT_EQ(records.senders[2].state, FlowState::kNotStarted);
  EXPECT_EQ(records.senders[4].state, FlowState::kCompleted);
  EXPECT_LT(network.elapsed(), seconds(45));
}

TEST(RemoteProgressTest, FlowThatCompletesAfterItsTimeoutCountsAsPresumed) {
  for (const int delay_s : {10, 20}) {
    IdealNetwork network(ParseRows("a,0,0,1,1400,,,,,\nb,10,2,3,1400,,,,a,\n"));
    network.on_send = [&](Packet& packet) {
      if (packet.source == 0) packet.delays = {seconds(delay_s)};
    };
    const HostRecords records = network.Run();
    EXPECT_EQ(records.senders[0].state, FlowState::kCompleted);
    EXPECT_EQ(records.presumed_dependency_count, delay_s == 20 ? 1 : 0);
  }
}

// The ToRs hold packets from their first ports for all hosts until `end`. If `has_losses`, they
// also give some up at each scan.
void HoldPacketsUntil(IdealNetwork& network, Duration end, bool has_losses = false) {
  network.scan_custody = [end, has_losses](RackId, CustodyStatus& status, TimePoint time) {
    for (HostIndex destination = 0; destination < 64; ++destination) {
      if (time.time_since_epoch() < end) status.RecordHeldPair(0, destination, time);
      if (has_losses) status.RecordLoss(0, destination, time);
    }
  };
}

void DelayUntil(IdealNetwork& network, Duration end) {
  network.on_send = [&network, end](Packet& packet) {
    packet.delays = {std::max(end - network.elapsed(), IdealNetwork::kDelay)};
  };
}

TEST(RemoteProgressTest, DependencyWaitsWhileTheTorsHoldItsPackets) {
  for (const uint32_t machine_count : {1, 2}) {
    IdealNetwork network(ParseRows("a,0,0,4,1400,,,,,\nb,0,40,41,1400,,,,a,\n"), machine_count);
    DelayUntil(network, seconds(100));
    HoldPacketsUntil(network, seconds(100));
    const HostRecords records = network.Run();
    EXPECT_GE(records.senders[0].finish, seconds(100));
    EXPECT_GE(records.senders[1].first_send, records.senders[0].finish);
    EXPECT_EQ(records.presumed_dependency_count, 0);
  }
}

TEST(RemoteProgressTest, FlowEndsIncompleteIfItsTorGivesUpOrHoldsPacketsForEver) {
  for (const bool has_losses : {false, true}) {
    IdealNetwork network(ParseRows("a,0,0,4,1400,,,,,\n"));
    network.on_send = [](Packet& packet) { packet.delays.clear(); };
    HoldPacketsUntil(network, Duration::max(), has_losses);
    EXPECT_EQ(network.Run().senders[0].state, FlowState::kIncomplete);
    EXPECT_EQ(network.elapsed(), (has_losses ? 1 : 65) * seconds(14));
  }
}

// A correct ToR gives up within 12 times the hold_timeout of 5 s.
TEST(KnownIssueTest, FlowEndsWithinFiveMinutesIfItsTorHoldsPacketsForEver) {
  IdealNetwork network(ParseRows("a,0,0,4,1400,,,,,\n"));
  network.on_send = [](Packet& packet) { packet.delays.clear(); };
  HoldPacketsUntil(network, Duration::max(), false);
  EXPECT_EQ(network.Run().senders[0].state, FlowState::kIncomplete);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(network.elapsed(), seconds(300)), "elapsed");
}

TEST(RemoteProgressTest, QueriesDoNotMultiplyABacklog) {
  IdealNetwork network(ParseRows(FormatSmallFlows(1000)));
  network.on_send = [](Packet& packet) {
    if (packet.source == 0) packet.delays = {seconds(10)};
  };
  EXPECT_LT(network.Run().hosts[0].sent_notices, 100);
}

TEST(RemoteProgressTest, PausedPortAccumulatesNoQueriesOrPings) {
  IdealNetwork network(ParseRows(FormatSmallFlows(100)));
  int data_count = 0;
  int ping_count = 0;
  network.on_send = [&](Packet& packet) {
    if (packet.source == 0 && packet.frame.size() == kNoticeFrameBytes) ++ping_count;
    if (packet.is_notice()) return;
    packet.delays.clear();
    if (++data_count == 100) network.blocked_host = 0;
  };
  // The port resumes within the silence timeout.
  network.unblock_time = seconds(12);
  const HostRecords records = network.Run();
  EXPECT_EQ(records.loss_notice_times.size(), 100);
  EXPECT_LT(network.elapsed(), seconds(15));
  // The ping that waited, and the next one, which is due before its answer arrives.
  EXPECT_LE(ping_count, 2);
  // One query for each flow.
  EXPECT_EQ(records.hosts[0].sent_notices - ping_count, 100);
}

TEST(RemoteProgressTest, QueriesTakeLessOfASlowPortThanData) {
  std::string rows;
  for (int index = 0; index < 1000; ++index) {
    rows += fmt::format("{},0,0,{},1400,,,,,\n", index, 1 + index % 60);
  }
  IdealNetwork network(ParseRows(rows));
  TrafficHost& host = network.GetHost(0);
  std::array<uint8_t, kMaxHostFrameBytes> buffer{};
  // The port takes 50 frames a second, and none arrives within 10 s.
  for (TimePoint now; now.time_since_epoch() < seconds(10); now += std::chrono::milliseconds(20)) {
    host.HandleTimers(now);
    ASSERT_TRUE(host.SelectClass(now, kAllClasses));
    host.WriteFrame(now, buffer);
  }
  const uint64_t notice_count = host.totals().sent_notices;
  EXPECT_LT(notice_count, host.totals().sent_packets - notice_count);
}

TEST(RemoteProgressTest, ManyLostFlowsEndWithinThreeQueryIntervals) {
  IdealNetwork network(ParseRows(FormatSmallFlows(1000)));
  network.on_send = [](Packet& packet) {
    if (!packet.is_notice()) packet.delays.clear();
  };
  EXPECT_EQ(network.Run().loss_notice_times.size(), 1000);
  EXPECT_LT(network.elapsed(), seconds(3));
}

}  // namespace
}  // namespace suvi
