// The balance promise after faults, where old flowlets and queues could outlast their cause.
#include <fmt/format.h>

#include "lab/check/verdict_matchers.h"
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

void ExpectBalance(const Topology& topology, const FlowTable& flows, std::string_view fault_rows) {
  const SimulationResult result = TestFabric(topology).Simulate(flows, fault_rows);
  EXPECT_TRUE(IsLossless(result));
  EXPECT_THAT(result.run.verdicts[Promise::kBalance], Passes());
}

TEST(BalanceAfterFaultsTest, FlowsWithoutGapsMoveToAHealedLinkBeforeTheyAreSplit) {
  const Topology topology = BuildTestClos({"flowlet_gap=5ms", "elephant_threshold=1MB"});
  FlowTable flows;
  for (HostIndex index = 0; index < 16; ++index) {
    flows.AddFlow(
        MakeFlow(index % 2, 4 + index % 8, 0.055 * kLinkBps, 400ms, 20ms + index * 125us));
  }
  ExpectBalance(topology, flows, "0,cut,tor-0-0:agg-0-1\n0.05,heal,tor-0-0:agg-0-1\n");
}

TEST(BalanceAfterFaultsTest, FlowWithAnAlternativeLeavesALinkThatAnotherFlowFills) {
  const Topology topology = BuildTestClos({"wire_sample_interval=1"});
  FlowTable flows;
  flows.AddFlow(MakeFlow(4, 0, 0.9 * kLinkBps, 400ms));
  flows.AddFlow(MakeFlow(2, 1, 0.2 * kLinkBps, 400ms));
  ExpectBalance(topology, flows, "0.02,kill,spine-0-0\n0.02,kill,spine-0-1\n");
}

TEST(BalanceAfterFaultsTest, SparseFlowLeavesALinkThatAnotherFlowFills) {
  FlowTable flows;
  flows.AddFlow(MakeFlow(4, 0, 0.93 * kLinkBps, 300ms));
  flows.AddFlow(MakeFlow(2, 1, 0.006 * kLinkBps, 300ms));
  ExpectBalance(BuildTestClos(), flows, "0.02,kill,spine-0-0\n0.02,kill,spine-0-1\n");
}

TEST(BalanceAfterFaultsTest, FirstPacketsToARackAvoidALinkThatAnotherFlowFills) {
  for (Duration duration = 1ms; duration <= 6ms; duration += 1ms) {
    FlowTable flows;
    // This flow leaves one of the uplinks with more credit than the other.
    flows.AddFlow(MakeFlow(2, 8, 0.3 * kLinkBps, duration));
    flows.AddFlow(MakeFlow(4, 0, 0.93 * kLinkBps, 300ms));
    for (const Duration start : {150ms, 150ms, 151ms}) {
      flows.AddFlow({.start = start, .size_bytes = 100, .source = 2, .destination = 1});
    }
    ExpectBalance(BuildTestClos({"wire_sample_interval=1"}), flows,
                  "0.02,kill,spine-0-0\n0.02,kill,spine-0-1\n");
  }
}

TEST(BalanceAfterFaultsTest, AvoidedPathRefillsSoonAfterTheFlowThatFilledItEnds) {
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 2, 0.9 * kLinkBps, 150ms));
  flows.AddFlow(MakeFlow(4, 3, 0.9 * kLinkBps, 100ms));
  TestFabric fabric(BuildTestClos());
  const SimulationResult result = fabric.Simulate(flows, "0,kill,spine-0-0\n0,kill,spine-0-1\n");
  EXPECT_TRUE(IsLossless(result));

  // The ToR is the link's first switch.
  const WireIndex wire = 2 * NameIndex(fabric.topology()).GetLink("tor-0-0:agg-0-1").index;
  const auto get_utilization = [&](size_t first_period) {
    constexpr int kPeriodCount = 30;
    const LinkLoad& load = result.run.evidence.fabric.link_load;
    return static_cast<double>(load.SumBytes(wire, first_period, kPeriodCount)) /
           Rate::FromBitsPerSecond(kLinkBps).GetBytesIn(kPeriodCount * kProbePeriod);
  };
  ASSERT_LT(get_utilization(70), 0.1);
  EXPECT_GT(get_utilization(115), 0.22);
}

TEST(BalanceAfterFaultsTest, LossyLinkTakesWhatWouldFillTheHealthyOne) {
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 4, 0.95 * kLinkBps, 400ms));
  for (const std::string_view link : {"tor-0-0:agg-0-1", "agg-1-1:tor-1-0"}) {
    ExpectBalance(BuildTestClos(), flows, fmt::format("0.02,set-loss,{},0.1\n", link));
  }
}

TEST(BalanceAfterFaultsTest, QueueOnThePlaneThatReturnsFirstDoesNotOutlastTheBacklog) {
  Topology topology = BuildClos({.pods = 6,
                                 .tors_per_pod = 4,
                                 .aggs_per_pod = 4,
                                 .spines_per_plane = 1,
                                 .hosts_per_rack = 4,
                                 .link_rate = Rate::FromBitsPerSecond(4e6)});
  ApplyTestSettings(topology, {"probe_period=10ms", "batch_interval=2ms"});
  FlowTable flows;
  for (HostIndex source = 16; source < 96; ++source) {
    for (HostIndex destination = 0; destination < 4; ++destination) {
      Flow flow = MakeFlow(source, destination, 24e3, 6s, (source * 4 + destination - 64) * 400us);
      flow.packet_bytes = 400;
      flows.AddFlow(flow);
    }
  }
  std::string fault_rows;
  for (int plane = 0; plane < 4; ++plane) {
    fault_rows +=
        fmt::format("1,pause,agg-0-{0}\n{1},resume,agg-0-{0}\n", plane, plane == 0 ? 2.0 : 2.2);
  }
  ExpectBalance(topology, flows, fault_rows);
}

}  // namespace
}  // namespace suvi
