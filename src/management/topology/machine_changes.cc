#include "management/topology/machine_changes.h"

#include <algorithm>
#include <map>

#include "core/config/values.h"
#include "management/topology/placement.h"

namespace suvi {
namespace {

std::map<MachineAddress, size_t> CountPorts(const Topology& topology) {
  std::map<MachineAddress, size_t> port_counts;
  for (const TopologySwitch& entry : topology.switches)
    port_counts[entry.endpoint.address] += entry.port_count();
  return port_counts;
}

void RequireListedMachine(const Topology& topology, MachineAddress machine) {
  if (CountPorts(topology).contains(machine)) return;
  throw InputError(fmt::format("the file has no switch on {}", FormatIpv4Address(machine)));
}

void RequireNewMachine(const Topology& topology, MachineAddress machine) {
  if (CountPorts(topology).contains(machine))
    throw InputError(
        fmt::format("the file already has switches on {}", FormatIpv4Address(machine)));
  if (IsLoopback(machine) != IsOnLoopback(topology)) {
    throw InputError(fmt::format("cannot add {}: either all machines or none must be on loopback",
                                 FormatIpv4Address(machine)));
  }
}

// The switch takes the UDP port after the machine's highest, or else the fabric's lowest.
void MoveSwitch(Topology& topology, SwitchId id, MachineAddress machine) {
  size_t port = UINT16_MAX;
  for (const TopologySwitch& entry : topology.switches)
    port = std::min<size_t>(port, entry.endpoint.port);
  for (const TopologySwitch& entry : topology.switches) {
    if (entry.endpoint.address == machine) port = std::max<size_t>(port, entry.endpoint.port + 1);
  }
  if (port > UINT16_MAX) throw InputError("no UDP port is left for " + topology.switches[id].name);
  topology.switches[id].endpoint = {machine, static_cast<uint16_t>(port)};
}

// Whether the failure of `machine`, once it also has `ids`, would leave the other racks joined.
bool CanFailWith(Topology& topology, std::span<const SwitchId> ids, MachineAddress machine) {
  const MachineAddress previous = topology.switches[ids.front()].endpoint.address;
  for (const SwitchId id : ids) topology.switches[id].endpoint.address = machine;
  const bool can_fail = AreRacksConnectedWithout(topology, machine);
  for (const SwitchId id : ids) topology.switches[id].endpoint.address = previous;
  return can_fail;
}

std::vector<SwitchId> ListMovableSwitches(const Topology& topology) {
  std::map<uint32_t, size_t> group_sizes;
  for (const TopologySwitch& entry : topology.switches) ++group_sizes[entry.placement_group];
  std::vector<SwitchId> transit_ids;
  std::vector<SwitchId> ungrouped_ids;
  for (size_t id = topology.addresses.rack_count(); id < topology.switches.size(); ++id) {
    transit_ids.push_back(id);
    if (group_sizes[topology.switches[id].placement_group] == 1) ungrouped_ids.push_back(id);
  }
  return ungrouped_ids.empty() ? transit_ids : ungrouped_ids;
}

}  // namespace

void ReplaceMachine(Topology& topology, MachineAddress machine, MachineAddress spare) {
  RequireListedMachine(topology, machine);
  RequireNewMachine(topology, spare);
  for (TopologySwitch& entry : topology.switches) {
    if (entry.endpoint.address == machine) entry.endpoint.address = spare;
  }
}

void AddMachine(Topology& topology, MachineAddress machine) {
  RequireNewMachine(topology, machine);
  std::vector<SwitchId> candidates = ListMovableSwitches(topology);
  std::map<MachineAddress, size_t> port_counts = CountPorts(topology);
  // What the switch's machine would keep.
  const auto count_other_ports = [&](SwitchId id) {
    return port_counts[topology.switches[id].endpoint.address] - topology.switches[id].port_count();
  };
  while (!candidates.empty()) {
    const SwitchId id = std::ranges::max(candidates, {}, count_other_ports);
    std::erase(candidates, id);
    const TopologySwitch& entry = topology.switches[id];
    const size_t min_kept_count =
        port_counts[machine] == 0 ? 1 : port_counts[machine] + entry.port_count();
    if (count_other_ports(id) < min_kept_count) continue;
    if (port_counts[machine] > 0 && !CanFailWith(topology, {&id, 1}, machine)) continue;
    port_counts[entry.endpoint.address] -= entry.port_count();
    port_counts[machine] += entry.port_count();
    MoveSwitch(topology, id, machine);
  }
  if (port_counts[machine] > 0) return;
  throw InputError(fmt::format(
      "no switch without hosts can move to {} and leave its own machine another; add switches",
      FormatIpv4Address(machine)));
}

void RemoveMachines(Topology& topology, const std::vector<MachineAddress>& machines) {
  for (const MachineAddress machine : machines) RequireListedMachine(topology, machine);
  const auto is_removed = [&](MachineAddress machine) {
    return std::ranges::count(machines, machine) > 0;
  };
  std::map<std::pair<uint32_t, MachineAddress>, std::vector<SwitchId>> groups;
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    const TopologySwitch& entry = topology.switches[id];
    if (is_removed(entry.endpoint.address))
      groups[{entry.placement_group, entry.endpoint.address}].push_back(id);
  }
  for (const auto& [key, ids] : groups) {
    std::vector<std::tuple<bool, size_t, MachineAddress>> ranks;
    for (const auto& [other, port_count] : CountPorts(topology)) {
      if (!is_removed(other))
        ranks.emplace_back(!CanFailWith(topology, ids, other), port_count, other);
    }
    if (ranks.empty()) throw InputError("no machine would remain");
    for (const SwitchId id : ids) MoveSwitch(topology, id, std::get<2>(std::ranges::min(ranks)));
  }
}

}  // namespace suvi
