// Training steps and steady load, against bounds that follow from the links' rates.
#include "lab/check/verdict_matchers.h"
#include "lab/sim/test_fabric.h"
#include "lab/workload/generators.h"
#include "management/topology/clos.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

// Four pods of two racks of four hosts, and four planes of one spine.
Topology BuildPlanes(double spine_link_bps, const std::vector<std::string>& settings = {}) {
  Topology topology = BuildClos({.pods = 4,
                                 .tors_per_pod = 2,
                                 .aggs_per_pod = 4,
                                 .spines_per_plane = 1,
                                 .hosts_per_rack = 4,
                                 .link_rate = Rate::FromBitsPerSecond(kLinkBps),
                                 .spine_link_rate = Rate::FromBitsPerSecond(spine_link_bps)});
  ApplyTestSettings(topology, settings);
  return topology;
}

TopologyLink& FindLink(Topology& topology, std::string_view first, std::string_view second) {
  const NameIndex names(topology);
  return *std::ranges::find(topology.links,
                            std::array{names.GetSwitch(first), names.GetSwitch(second)},
                            &TopologyLink::switches);
}

double GetStepRatio(const SimulationResult& result) {
  const JobResult& job = result.run.jobs.at(0);
  return ToSeconds(job.GetDuration().value()) / ToSeconds(job.lower_bound);
}

class ProbePeriodTest : public testing::TestWithParam<std::string> {};

// Pod 0 reaches plane 0 at a quarter of the rate. Its first rack sends only to other pods, so it
// needs that link, and its second, which has one flow that leaves the pod, must give way. Then each
// flow of the first rack can have (3 + 1/2) / 4 of the line rate.
TEST_P(ProbePeriodTest, RackWithoutAlternativesWinsTheSlowLink) {
  Topology topology = BuildPlanes(2 * kLinkBps, {"probe_period=" + GetParam()});
  FindLink(topology, "agg-0-0", "spine-0-0").rate = Rate::FromBitsPerSecond(kLinkBps / 2);
  constexpr Duration kLineRateTime = 300ms;
  FlowTable flows;
  const JobIndex job = flows.AddJob("step");
  const std::vector<std::pair<HostIndex, HostIndex>> pairs = {{0, 8},  {1, 12}, {2, 16}, {3, 20},
                                                              {4, 24}, {5, 28}, {6, 0}};
  for (const auto& [source, destination] : pairs) {
    Flow flow = MakeFlow(source, destination, 2 * kLinkBps, kLineRateTime);
    flow.job = job;
    flows.AddFlow(flow);
  }
  const SimulationResult result = TestFabric(topology).Simulate(flows);
  ASSERT_TRUE(IsLossless(result));
  // Headers and acknowledgments take 3%, and convergence the rest.
  EXPECT_LT(GetStepRatio(result), 4 / 3.5 * 1.07);
}

INSTANTIATE_TEST_SUITE_P(Periods, ProbePeriodTest, testing::Values("2ms", "20ms"));

TEST(TailLatencyTest, OversubscribedAllToAllStaysNearItsBound) {
  const Topology topology = BuildPlanes(kLinkBps / 2);
  const FlowTable flows =
      GenerateWorkload(WorkloadKind::kAllToAll, topology, {.duration = 600ms, .step_count = 1});
  TestFabric fabric(topology);
  const SimulationResult result = fabric.Simulate(flows);
  ASSERT_TRUE(IsLossless(result));
  EXPECT_LT(GetStepRatio(result), 1.10);
  uint64_t accepted_count = 0;
  uint64_t retransmitted_count = 0;
  for (const SimulatedSwitch& process : fabric.switches()) {
    accepted_count += process.shared_state().counters().accepted.Get();
    retransmitted_count += process.shared_state().counters().retransmitted.Get();
  }
  EXPECT_LT(retransmitted_count, accepted_count / 1000);
}

// A host sends 170 packets, of which a threshold of 32 KB keeps 22 on one path.
TEST(TailLatencyTest, LearnedElephantThresholdShortensAShortStep) {
  const auto get_mean_ratio = [](const std::string& threshold) {
    const Topology topology = BuildPlanes(2 * kLinkBps, {"elephant_threshold=" + threshold});
    double sum = 0;
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      const FlowTable flows =
          GenerateWorkload(WorkloadKind::kPermutation, topology, {.duration = 20ms, .seed = seed});
      const SimulationResult result = TestFabric(topology, {}, seed).Simulate(flows);
      EXPECT_TRUE(IsLossless(result));
      sum += GetStepRatio(result);
    }
    return sum / 4;
  };
  const double learned_ratio = get_mean_ratio("auto");
  EXPECT_LT(learned_ratio, 1.20);
  EXPECT_LT(learned_ratio, get_mean_ratio("32KB") - 0.05);
}

// The spine is paused while the fabric is idle, so nothing has measured a load on its links.
TEST(TailLatencyTest, ReturningSpineGetsNoMoreThanItsShare) {
  const Topology topology = BuildTestClos();
  TestFabric fabric(topology);
  const auto get_sent_bytes = [&](const char* link) { return fabric.GetWire(link).tx_bytes.Get(); };
  // Each sample is the bytes toward the returning spine, and toward a spine of the other plane.
  std::vector<std::pair<double, double>> samples;
  TimePoint sample_time = fabric.now();
  fabric.SetBatchObserver([&](const SimulatedSwitch&) {
    if (fabric.now() < sample_time) return;
    sample_time += kProbePeriod;
    samples.emplace_back(get_sent_bytes("agg-0-0:spine-0-0"), get_sent_bytes("agg-0-1:spine-1-0"));
  });
  const FlowTable flows = GenerateWorkload(WorkloadKind::kUniform, topology,
                                           {.load = 0.7, .duration = 200ms, .is_inter_pod = true});
  ASSERT_TRUE(IsLossless(fabric.Simulate(flows, "0,pause,spine-0-0\n0.1,resume,spine-0-0\n")));
  for (size_t first = 100; first < 180; ++first) {
    EXPECT_LT(samples[first + 10].first - samples[first].first,
              1.2 * (samples[first + 10].second - samples[first].second))
        << first;
  }
}

TEST(TailLatencyTest, LongLinkGetsTrafficBeforeAShortOneFills) {
  Topology topology = BuildTestClos();
  FindLink(topology, "tor-0-0", "agg-0-1").delay = 10ms;
  FlowTable flows;
  for (const HostIndex source : {0, 1}) {
    flows.AddFlow(MakeFlow(source, 2 + source, 0.6 * kLinkBps, 3s));
  }
  const SimulationResult result = TestFabric(topology).Simulate(flows);
  EXPECT_TRUE(IsLossless(result));
  EXPECT_THAT(result.run.verdicts[Promise::kBalance], Passes());
}

}  // namespace
}  // namespace suvi
