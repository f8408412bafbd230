#include "base/random.h"
#include "ideal_network.h"
#include "lab/workload/generators.h"

namespace suvi {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using Packet = IdealNetwork::Packet;

// 1,000 packets, then a dependent flow of other hosts.
constexpr const char* kChain = "a,0,0,40,1400000,,,,,\nb,0.5,41,1,1400,,,,a,\n";
constexpr double kFrameSeconds = 1442 * 8 / 100e6;
constexpr double kRoundTripSeconds = 2 * ToSeconds(IdealNetwork::kDelay);
// Hosts run one batch interval and one frame ahead of their links.
constexpr double kToleranceSeconds = 100e-6 + 2 * kFrameSeconds;
// Twice hold_timeout and four query intervals.
constexpr Duration kSilenceTimeout = seconds(14);

TEST(TrafficHost, PacesAtTheLinkRateAndStartsDependentsAfterTheirDelay) {
  const HostRecords records = IdealNetwork(ParseRows(kChain)).Run();
  EXPECT_NEAR(ToSeconds(records.senders[0].finish), 1000 * kFrameSeconds + kRoundTripSeconds,
              kToleranceSeconds);
  EXPECT_EQ(records.senders[1].scheduled_start, records.senders[0].finish + milliseconds(500));
  EXPECT_EQ(records.senders[1].first_send, records.senders[1].scheduled_start);
  // One notice for each flow, and no query.
  EXPECT_EQ(records.GetPacketTotals().sent, 1003);
  EXPECT_EQ(records.GetPacketTotals().received, 1003);
  EXPECT_LE(records.GetLongestDeliveryGap(), std::chrono::microseconds(1));
}

TEST(TrafficHost, TheNoticeAndTheAnswerToAQueryCarryTheDeliveryTime) {
  for (const int lost_count : {0, 1}) {
    // The start is past the period of the notice's time field.
    IdealNetwork network(ParseRows("a,700,0,40,1400,,,,,\n"));
    network.on_send = [notice_count = 0, lost_count](Packet& packet) mutable {
      if (packet.source == 40 && notice_count++ < lost_count) packet.delays.clear();
    };
    const SenderRecord sender = network.Run().senders[0];
    EXPECT_NEAR(ToSeconds(sender.delivery), 700 + ToSeconds(IdealNetwork::kDelay), 256e-9);
    EXPECT_EQ(sender.finish > seconds(701), lost_count == 1);
  }
}

TEST(TrafficHost, ABlockedClassDelaysNoOtherAndDoesNotHangTheRun) {
  IdealNetwork network(ParseMarkedRows("step,0,0,41,1400000,AF31\nbulk,0,0,40,1400000,CS1\n"));
  network.blocked_host = 0;
  network.blocked_classes = GetClassBit(kTrainingClass);
  const HostRecords records = network.Run();
  EXPECT_EQ(records.senders[0].state, FlowState::kIncomplete);
  EXPECT_NEAR(ToSeconds(records.senders[1].finish), 1000 * kFrameSeconds + kRoundTripSeconds,
              kToleranceSeconds);
}

TEST(TrafficHost, TakesTurnsPacketByPacket) {
  const HostRecords records =
      IdealNetwork(ParseRows("elephant,0,0,40,14000000,,,,,\nsmall,0.1,0,41,14000,,,,,\n")).Run();
  EXPECT_NEAR(ToSeconds(records.senders[1].finish), 0.1 + 20 * kFrameSeconds + kRoundTripSeconds,
              kToleranceSeconds);
}

TEST(TrafficHost, AHigherClassGoesFirstAndLeavesTheMinimumShare) {
  IdealNetwork network(ParseMarkedRows("bulk,0,0,40,14000000,CS1\nstep,0.1,0,44,1400000,AF31\n"));
  std::map<std::pair<HostIndex, int>, int> counts;
  network.on_send = [&](Packet& packet) { ++counts[{packet.source, packet.frame[15] >> 2}]; };
  const HostRecords records = network.Run();
  EXPECT_NEAR(ToSeconds(records.senders[1].finish),
              0.1 + 1000 / 0.98 * kFrameSeconds + kRoundTripSeconds, 3 * kToleranceSeconds);
  EXPECT_NEAR(ToSeconds(records.senders[0].finish), 11000 * kFrameSeconds + kRoundTripSeconds,
              kToleranceSeconds);
  // In the bin from 150 ms on, the higher class is offered the whole link.
  ASSERT_EQ(records.pair_loads.size(), 2);
  EXPECT_EQ(records.pair_loads[0].offered_bytes[3], 0);
  // Each completion notice has its flow's DSCP.
  EXPECT_EQ(counts,
            (decltype(counts){{{0, 8}, 10000}, {{0, 26}, 1000}, {{40, 8}, 1}, {{44, 26}, 1}}));
}

TEST(TrafficHost, FollowsTheFlowsRateAndRecordsTheLoad) {
  // 100 packets at intervals of 10 ms, so 5 in each bin of 50 ms.
  const HostRecords records = IdealNetwork(ParseRows("a,0,0,40,100000,800000,1000,,,\n")).Run();
  EXPECT_EQ(records.senders[0].last_send, milliseconds(990));
  EXPECT_EQ(records.rack_load[0][7].sent_bytes, 5 * 1042);
  EXPECT_EQ(records.rack_load[10][7].received_bytes, 5 * 1042);
  EXPECT_NEAR(records.rack_load[0][7].offered_bytes, 5 * 1042, 1);
}

TEST(TrafficHost, SendsAndOffersBursts) {
  // Bursts of 4, 4 and 2 packets, 400 ms apart.
  const HostRecords records = IdealNetwork(ParseRows("a,0.01,0,40,10000,80000,1000,,,4\n")).Run();
  for (size_t bin = 0; bin <= 16; ++bin) {
    const size_t packet_count = bin % 8 != 0 ? 0 : (bin == 16 ? 2 : 4);
    EXPECT_EQ(records.rack_load[0][bin].sent_bytes, packet_count * 1042) << bin;
    EXPECT_EQ(records.rack_load[0][bin].offered_bytes, packet_count * 1042) << bin;
  }
}

TEST(TrafficHost, CountsReorderedDuplicatedAndCorruptedPackets) {
  IdealNetwork network(ParseRows(kChain));
  network.on_send = [](Packet& packet) {
    if (packet.source != 0 || packet.is_notice()) return;
    // The late packets arrive in the order 11, 10, 12.
    if (packet.sequence() >= 10 && packet.sequence() <= 12) {
      packet.delays = {milliseconds(packet.sequence() == 11 ? 5 : 9)};
    }
    if (packet.sequence() == 11 || packet.sequence() == 20)
      packet.delays.emplace_back(milliseconds(30));
    if (packet.sequence() == 30) packet.frame[700] ^= 1;
  };
  const HostRecords records = network.Run();
  EXPECT_EQ(records.receivers[0].reordered_packets, 3);
  EXPECT_EQ(records.receivers[0].duplicated_packets, 2);
  EXPECT_EQ(records.receivers[0].corrupted_packets, 1);
  EXPECT_EQ(records.receivers[0].received_packets, 999);
  EXPECT_EQ(records.senders[0].state, FlowState::kIncomplete);
}

TEST(TrafficHost, AFlowThatLostAPacketIsIncompleteAndReleasesItsDependents) {
  for (const uint16_t lost_sequence : {0, 500, 999}) {
    IdealNetwork network(ParseRows(kChain));
    network.on_send = [&](Packet& packet) {
      if (packet.source == 0 && !packet.is_notice() && packet.sequence() == lost_sequence) {
        packet.delays.clear();
      }
    };
    const HostRecords records = network.Run();
    EXPECT_EQ(records.senders[0].state, FlowState::kIncomplete);
    EXPECT_EQ(records.senders[0].finish, kNoTime);
    EXPECT_LT(records.senders[1].finish, seconds(2));
    EXPECT_EQ(records.senders[1].state, FlowState::kCompleted);
  }
}

TEST(TrafficHost, ALostCompletionNoticeCostsOneQueryInterval) {
  IdealNetwork network(ParseRows(kChain));
  bool has_dropped = false;
  network.on_send = [&](Packet& packet) {
    if (packet.is_notice() && !std::exchange(has_dropped, true)) packet.delays.clear();
  };
  const SenderRecord record = network.Run().senders[0];
  EXPECT_NEAR(ToSeconds(record.finish - record.last_send), 1 + kRoundTripSeconds, 1e-4);
}

TEST(TrafficHost, ASlowFlowToALiveDestinationIsNotGivenUp) {
  IdealNetwork network(ParseRows("a,0,0,40,1400,,,,,\nb,0,1,2,1400,,,,a,\n"), 2);
  // The flow's own 5-tuple, with its queries, takes a minute.
  network.on_send = [](Packet& packet) {
    if (packet.source == 0 && packet.frame.size() != kNoticeFrameBytes)
      packet.delays = {seconds(60)};
  };
  const HostRecords records = network.Run();
  EXPECT_EQ(records.senders[0].state, FlowState::kCompleted);
  EXPECT_EQ(records.senders[1].scheduled_start, records.senders[0].finish);
}

TEST(TrafficHost, ADeadDestinationEndsTheFlowAfterTheSilenceTimeout) {
  IdealNetwork network(ParseRows(kChain));
  network.on_send = [](Packet& packet) {
    if (packet.source == 0) packet.delays.clear();
  };
  const HostRecords records = network.Run();
  EXPECT_EQ(records.senders[0].state, FlowState::kIncomplete);
  EXPECT_EQ(records.senders[1].scheduled_start,
            records.senders[0].last_send + kSilenceTimeout + milliseconds(500));
}

TEST(TrafficHost, ABlockedOrDisconnectedPortDoesNotHangTheRun) {
  for (const bool is_connected : {true, false}) {
    IdealNetwork network(ParseRows(kChain));
    network.blocked_host = 0;
    network.GetHost(0).SetConnected({}, is_connected);
    const HostRecords records = network.Run();
    EXPECT_EQ(records.senders[0].state, FlowState::kIncomplete);
    EXPECT_EQ(records.senders[1].scheduled_start, kSilenceTimeout + milliseconds(500));
    EXPECT_EQ(records.port_failures.size(), is_connected ? 0 : 1);
  }
}

TEST(TrafficHost, RecordsTheLongestDeliveryGap) {
  IdealNetwork network(ParseRows(kChain));
  network.on_send = [](Packet& packet) {
    if (packet.sequence() >= 500) packet.delays = {IdealNetwork::kDelay + milliseconds(40)};
  };
  EXPECT_NEAR(ToSeconds(network.Run().GetLongestDeliveryGap()), 0.04, 2e-6);
}

TEST(TrafficHost, RecordsTheLeastDelayFromEachOtherMachine) {
  IdealNetwork network(ParseRows("a,0,0,40,14000,,,,,\nb,0,41,42,1400,,,,,\n"), 2);
  network.on_send = [](Packet& packet) {
    if (packet.source == 0) packet.delays = {milliseconds(packet.sequence() == 0 ? 5 : 7)};
  };
  const std::vector<MinDelay> delays = network.Run().min_delays;
  ASSERT_EQ(delays.size(), 1);
  EXPECT_EQ(std::pair(delays[0].source, delays[0].destination), (std::pair<RackId, RackId>(0, 10)));
  EXPECT_NEAR(ToSeconds(delays[0].delay), 0.005, 2e-6);
}

TEST(Dependencies, ANoticeThroughTheFabricReleasesAnotherMachine) {
  const HostRecords records = IdealNetwork(ParseRows(kChain), 2).Run();
  EXPECT_EQ(records.senders[1].scheduled_start,
            records.senders[0].finish + IdealNetwork::kDelay + milliseconds(500));
  EXPECT_EQ(records.GetPacketTotals().sent, records.GetPacketTotals().received);
}

TEST(Dependencies, StepsNeverOverlapWhateverNoticesAreLost) {
  const FlowTable flows = GenerateWorkload(WorkloadKind::kAllReduce, MakeSmallTopology(),
                                           {.size_bytes = 3000, .step_count = 4, .group_size = 8});
  for (uint64_t seed = 0; seed < 20; ++seed) {
    IdealNetwork network(flows, 2);
    Random random(seed);
    network.on_send = [&](Packet& packet) {
      if (packet.is_notice() && random.DrawFraction() < 0.2) packet.delays.clear();
    };
    const HostRecords records = network.Run();
    std::array<Duration, 4> step_ends{};
    for (FlowIndex flow = 0; flow < flows.size(); ++flow) {
      const SenderRecord& record = records.senders[flow];
      const JobIndex step = flows[flow].job;
      ASSERT_EQ(record.state, FlowState::kCompleted) << "seed " << seed;
      ASSERT_GE(record.first_send, step == 0 ? Duration::zero() : step_ends[step - 1]);
      step_ends[step] = std::max(step_ends[step], record.finish);
    }
  }
}

TEST(Dependencies, ASilentMachineDoesNotHangTheOthers) {
  IdealNetwork network(ParseRows(kChain), 2);
  network.on_send = [](Packet& packet) {
    if (packet.source < 32) packet.delays.clear();
  };
  const HostRecords records = network.Run();
  EXPECT_EQ(records.senders[1].state, FlowState::kNotStarted);
  EXPECT_LT(network.elapsed(), 3 * kSilenceTimeout);
}

}  // namespace
}  // namespace suvi
