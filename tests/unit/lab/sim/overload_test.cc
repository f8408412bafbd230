// The reference preset's settings, on a machine that runs its switches up to twice the dead
// interval late. There, hold_timeout is only 100 probe periods.
#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

SimulationResult SimulateStalls(double stall_probability) {
  constexpr double kRateBps = 5e6;
  Topology topology = BuildClos({4, 4, 2, 2, 2, Rate::FromBitsPerSecond(kRateBps)});
  ApplyTestSettings(topology, {"probe_period=50ms", "batch_interval=20ms"});
  TestFabric fabric(topology);
  fabric.model().stall_probability = stall_probability;
  fabric.model().max_stall = 500ms;
  FlowTable flows;
  const HostIndex host_count = topology.addresses.host_count();
  for (HostIndex source = 0; source < host_count; ++source) {
    for (const HostIndex offset : {9, 20}) {
      flows.AddFlow(MakeFlow(source, (source + offset) % host_count, 0.45 * kRateBps, 2s));
    }
  }
  return fabric.Simulate(flows);
}

// Each switch is stalled for 15% of the time.
TEST(OverloadTest, StallsCostTimeButNoPacket) { EXPECT_TRUE(IsLossless(SimulateStalls(0.05))); }

// At 40%, links go silent and return all the time.
TEST(OverloadTest, NoPacketIsGivenUpWhileRoutesKeepReturning) {
  const SimulationResult result = SimulateStalls(0.2);
  const SwitchTotals& totals = result.run.evidence.fabric.totals;
  EXPECT_TRUE(IsLossless(result));
  EXPECT_GT(totals.link_down_count, 100);
  EXPECT_EQ(totals.dropped.GetTotal() + totals.unconfirmed.GetTotal(), 0);
  EXPECT_EQ(result.run.evidence.hosts.packets.reordered, 0);
}

}  // namespace
}  // namespace suvi
