// A failure costs only the traffic that needs the failed part.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

// Hosts 4 and 5 are in the rack that fails, tor-1-0.
constexpr HostIndex kFailedHost = 4;
constexpr Duration kMaxExtraDelay = 10 * kProbePeriod;
constexpr uint64_t kSampleSize = 999;

// Adds one flow of one packet each `interval`. Its completion time counts from its due time, and so
// includes any time for which `source` is paused.
void AddSampleFlows(FlowTable& flows, HostIndex source, HostIndex destination, Duration duration,
                    Duration interval = 2ms) {
  for (Duration start{}; start < duration; start += interval) {
    flows.AddFlow(
        {.start = start, .size_bytes = kSampleSize, .source = source, .destination = destination});
  }
}

double GetLongestSampleSeconds(const SimulationResult& result) {
  Duration longest{};
  for (const FlowResult& flow : result.run.flows) {
    if (flow.size_bytes != kSampleSize) continue;
    EXPECT_NE(flow.finish, kNoTime) << "flow " << flow.index;
    longest = std::max(longest, flow.GetCompletionTime());
  }
  return ToSeconds(longest);
}

// Returns the run with the faults.
SimulationResult ExpectSamplesUnharmed(const FlowTable& flows, std::string_view fault_rows) {
  const Topology topology = BuildTestClos({"hold_timeout=500ms"});
  const double healthy_seconds = GetLongestSampleSeconds(TestFabric(topology).Simulate(flows));
  SimulationResult result = TestFabric(topology).Simulate(flows, fault_rows);
  EXPECT_LE(GetLongestSampleSeconds(result), healthy_seconds + ToSeconds(kMaxExtraDelay));
  return result;
}

TEST(FaultIsolationTest, FlowsThatStartWhileTheirRackIsDeadLoseNothing) {
  FlowTable flows;
  for (const HostIndex source : {0, 2, 6, 8}) {
    flows.AddFlow(
        MakeFlow(source, kFailedHost, 20e6, 20ms, 20ms + static_cast<int>(source) * 10ms));
  }
  const SimulationResult result =
      TestFabric(BuildTestClos()).Simulate(flows, "0.01,kill,tor-1-0,\n0.15,wipe,tor-1-0,");
  EXPECT_TRUE(IsLossless(result));
}

// Host 0 is above its fair share of the failed host's link, so its backlog grows during the drain.
TEST(FaultIsolationTest, BacklogDelaysNoUnaffectedFlowDuringOrAfterAnOutage) {
  FlowTable flows;
  for (const HostIndex source : {0, 2, 6, 8}) {
    flows.AddFlow(MakeFlow(source, kFailedHost, source == 0 ? 50e6 : 10e6, 1500ms));
    AddSampleFlows(flows, source, 11, 1500ms);
  }
  for (const char* fault_rows : {"0.05,pause,tor-1-0,\n0.5,resume,tor-1-0,",
                                 "0.05,cut,tor-1-0:agg-1-0,\n0.05,cut,tor-1-0:agg-1-1,\n"
                                 "0.5,heal,tor-1-0:agg-1-0,\n0.5,heal,tor-1-0:agg-1-1,"}) {
    SCOPED_TRACE(fault_rows);
    const SimulationResult result = ExpectSamplesUnharmed(flows, fault_rows);
    EXPECT_TRUE(IsLossless(result));
    // The link is full from the rack's return on. Frame headers add 3%.
    EXPECT_LT(result.run.flow_statistics.completion_seconds.max, 0.5 + 1.45 * 0.8 * 1.03 + 0.02);
  }
}

// The first outage ends with a full hold buffer, and the second after the packets were given up.
TEST(FaultIsolationTest, RackThatStaysSilentDelaysNoUnaffectedFlow) {
  for (const double outage_s : {3.0, 7.0}) {
    FlowTable flows;
    flows.AddFlow(MakeFlow(0, kFailedHost, 70e6, FromSeconds(outage_s + 1)));
    AddSampleFlows(flows, 0, 8, FromSeconds(outage_s + 1));
    ExpectSamplesUnharmed(flows, fmt::format("0.05,pause,tor-1-0,\n{},resume,tor-1-0,", outage_s));
  }
}

Flow MarkFlow(Flow flow, uint8_t dscp) {
  flow.dscp = dscp;
  return flow;
}

// Returns by how much the faults delay the end of the last flow.
double MeasureExtraSeconds(const FlowTable& flows, std::string_view fault_rows) {
  const auto measure_finish = [&](std::string_view rows) {
    const SimulationResult result = TestFabric(BuildTestClos()).Simulate(flows, rows);
    Duration finish{};
    for (const FlowResult& flow : result.run.flows) {
      if (flow.index + 1 == flows.size()) finish = flow.finish;
    }
    return ToSeconds(finish);
  };
  return measure_finish(fault_rows) - measure_finish("");
}

TEST(KnownIssueTest, TrainingBacklogDelaysNoDefaultFlowToAnotherRack) {
  FlowTable flows;
  for (const HostIndex host : {4, 5}) flows.AddFlow(MarkFlow(MakeFlow(0, host, 40e6, 1s), 34));
  flows.AddFlow(MakeFlow(1, 8, 90e6, 800ms));
  const double extra_s = MeasureExtraSeconds(flows, "0.05,pause,tor-1-0,\n0.5,resume,tor-1-0,");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(extra_s, ToSeconds(kMaxExtraDelay)), "extra_s");
}

// Each host sends and receives frames at `load` of its link rate. Returns the longest time for
// which a flow between two other racks than tor-1-0 outlasts its offer.
Duration MeasureUnaffectedFlowDelay(double load, std::string_view fault_rows,
                                    Duration offer_time = 300ms, uint64_t seed = 1) {
  constexpr HostIndex kHostCount = 12;
  const double payload_bps = load * kLinkBps * 1472 / 1514;
  FlowTable flows;
  for (HostIndex source = 0; source < kHostCount; ++source) {
    for (const auto& [offset, share] : {std::pair(2, 0.6), {5, 0.3}, {7, 0.1}}) {
      flows.AddFlow(
          MakeFlow(source, (source + offset) % kHostCount, share * payload_bps, offer_time));
    }
  }
  const SimulationResult result = TestFabric(BuildTestClos(), {}, seed).Simulate(flows, fault_rows);
  EXPECT_TRUE(IsLossless(result));
  Duration longest{};
  for (const FlowResult& flow : result.run.flows) {
    if (flow.source / 2 == kFailedHost / 2 || flow.destination / 2 == kFailedHost / 2) continue;
    longest = std::max(longest, flow.GetCompletionTime() - offer_time);
  }
  return longest;
}

TEST(FaultIsolationTest, BacklogDelaysNoUnaffectedFlowOnNearlyFullLinks) {
  const double max_seconds = ToSeconds(MeasureUnaffectedFlowDelay(0.95, "") + kMaxExtraDelay);
  const double delay_seconds =
      ToSeconds(MeasureUnaffectedFlowDelay(0.95, "0.02,pause,tor-1-0,\n0.1,resume,tor-1-0,"));
  EXPECT_LE(delay_seconds, max_seconds);
}

// The offer lasts for five times the outage after its end, and the backlog for longer.
TEST(FaultIsolationTest, LongLastingBacklogDelaysNoUnaffectedFlow) {
  const double max_seconds = ToSeconds(MeasureUnaffectedFlowDelay(0.95, "") + kMaxExtraDelay);
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const Duration delay =
        MeasureUnaffectedFlowDelay(0.95, "0.02,pause,tor-1-0,\n0.1,resume,tor-1-0,", 500ms, seed);
    EXPECT_LE(ToSeconds(delay), max_seconds) << seed;
  }
}

// The offer lasts for 26 times the outage after its end, and the lower class for 20.
TEST(KnownIssueTest, BacklogThatOutlastsItsLowerClassDelaysNoUnaffectedFlow) {
  const double max_seconds =
      ToSeconds(MeasureUnaffectedFlowDelay(0.95, "", 2200ms) + kMaxExtraDelay);
  const double delay_seconds = ToSeconds(
      MeasureUnaffectedFlowDelay(0.95, "0.02,pause,tor-1-0,\n0.1,resume,tor-1-0,", 2200ms));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(delay_seconds, max_seconds), "delay_seconds");
}

// Six flows to tor-1 keep both uplinks full. The flow to tor-2 has only one of them, and is one of
// seven that share two links.
TEST(FaultIsolationTest, ChannelsWithMoreNextHopsDoNotStarveOneWithFewer) {
  constexpr uint64_t kFlowSize = 300'000;
  Topology topology = ParseTopology(R"(
version: 1
defaults: {link_rate: 100Mbit}
switches:
  - {name: tor-0, hosts: 8, host_link_rate: 100Mbit}
  - {name: tor-1, hosts: 8, host_link_rate: 100Mbit}
  - {name: tor-2, hosts: 8, host_link_rate: 100Mbit}
  - {name: agg-0}
  - {name: agg-1}
links: [tor-0:agg-0, tor-0:agg-1, tor-1:agg-0, tor-1:agg-1, tor-2:agg-0]
)",
                                    "uplinks.yaml");
  ApplyTestSettings(topology, {});
  FlowTable flows;
  for (HostIndex source = 0; source < 6; ++source) {
    flows.AddFlow({.size_bytes = 1'500'000, .source = source, .destination = source + 8});
  }
  flows.AddFlow({.start = 50ms, .size_bytes = kFlowSize, .source = 6, .destination = 16});
  const SimulationResult result = TestFabric(std::move(topology)).Simulate(flows);
  EXPECT_TRUE(IsLossless(result));
  const auto flow = std::ranges::find(result.run.flows, kFlowSize, &FlowResult::size_bytes);
  EXPECT_LT(ToSeconds(flow->GetCompletionTime()), 8.0 * kFlowSize / (2 * kLinkBps / 7));
}

// Only the cut loses copies.
TEST(FaultIsolationTest, BacklogRestartsAsFastAfterACutAsAfterAPause) {
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, kFailedHost, 50e6, 100ms));
  const auto measure_seconds = [&](std::string_view fault_rows) {
    const SimulationResult result = TestFabric(BuildTestClos()).Simulate(flows, fault_rows);
    return result.run.flow_statistics.completion_seconds.max;
  };
  // New routes and the report of the losses take up to 10 periods.
  EXPECT_LE(
      measure_seconds("0.02,cut,tor-1-0:agg-1-0,\n0.02,cut,tor-1-0:agg-1-1,\n"
                      "0.1,heal,tor-1-0:agg-1-0,\n0.1,heal,tor-1-0:agg-1-1,"),
      measure_seconds("0.02,pause,tor-1-0,\n0.1,resume,tor-1-0,") + ToSeconds(kMaxExtraDelay));
}

TEST(FaultIsolationTest, SmallPacketsAreHeldForAsLongAsLargeOnes) {
  for (const uint16_t payload_size : {22, 150}) {
    SCOPED_TRACE(payload_size);
    FlowTable flows;
    Flow flow = MakeFlow(0, kFailedHost, 50e6 * payload_size / (payload_size + 42), 300ms);
    flow.packet_bytes = payload_size;
    flows.AddFlow(flow);
    AddSampleFlows(flows, 0, 8, 500ms);
    EXPECT_TRUE(
        IsLossless(ExpectSamplesUnharmed(flows, "0.01,pause,tor-1-0,\n0.3,resume,tor-1-0,")));
  }
}

TEST(FaultIsolationTest, SecondOutageDuringTheDrainOfTheFirstDelaysNoUnaffectedFlow) {
  FlowTable flows;
  for (const HostIndex destination : {4, 6}) flows.AddFlow(MakeFlow(0, destination, 42e6, 1s));
  AddSampleFlows(flows, 0, 8, 1s);
  EXPECT_TRUE(IsLossless(ExpectSamplesUnharmed(
      flows,
      "0.01,pause,tor-1-0,\n0.3,pause,tor-1-1,\n0.45,resume,tor-1-0,\n0.75,resume,tor-1-1,")));
}

TEST(FaultIsolationTest, TorDeliversNothingThatArrivedDuringAPauseBeyondTheRetention) {
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, kFailedHost, 50e6, 2ms, 10ms));
  TestFabric fabric(BuildTestClos({"hold_timeout=50ms"}));
  const TrafficDriver traffic(fabric, flows, 1);
  fabric.RunFor(9ms);
  fabric.Inject("pause", "tor-1-0");
  fabric.RunFor(800ms);
  fabric.Inject("resume", "tor-1-0");
  fabric.RunFor(100ms);
  // The hosts' completion queries are delivered, and confirmed.
  const SwitchCounters& ingress = fabric.GetCounters("tor-0-0");
  EXPECT_GT(ingress.unconfirmed[LossReason::kHoldTimeout].Get(), 0);
  EXPECT_EQ(fabric.GetCounters("tor-1-0").delivered.Get(), ingress.confirmed.Get());
}

TEST(FaultIsolationTest, EachOfManyPausesOfATransitSwitchCostsOneFailover) {
  for (const double pause_s : {0.02, 0.1}) {
    std::string fault_rows;
    for (int index = 1; index <= 12; ++index) {
      const double start_s = index * (pause_s + 0.03);
      fault_rows +=
          fmt::format("{},pause,agg-0-0,\n{},resume,agg-0-0,\n", start_s, start_s + pause_s);
    }
    TestFabric fabric(BuildTestClos());
    const SimulationResult result = fabric.Simulate(
        MakeRackMesh(fabric.topology(), 8e6, FromSeconds(13 * (pause_s + 0.03))), fault_rows);
    EXPECT_TRUE(IsLossless(result));
    EXPECT_LE(result.records.GetLongestDeliveryGap(), kMaxExtraDelay) << "pauses of " << pause_s;
  }
}

TEST(FaultIsolationTest, SlowRackDelaysNoRepairOnAnotherPath) {
  std::vector<double> longest_seconds;
  for (const bool is_slow : {false, true}) {
    FlowTable flows;
    flows.AddFlow(MakeFlow(0, kFailedHost, 10e6, 1s));
    AddSampleFlows(flows, 1, 8, 1s, 500us);
    TestFabric fabric(BuildTestClos());
    if (is_slow) fabric.SetSlow("agg-1-*", 30ms);
    fabric.Inject("set-loss", "agg-2-0:tor-2-0", "0.01");
    longest_seconds.push_back(GetLongestSampleSeconds(fabric.Simulate(flows)));
    EXPECT_GT(fabric.GetCounters("tor-0-0").retransmitted.Get(), 0);
  }
  // One more lost copy or request costs under 3 periods.
  EXPECT_LE(longest_seconds[1], longest_seconds[0] + ToSeconds(3 * kProbePeriod));
}

}  // namespace
}  // namespace suvi
