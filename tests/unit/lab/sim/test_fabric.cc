#include "lab/sim/test_fabric.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "core/config/settings_table.h"
#include "management/topology/clos.h"
#include "management/topology/fault_file.h"
#include "management/topology/name_index.h"
#include "management/topology/placement.h"

namespace suvi {

Topology BuildTestClos(const std::vector<std::string>& settings) {
  Topology topology = BuildClos({.pods = 3,
                                 .tors_per_pod = 2,
                                 .aggs_per_pod = 2,
                                 .spines_per_plane = 2,
                                 .hosts_per_rack = 2,
                                 .link_rate = Rate::FromBitsPerSecond(kLinkBps)});
  ApplyTestSettings(topology, settings);
  return topology;
}

void ApplyTestSettings(Topology& topology, const std::vector<std::string>& settings) {
  topology.settings.probe_period = kProbePeriod;
  topology.settings.batch_interval = kBatchInterval;
  topology.settings.wire_sample_interval = 1;
  for (const std::string& setting : settings) ApplySetting(topology.settings, setting);
}

void PlaceOnMachines(Topology& topology, size_t machine_count) {
  std::vector<MachineAddress> machines(machine_count);
  std::iota(machines.begin(), machines.end(), ParseMachineAddress("192.0.2.1"));
  PlaceSwitches(topology, machines);
}

Flow MakeFlow(HostIndex source, HostIndex destination, double rate_bps, Duration duration,
              Duration start) {
  const Rate rate = Rate::FromBitsPerSecond(std::min(rate_bps, kLinkBps));
  return {.start = start,
          .size_bytes = static_cast<uint64_t>(std::ceil(rate.GetBytesIn(duration))),
          .rate_bps = rate_bps > kLinkBps ? 0 : rate_bps,
          .source = source,
          .destination = destination};
}

FlowTable MakeRackMesh(const Topology& topology, double rate_bps, Duration duration) {
  FlowTable flows;
  const std::vector<HostIndex>& first_hosts = topology.addresses.first_hosts;
  for (size_t source = 0; source < topology.addresses.rack_count(); ++source) {
    for (size_t destination = 0; destination < topology.addresses.rack_count(); ++destination) {
      if (source == destination) continue;
      flows.AddFlow(
          MakeFlow(first_hosts[source], first_hosts[destination] + 1, rate_bps, duration));
    }
  }
  return flows;
}

TestFabric::TestFabric(Topology topology, const MachineModel& model, uint64_t seed,
                       size_t thread_count)
    : SimulatedFabric(std::move(topology), model, seed, thread_count) {
  WaitUntilConverged();
}

SimulationResult TestFabric::Simulate(const FlowTable& flows, std::string_view fault_rows) {
  const std::string text = "at_s,action,target,value\n" + std::string(fault_rows);
  return SimulateRun(*this, flows, ParseFaults(text, "faults", topology()), /*run_id=*/1);
}

void TestFabric::Inject(std::string_view action, std::string_view target, std::string_view value) {
  ApplyFault(ParseFault(action, target, value, topology()));
}

const SimulatedSwitch& TestFabric::GetSwitch(std::string_view name) const {
  return switches()[NameIndex(topology()).GetSwitch(name)];
}

std::pair<SharedState, PortIndex> TestFabric::GetPort(std::string_view link) const {
  const LinkReference reference = NameIndex(topology()).GetLink(link);
  const TopologyLink& entry = topology().links[reference.index];
  return {switches()[reference.from].shared_state(),
          entry.ports[entry.switches[0] == reference.from ? 0 : 1]};
}

const WireCounters& TestFabric::GetWire(std::string_view link) const {
  const auto [state, port] = GetPort(link);
  return state.GetWireCounters(port);
}

const LinkCounters& TestFabric::GetLink(std::string_view link) const {
  const auto [state, port] = GetPort(link);
  return state.counters().links[port];
}

uint64_t TestFabric::CountSessionResets() const {
  uint64_t count = 0;
  for (const SimulatedSwitch& process : switches()) {
    for (const LinkCounters& link : process.shared_state().counters().links) {
      count += link.session_reset_count.Get();
    }
  }
  return count;
}

testing::AssertionResult IsLossless(const SimulationResult& result) {
  const RunResult& run = result.run;
  const PacketTotals& packets = run.evidence.hosts.packets;
  if (!run.HasBrokenPromise() && packets.sent > 0 && packets.received == packets.sent &&
      packets.reordered + packets.duplicated + packets.corrupted == 0 &&
      std::all_of(run.flows.begin(), run.flows.end(), std::mem_fn(&FlowResult::is_completed))) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << FormatRunResult(run);
}

}  // namespace suvi
