// A fabric whose fixed costs for each batch interval take most of one core.
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

constexpr HostIndex kHostCount = 96;
constexpr double kRateBps = 8e6;
constexpr Duration kInterval = 5ms;
constexpr Duration kFlowDuration = 1500ms;

struct Outcome {
  SimulationResult result;
  // For each link direction and batch interval.
  double datagram_count = 0;
};

// Each host sends 70% of its rate to another pod.
Outcome SimulatePermutation(size_t core_count, std::string_view fault_rows = "") {
  Topology topology = BuildClos({.pods = 3,
                                 .tors_per_pod = 8,
                                 .aggs_per_pod = 4,
                                 .spines_per_plane = 4,
                                 .hosts_per_rack = 4,
                                 .link_rate = Rate::FromBitsPerSecond(3 * kRateBps),
                                 .host_link_rate = Rate::FromBitsPerSecond(kRateBps)});
  ApplyTestSettings(topology, {"probe_period=10ms", "max_probe_period=10ms", "batch_interval=5ms",
                               "wire_sample_interval=8"});
  TestFabric fabric(topology);
  fabric.WaitUntilConverged();
  fabric.model().cpu = CpuModel{.core_count = core_count};
  FlowTable flows;
  for (HostIndex host = 0; host < kHostCount; ++host)
    flows.AddFlow(MakeFlow(host, (host + 33) % kHostCount, 0.7 * kRateBps, kFlowDuration));
  const auto count_datagrams = [&] {
    uint64_t count = 0;
    for (const SimulatedSwitch& process : fabric.switches()) {
      const SharedState state = process.shared_state();
      for (size_t port = 0; port < state.port_count(); ++port)
        count += state.GetWireCounters(port).tx_datagrams.Get();
    }
    return static_cast<double>(count);
  };
  const double initial_count = count_datagrams();
  const TimePoint start_time = fabric.now();
  Outcome outcome{fabric.Simulate(flows, fault_rows)};
  outcome.datagram_count = (count_datagrams() - initial_count) /
                           static_cast<double>(2 * topology.links.size()) /
                           (ToSeconds(fabric.now() - start_time) / ToSeconds(kInterval));
  return outcome;
}

TEST(LongCycleTest, FabricThatIsShortOfCpuTimeHalvesItsDatagramsAndKeepsUp) {
  const Outcome outcome = SimulatePermutation(1);
  EXPECT_TRUE(IsLossless(outcome.result));
  EXPECT_LT(outcome.datagram_count, 0.6);
  EXPECT_LT(outcome.result.run.evidence.fabric.duration, kFlowDuration + 24 * kInterval);
  EXPECT_LT(outcome.result.run.evidence.fabric.GetMeanLateShare(), 0.2);
}

TEST(LongCycleTest, FabricWithEnoughCpuTimeSendsInEachInterval) {
  EXPECT_GT(SimulatePermutation(2).datagram_count, 0.9);
}

TEST(LongCycleTest, KeepsThePromisesThroughFailures) {
  const Outcome outcome = SimulatePermutation(
      1, "0.3,kill,agg-1-0,\n0.603,kill,spine-1-1,\n0.907,cut,tor-2-2:agg-2-2,");
  EXPECT_TRUE(IsLossless(outcome.result));
  EXPECT_LT(outcome.datagram_count, 0.6);
  EXPECT_EQ(outcome.result.run.verdicts.failover.judged_fault_count, 3);
}

}  // namespace
}  // namespace suvi
