// The default model of `suvi simulate`, in which only the topology's links take time.
#include <fmt/format.h>

#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ns;

// Two pods of two racks with two hosts each, so host 4 is in the second pod.
Topology BuildNetwork(double rate_bps, Duration delay) {
  return ResolveSimulatedTopology(
      BuildClos({2, 2, 2, 2, 2, Rate::FromBitsPerSecond(rate_bps), {}, {}, delay}),
      MakeNetworkModel());
}

double ComputeSlowdown(const FlowResult& flow) {
  return ToSeconds(flow.GetCompletionTime()) / ToSeconds(flow.ideal_time);
}

// A gapless permutation between the pods, and an incast of small flows into host 0.
FlowTable MakeMixedFlows(Duration start) {
  FlowTable flows;
  for (HostIndex host = 0; host < 8; ++host) {
    flows.AddFlow(
        {.start = start, .size_bytes = 700'000, .source = host, .destination = (host + 4) % 8});
    if (host > 0) flows.AddFlow({.start = start, .size_bytes = 20'000, .source = host});
  }
  return flows;
}

struct LoneFlowCase {
  double rate_bps;
  Duration delay;
  uint64_t size_bytes;
};

// Only the records' headers, 2% of a full packet, separate a flow from its ideal time.
TEST(NetworkModelTest, LoneFlowRunsAtTheLineRate) {
  for (const auto& [rate_bps, delay, size_bytes] : {LoneFlowCase{1e6, 100us, 500'000},
                                                    {100e6, 100ns, 2'000'000},
                                                    {100e9, 1us, 20'000},
                                                    {800e9, 100ns, 10'000'000},
                                                    {400e9, 25us, 40'000'000},
                                                    {10e9, 1ms, 40'000'000}}) {
    SCOPED_TRACE(fmt::format("{} bit/s, {} ns", rate_bps, delay.count()));
    TestFabric fabric(BuildNetwork(rate_bps, delay), MakeNetworkModel());
    FlowTable flows;
    flows.AddFlow(
        {.start = 10 * fabric.probe_period(), .size_bytes = size_bytes, .destination = 4});
    const SimulationResult result = fabric.Simulate(flows);
    ASSERT_TRUE(IsLossless(result));
    EXPECT_LT(ComputeSlowdown(result.run.flows[0]), 1.04);
  }
}

TEST(NetworkModelTest, TimesScaleWithRateAndDelay) {
  const auto measure_step_s = [](int scale) {
    Topology topology = BuildNetwork(400e9 / scale, scale * 500ns);
    topology.settings.probe_period = topology.settings.max_probe_period = scale * 100us;
    topology.settings.hold_timeout = scale * 10ms;
    TestFabric fabric(topology, MakeNetworkModel());
    const Duration start = 64 * fabric.probe_period();
    const SimulationResult result = fabric.Simulate(MakeMixedFlows(start));
    EXPECT_TRUE(IsLossless(result));
    return ToSeconds(std::ranges::max(result.run.flows, {}, &FlowResult::finish).finish - start) /
           scale;
  };
  EXPECT_NEAR(measure_step_s(1) / measure_step_s(1000), 1, 0.03);
}

// At this rate of the flow, its packets are 400 ns apart.
TEST(NetworkModelTest, FlowletGapBelowAMicrosecondEndsFlowlets) {
  constexpr size_t kPacketCount = 100;
  const auto count_flowlets = [](Duration gap) {
    Topology topology = BuildNetwork(400e9, 100ns);
    topology.settings.policy = PolicyKind::kLetflow;
    topology.settings.flowlet_gap = gap;
    FlowTable flows;
    flows.AddFlow({.start = 50ms,
                   .size_bytes = kPacketCount * kDefaultPacketBytes,
                   .rate_bps = 28e9,
                   .destination = 4});
    TestFabric fabric(topology, MakeNetworkModel());
    return fabric.Simulate(flows).run.evidence.fabric.totals.ingress_flowlets;
  };
  // The completion notice is a flowlet too.
  EXPECT_EQ(count_flowlets(350ns), kPacketCount + 1);
  EXPECT_EQ(count_flowlets(450ns), 2);
}

TEST(NetworkModelTest, ResultDoesNotDependOnTheThreadCount) {
  const Topology topology = ResolveSimulatedTopology(
      BuildClos({4, 4, 2, 2, 2, Rate::FromBitsPerSecond(10e9), {}, {}, 10us}), MakeNetworkModel());
  const auto list_finish_times = [&](size_t thread_count) {
    TestFabric fabric(topology, MakeNetworkModel(), 1, thread_count);
    const SimulationResult result = fabric.Simulate(MakeRackMesh(topology, 1e9, 3ms));
    std::vector<Duration> times;
    for (const FlowResult& flow : result.run.flows) times.push_back(flow.finish);
    return times;
  };
  EXPECT_EQ(list_finish_times(1), list_finish_times(3));
}

TEST(NetworkModelTest, FaultsInAShortStepLoseNothing) {
  TestFabric fabric(BuildNetwork(100e9, 1us), MakeNetworkModel());
  EXPECT_TRUE(IsLossless(fabric.Simulate(MakeMixedFlows({}), R"(
0.00001,kill,spine-0-0,
0.00002,set-delay,tor-0-0:agg-0-1,100ns
0.00003,pause,tor-1-0,
0.1,resume,tor-1-0,)")));
}

}  // namespace
}  // namespace suvi
