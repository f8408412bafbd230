#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

// With batches this far apart, full packets stay in the arenas. The cuts leave only detours, whose
// plans need the records copied out, and the incast pins the last ToR's arena.
TEST(ReceiveArenaFabricTest, RetainedRecordsSurviveQueuesDetoursAndAnIncast) {
  const Topology topology = BuildTestClos({"probe_period=10ms", "batch_interval=4ms"});
  FlowTable flows;
  for (HostIndex source = 0; source < 4; ++source) flows.AddFlow(MakeFlow(source, 4, 60e6, 300ms));
  flows.AddFlow(MakeFlow(8, 5, 60e6, 300ms));
  EXPECT_TRUE(IsLossless(TestFabric(topology).Simulate(
      flows, "0.1,cut,tor-0-0:agg-0-0,\n0.1,cut,tor-1-0:agg-1-1,\n0.3,kill,agg-2-0,")));
}

}  // namespace
}  // namespace suvi
