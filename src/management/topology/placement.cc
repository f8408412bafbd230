#include "management/topology/placement.h"

#include <algorithm>
#include <map>

#include "core/config/values.h"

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
void PlaceWholeGroups(std::span<const Group> groups, std::span<const Ipv4Address> machines) {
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
void PlaceConsecutiveRuns(std::span<const Group> groups, std::span<const Ipv4Address> machines,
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

bool AreRacksConnectedWithout(const Topology& topology, Ipv4Address machine) {
  std::vector<bool> is_unreached;
  is_unreached.reserve(topology.switches.size());
  for (const TopologySwitch& entry : topology.switches) {
    is_unreached.push_back(entry.endpoint.address != machine);
  }
  const auto find_unreached = [&]() -> size_t {
    return std::find(is_unreached.begin(), is_unreached.end(), true) - is_unreached.begin();
  };
  if (find_unreached() >= topology.addresses.rack_count()) return true;
  std::vector<size_t> reached = {find_unreached()};
  is_unreached[reached.front()] = false;
  for (size_t index = 0; index < reached.size(); ++index) {
    for (size_t port = 0; port < topology.switches[reached[index]].links.size(); ++port) {
      const SwitchId neighbor = GetNeighbor(topology, reached[index], port);
      if (is_unreached[neighbor]) reached.push_back(neighbor);
      is_unreached[neighbor] = false;
    }
  }
  return find_unreached() >= topology.addresses.rack_count();
}

}  // namespace

std::vector<Ipv4Address> ListSeparatingMachines(const Topology& topology) {
  std::vector<Ipv4Address> machines = ListMachines(topology);
  std::erase_if(machines,
                [&](Ipv4Address machine) { return AreRacksConnectedWithout(topology, machine); });
  return machines;
}

void SpreadSpinesIfSeparating(Topology& topology) {
  const size_t separating_count = ListSeparatingMachines(topology).size();
  if (separating_count == 0) return;
  const std::vector<Ipv4Address> machines = ListMachines(topology);
  Topology candidate = topology;
  size_t spine_count = 0;
  for (const Group& group : CollectGroups(candidate)) {
    if (group.switches.size() > 1 || !group.switches.front()->host_ports.empty()) continue;
    group.switches.front()->endpoint.address = machines[spine_count++ % machines.size()];
  }
  if (ListMachines(candidate) == machines &&
      ListSeparatingMachines(candidate).size() < separating_count) {
    topology = std::move(candidate);
  }
}

void PlaceSwitches(Topology& topology, std::span<const Ipv4Address> machines, uint16_t base_port) {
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
  }
  SpreadSpinesIfSeparating(topology);
  AssignUdpPorts(topology, base_port);
}

void AssignUdpPorts(Topology& topology, uint16_t base_port) {
  std::map<Ipv4Address, size_t> switch_counts;
  for (TopologySwitch& entry : topology.switches) {
    const size_t port = base_port + switch_counts[entry.endpoint.address]++;
    if (port > UINT16_MAX) {
      throw InputError(
          fmt::format("base_port {} leaves no UDP port for {}", base_port, entry.name));
    }
    entry.endpoint.port = port;
  }
}

Ipv4Address ParseMachineAddress(std::string_view text) {
  const Ipv4Address address = ParseIpv4Address(text);
  if (IsUnicast(address)) return address;
  throw InputError(fmt::format("expected a machine's own unicast address, got {}", Quote(text)));
}

}  // namespace suvi
