// The campaign's fabrics and faults under the network model. There, a deadline that no batch can
// meet would start a batch in each nanosecond, which a batch interval hides.
#include <gtest/gtest.h>

#include "lab/campaign/scenario.h"
#include "lab/sim/simulation.h"

namespace suvi {
namespace {

TEST(NetworkModelFaultsTest, RandomFaultsKeepOrderAndStartNoNeedlessBatches) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const Scenario scenario = GenerateBaseScenario(seed);
    const HostIndex host_count = scenario.topology.addresses.host_count();
    if (host_count < 2) continue;
    Choices choices(seed);
    FlowTable flows;
    for (int index = 0; index < 12; ++index) {
      const HostIndex source = choices.DrawBelow(host_count);
      flows.AddFlow({.start = choices.DrawUniform(scenario.duration),
                     .size_bytes = choices.DrawBetween(1, 50'000),
                     .source = source,
                     .destination = (source + 1 + choices.DrawBelow(host_count - 1)) % host_count,
                     .packet_bytes = 500});
    }
    const MachineModel model = MakeNetworkModel();
    Topology topology = ResolveSimulatedTopology(scenario.topology, model);
    topology.settings.hold_timeout =
        std::min(topology.settings.hold_timeout, 100 * topology.settings.probe_period.value());
    SimulatedFabric fabric(topology, model, seed);
    const RunResult run = SimulateRun(fabric, flows, scenario.faults, 1).run;
    const PacketTotals& packets = run.evidence.hosts.packets;
    EXPECT_EQ(packets.reordered + packets.duplicated + packets.corrupted, 0) << "seed " << seed;

    // Each batch should follow a datagram, a frame or the end of a probe period.
    uint64_t batch_count = 0;
    uint64_t event_count = packets.sent;
    for (const SimulatedSwitch& process : fabric.switches()) {
      const SharedState state = process.shared_state();
      for (const Counter& bucket : state.counters().lateness.buckets) batch_count += bucket.Get();
      for (size_t port = 0; port < process.config().ports.size(); ++port) {
        event_count += state.GetWireCounters(port).tx_datagrams.Get();
      }
      event_count += run.evidence.fabric.duration / fabric.probe_period();
    }
    EXPECT_LT(batch_count, 5 * event_count) << "seed " << seed;
  }
}

}  // namespace
}  // namespace suvi
