#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

class RestartTest : public testing::TestWithParam<std::string> {};

TEST_P(RestartTest, HashesStablyAndThenBalancesAgain) {
  TestFabric fabric(BuildTestClos());
  const Counter& hashed = fabric.GetCounters("agg-0-0").hashed_packets[FallbackReason::kRestart];
  const SimulationResult result = fabric.Simulate(MakeRackMesh(fabric.topology(), 12e6, 90ms),
                                                  "0.02," + GetParam() + ",agg-0-0,");
  ASSERT_TRUE(IsLossless(result));
  EXPECT_GT(hashed.Get(), 0);
  EXPECT_EQ(result.run.verdicts[Promise::kFallback].outcome, Outcome::kPass);
  EXPECT_LE(result.run.evidence.fabric.longest_restart_fallback, 50 * kProbePeriod);
  EXPECT_EQ(fabric.GetCounters("agg-0-0").is_in_restart_fallback.Get(), 0);
}

INSTANTIATE_TEST_SUITE_P(Actions, RestartTest, testing::Values("restart", "wipe"));

TEST(FullTableTest, ManyFlowsAndAnElephantStayInOrder) {
  TestFabric fabric(BuildTestClos({"flowlet_table_size=4"}));
  FlowTable flows;
  flows.AddFlow(MakeFlow(1, 9, 1e9, 60ms));
  for (HostIndex index = 0; index < 500; ++index) {
    flows.AddFlow(
        {.size_bytes = 1000, .source = 0, .destination = 4 + index % 4, .packet_bytes = 100});
  }
  const SimulationResult result = fabric.Simulate(flows);
  ASSERT_TRUE(IsLossless(result));
  const SwitchCounters& counters = fabric.GetCounters("tor-0-0");
  EXPECT_GT(counters.hashed_packets[FallbackReason::kTableFull].Get(), 1000);
  EXPECT_LE(counters.peak_flowlet_entries.Get(), 4);
  EXPECT_EQ(result.run.verdicts[Promise::kFallback].outcome, Outcome::kPass);
}

TEST(TorWipeTest, LosesOnlyCountedPackets) {
  TestFabric fabric(BuildTestClos());
  const SimulationResult result =
      fabric.Simulate(MakeRackMesh(fabric.topology(), 8e6, 60ms), "0.02,wipe,tor-1-0,");
  EXPECT_FALSE(result.run.HasBrokenPromise()) << FormatRunResult(result.run);
  EXPECT_GT(fabric.GetCounters("tor-1-0").unconfirmed[LossReason::kIngressCrash].Get(), 0);
  EXPECT_GT(result.run.evidence.fabric.totals.unconfirmed[LossReason::kEgressRestart].Get(), 0);
}

}  // namespace
}  // namespace suvi
