// The emulation never flatters the fabric: nothing is faster than its links allow.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/campaign/choices.h"
#include "lab/sim/simulation.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

Topology DrawTopology(Choices& choices, const MachineModel& model) {
  const double rate_bps = choices.DrawChance(0.5) ? choices.DrawLogUniform(1e6, 800e9)
                                                  : choices.Pick({1e6, 100e9, 400e9, 800e9});
  const auto draw_rate = [&] {
    return Rate::FromBitsPerSecond(
        std::clamp(rate_bps * choices.Pick({1.0, 1.0, 0.3, 4.0}), 1e6, 800e9));
  };
  Topology topology = BuildClos({.pods = choices.DrawBetween(1, 2),
                                 .tors_per_pod = 2,
                                 .aggs_per_pod = choices.DrawBetween(1, 3),
                                 .hosts_per_rack = 2,
                                 .link_rate = draw_rate(),
                                 .spine_link_rate = draw_rate(),
                                 .host_link_rate = draw_rate(),
                                 .link_delay = choices.DrawLogUniform(100ns, 1ms)});
  topology.settings.host_mtu = choices.DrawChance(0.5) ? 1500 : choices.DrawBetween(576, 9216);
  topology.settings.policy = choices.Pick({PolicyKind::kSuvi, PolicyKind::kSpray});
  topology.settings.batch_interval = choices.Pick<Duration>({0us, 1us, 50us});
  return ResolveSimulatedTopology(std::move(topology), model);
}

// One job. A lone flow and a chain of flows come closest to their bounds.
FlowTable DrawFlows(Choices& choices, const Topology& topology) {
  FlowTable flows;
  const JobIndex job = flows.AddJob("job");
  const HostIndex host_count = topology.addresses.host_count();
  const uint32_t max_packet_bytes = topology.settings.host_mtu - kPacketHeaderBytes;
  const bool is_chain = choices.DrawChance(0.5);
  for (uint32_t index = 0, count = choices.DrawBetween(1, 4); index < count; ++index) {
    Flow flow{.source = choices.DrawBelow(host_count), .job = job};
    flow.destination = (flow.source + 1 + choices.DrawBelow(host_count - 1)) % host_count;
    flow.packet_bytes =
        choices.DrawChance(0.5) ? max_packet_bytes : choices.DrawBetween(32, max_packet_bytes);
    flow.size_bytes = std::llround(flow.packet_bytes * choices.DrawLogUniform(0.1, 2000));
    const Dependency previous{index - 1};
    flows.AddFlow(flow, std::span(&previous, is_chain && index > 0 ? 1 : 0));
  }
  return flows;
}

TEST(LowerBoundTest, NoFlowOrJobIsFasterThanItsBound) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Choices choices(seed);
    // Any latency of the machine could hide an early packet.
    const MachineModel fast_machine{
        .datagram_latency = 1ns, .wake_jitter_fraction = 0, .stream_buffer_bytes = 32 << 20};
    const MachineModel model = seed % 2 == 0 ? MakeNetworkModel() : fast_machine;
    const Topology topology = DrawTopology(choices, model);
    SimulatedFabric fabric(topology, model, seed);
    const SimulationResult result = SimulateRun(fabric, DrawFlows(choices, topology), {}, 1);
    ASSERT_FALSE(result.run.HasBrokenPromise()) << FormatRunResult(result.run);
    for (const FlowResult& flow : result.run.flows) {
      ASSERT_TRUE(flow.is_completed());
      ASSERT_GE(flow.GetCompletionTime().count(), flow.ideal_time.count()) << "flow " << flow.index;
    }
    const JobResult& job = result.run.jobs.at(0);
    ASSERT_GE(job.GetDuration().value().count(), job.lower_bound.count());
  }
}

}  // namespace
}  // namespace suvi
