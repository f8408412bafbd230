#include "management/topology/placement.h"

#include <algorithm>
#include <map>

#include "core/config/values.h"
#include "management/topology/servers.h"

namespace suvi {
namespace {

// Groups stay whole unless the largest exceeds a machine's even share of ports by this factor.
constexpr double kMaxGroupImbalance = 1.5;

struct Group {
  std::vector<TopologySwitch*> switches;
  size_t port_count = 0;
};

// Returns the placement groups, largest first.
std::vector<Group> CollectGroups(Topology& topology) {
  std::map<uint32_t, Group> groups_by_number;
  for (TopologySwitch& entry : topology.switches) {
    Group& group = groups_by_number[entry.placement_group];
    group.switches.push_back(&entry);
    group.port_count += entry.port_count();
  }
  std::vector<Group> groups;
  groups.reserve(groups_by_number.size());
  for (auto& [number, group] : groups_by_number) groups.push_back(std::move(group));
  std::stable_sort(groups.begin(), groups.end(), [](const Group& left, const Group& right) {
    return left.port_count > right.port_count;
  });
  return groups;
}

// Longest-processing-time scheduling: each group goes to the machine with the fewest ports so far.
void PlaceWholeGroups(std::span<const Group> groups, std::span<const MachineAddress> machines) {
  std::vector<size_t> port_counts(machines.size());
  for (const Group& group : groups) {
    const auto lightest = std::min_element(port_counts.begin(), port_counts.end());
    *lightest += group.port_count;
    for (TopologySwitch* entry : group.switches) {
      entry->endpoint.address = machines[lightest - port_counts.begin()];
    }
  }
}

// Cuts the sequence of groups into runs of about `port_share` ports, one for each machine.
void PlaceConsecutiveRuns(std::span<const Group> groups, std::span<const MachineAddress> machines,
                          size_t switch_count, double port_share) {
  size_t machine = 0;
  size_t placed_count = 0;
  double placed_port_count = 0;
  for (const Group& group : groups) {
    for (TopologySwitch* entry : group.switches) {
      const auto port_count = static_cast<double>(entry->port_count());
      const bool is_full = placed_port_count + port_count / 2 > port_share * (machine + 1);
      const bool would_leave_machine_empty =
          switch_count - placed_count < machines.size() - machine;
      if (placed_count > 0 && machine + 1 < machines.size() &&
          (is_full || would_leave_machine_empty)) {
        ++machine;
      }
      entry->endpoint.address = machines[machine];
      placed_port_count += port_count;
      ++placed_count;
    }
  }
}

// Removes the connected component of `first` from `is_member`, and returns it.
std::vector<size_t> TakeComponent(const Topology& topology, size_t first,
                                  std::vector<bool>& is_member) {
  std::vector<size_t> component = {first};
  is_member[first] = false;
  for (size_t index = 0; index < component.size(); ++index) {
    for (size_t port = 0; port < topology.switches[component[index]].links.size(); ++port) {
      const SwitchId neighbor = GetNeighbor(topology, component[index], port);
      if (is_member[neighbor]) component.push_back(neighbor);
      is_member[neighbor] = false;
    }
  }
  return component;
}

// Assigns the groups of one switch without hosts in round robin.
void SpreadSpines(Topology& topology, std::span<const MachineAddress> machines) {
  size_t spine_count = 0;
  for (const Group& group : CollectGroups(topology)) {
    if (group.switches.size() > 1 || !group.switches.front()->host_ports.empty()) continue;
    group.switches.front()->endpoint.address = machines[spine_count++ % machines.size()];
  }
}

// Puts the even planes on the even machines and the odd planes on the odd ones, so that a machine's
// failure leaves half of the planes whole. Each switch goes to the machine with the fewest ports.
void SeparatePlanes(Topology& topology, std::span<const MachineAddress> machines) {
  std::map<MachineAddress, size_t> port_counts;
  std::vector<bool> is_unplaced(topology.switches.size(), true);
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
    port_counts[topology.switches[rack].endpoint.address] += topology.switches[rack].port_count();
    is_unplaced[rack] = false;
  }
  size_t plane_count = 0;
  for (size_t first = 0; first < is_unplaced.size(); ++first) {
    if (!is_unplaced[first]) continue;
    for (const size_t id : TakeComponent(topology, first, is_unplaced)) {
      MachineAddress lightest = machines[plane_count % 2];
      for (size_t index = plane_count % 2; index < machines.size(); index += 2) {
        if (port_counts[machines[index]] < port_counts[lightest]) lightest = machines[index];
      }
      topology.switches[id].endpoint.address = lightest;
      port_counts[lightest] += topology.switches[id].port_count();
    }
    ++plane_count;
  }
}

}  // namespace

bool AreRacksConnectedWithout(const Topology& topology, MachineAddress machine) {
  std::vector<bool> is_member;
  is_member.reserve(topology.switches.size());
  for (const TopologySwitch& entry : topology.switches) {
    is_member.push_back(entry.endpoint.address != machine);
  }
  size_t component_count = 0;
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
    if (!is_member[rack]) continue;
    TakeComponent(topology, rack, is_member);
    ++component_count;
  }
  return component_count <= 1;
}

std::vector<MachineAddress> ListSeparatingMachines(const Topology& topology) {
  std::vector<MachineAddress> machines = ListMachines(topology);
  std::erase_if(machines, [&](MachineAddress machine) {
    return AreRacksConnectedWithout(topology, machine);
  });
  return machines;
}

void AvoidSeparatingMachines(Topology& topology) {
  if (ListSeparatingMachines(topology).empty()) return;
  const std::vector<MachineAddress> machines = ListMachines(topology);
  for (const auto move_switches : {SpreadSpines, SeparatePlanes}) {
    Topology candidate = topology;
    move_switches(candidate, machines);
    if (ListMachines(candidate) == machines && ListSeparatingMachines(candidate).empty()) {
      topology = std::move(candidate);
      return;
    }
  }
}

void PlaceSwitches(Topology& topology, std::span<const MachineAddress> machines,
                   uint16_t base_port) {
  if (machines.empty()) throw InputError("the list of machines is empty");
  const std::vector<Group> groups = CollectGroups(topology);
  const double port_share =
      static_cast<double>(2 * topology.links.size() + topology.addresses.host_count()) /
      machines.size();
  if (machines.size() < topology.switches.size() && machines.size() <= groups.size() &&
      groups.front().port_count <= kMaxGroupImbalance * port_share) {
    PlaceWholeGroups(groups, machines);
  } else {
    PlaceConsecutiveRuns(groups, machines, topology.switches.size(), port_share);
    const std::vector<SwitchId> first_tors = ListFirstServerTors(topology);
    for (size_t id = 0; id < first_tors.size(); ++id) {
      topology.switches[id].endpoint.address = topology.switches[first_tors[id]].endpoint.address;
    }
  }
  AvoidSeparatingMachines(topology);
  AssignUdpPorts(topology, base_port);
}

void AssignUdpPorts(Topology& topology, uint16_t base_port) {
  std::map<MachineAddress, size_t> switch_counts;
  for (TopologySwitch& entry : topology.switches) {
    const size_t port = base_port + switch_counts[entry.endpoint.address]++;
    if (port > UINT16_MAX) {
      throw InputError(
          fmt::format("base_port {} leaves no UDP port for {}", base_port, entry.name));
    }
    entry.endpoint.port = port;
  }
}

MachineAddress ParseMachineAddress(std::string_view text) {
  const MachineAddress address = ParseIpv4Address(text);
  if (IsUnicast(address)) return address;
  throw InputError(fmt::format("expected a machine's own unicast address, got {}", Quote(text)));
}

}  // namespace suvi
