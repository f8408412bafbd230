#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"

namespace suvi {
namespace {

TEST(DiscardReasonTest, AcknowledgmentForADeadRackIsCounted) {
  Topology topology = BuildTestClos({"hold_timeout=20ms"});
  // The egress ToR still delivers and acknowledges packets when no route leads back.
  topology.switches[2].host_ports[0].rate = Rate::FromBitsPerSecond(1e6);
  TestFabric fabric(topology);
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 4, 50e6, 20ms));
  const TrafficDriver hosts(fabric, flows, 1);
  fabric.RunFor(10ms);
  fabric.Inject("kill", "tor-0-0");
  fabric.RunFor(200ms);
  uint64_t discarded_count = 0;
  for (const SimulatedSwitch& process : fabric.switches()) {
    discarded_count +=
        process.shared_state().counters().discarded[DiscardReason::kAckNoNextHop].Get();
  }
  EXPECT_GT(discarded_count, 0);
}

}  // namespace
}  // namespace suvi
