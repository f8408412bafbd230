#include "management/topology/topology.h"

#include <algorithm>
#include <bit>
#include <set>

#include "core/config/values.h"

namespace suvi {
namespace {

constexpr int kMinNetwork6Length = 8;
constexpr int kDefaultRackPrefixLength = 24;
// The subnet's own address, the gateway and the broadcast address.
constexpr size_t kReservedAddressesPerRack = 3;

void CheckLimit(size_t count, size_t limit, std::string_view owner, std::string_view items) {
  if (count <= limit) return;
  throw InputError(fmt::format("{} has more than the limit of {} {}", owner, limit, items));
}

// A breadth-first search from `source`; see ComputeWorstPathCost.
Duration ComputeWorstPathCostFrom(const Topology& topology, std::span<const Duration> link_costs,
                                  SwitchId source) {
  constexpr size_t kUnreached = SIZE_MAX;
  std::vector<size_t> hop_counts(topology.switches.size(), kUnreached);
  std::vector<Duration> costs(topology.switches.size());
  std::vector<SwitchId> queue = {source};
  hop_counts[source] = 0;
  for (size_t head = 0; head < queue.size(); ++head) {
    const SwitchId id = queue[head];
    const std::vector<uint32_t>& links = topology.switches[id].links;
    for (size_t port = 0; port < links.size(); ++port) {
      const SwitchId neighbor = GetNeighbor(topology, id, port);
      if (hop_counts[neighbor] == kUnreached) {
        hop_counts[neighbor] = hop_counts[id] + 1;
        queue.push_back(neighbor);
      }
      if (hop_counts[neighbor] == hop_counts[id] + 1) {
        costs[neighbor] = std::max(costs[neighbor], costs[id] + link_costs[links[port]]);
      }
    }
  }
  const auto farthest = std::max_element(hop_counts.begin(), hop_counts.end());
  if (*farthest > kMaxTopologyHopCount) {
    throw InputError(fmt::format("no path of at most {} links joins {} and {}",
                                 kMaxTopologyHopCount, topology.switches[source].name,
                                 topology.switches[farthest - hop_counts.begin()].name));
  }
  return *std::max_element(costs.data(), costs.data() + topology.addresses.rack_count());
}

size_t GetLargestRackSize(const Topology& topology) {
  size_t size = 0;
  for (const TopologySwitch& entry : topology.switches)
    size = std::max(size, entry.host_ports.size());
  return size;
}

}  // namespace

Ipv4Network ParseIpv4Network(std::string_view text) {
  const IpPrefix prefix = ParseIpPrefix(text);
  if (!prefix.address.is_ipv4()) {
    throw InputError(fmt::format("expected an IPv4 network, got {}", Quote(text)));
  }
  const Ipv4Network network{prefix.address.ipv4(), prefix.length};
  if (network.prefix_length < 8 || network.prefix_length > 30) {
    throw InputError(fmt::format("expected a prefix length from 8 to 30, got {}", Quote(text)));
  }
  if (!IsUnicast(network.address) || IsLoopback(network.address)) {
    throw InputError(fmt::format("{} is not a network that hosts can route to", Quote(text)));
  }
  return network;
}

IpPrefix ParseNetwork6(std::string_view text) {
  const IpPrefix network = ParseIpPrefix(text);
  if (network.address.is_ipv4() || network.length < kMinNetwork6Length ||
      !IsRoutable(network.address) ||
      !IsRoutable(network.address.GetLastOfPrefix(network.length))) {
    throw InputError(
        fmt::format("expected an IPv6 network that hosts can route to, such as fd00:5::/48, got {}",
                    Quote(text)));
  }
  return network;
}

std::string FormatIpv4Network(Ipv4Network network) {
  return fmt::format("{}/{}", FormatIpv4Address(network.address), network.prefix_length);
}

Ipv4Network GetFabricNetwork(const AddressPlan& addresses) {
  return {addresses.network, addresses.GetFabricPrefixLength()};
}

SwitchId AddSwitch(Topology& topology, std::string name, size_t host_count, Rate host_rate,
                   uint32_t placement_group) {
  const size_t id = topology.switches.size();
  CheckLimit(id + 1, kMaxSwitchCount, "the fabric", "switches");
  CheckLimit(host_count, kMaxHostsPerRack, name, "hosts");
  if (host_count > 0) {
    if (id != topology.addresses.rack_count()) throw std::logic_error("ToRs must be added first");
    CheckLimit(id + 1, kMaxRackCount, "the fabric", "racks");
    topology.addresses.first_hosts.push_back(topology.addresses.host_count() + host_count);
  }
  topology.switches.push_back({.name = std::move(name),
                               .host_ports = std::vector(host_count, HostPortConfig{host_rate}),
                               .placement_group = placement_group});
  return id;
}

void AddLink(Topology& topology, SwitchId first, SwitchId second, Rate rate, Duration delay) {
  const std::string& first_name = topology.switches.at(first).name;
  if (first == second) throw InputError(fmt::format("a link joins {} to itself", first_name));
  if (FindLink(topology, first, second)) {
    throw InputError(fmt::format("more than one link joins {} and {}", first_name,
                                 topology.switches[second].name));
  }
  TopologyLink link{.switches = {first, second}, .rate = rate, .delay = delay};
  for (const SwitchId id : link.switches) {
    const TopologySwitch& end = topology.switches.at(id);
    CheckLimit(end.links.size() + 1, kMaxLinksPerSwitch, end.name, "links");
  }
  for (size_t end = 0; end < 2; ++end) {
    std::vector<uint32_t>& links = topology.switches[link.switches[end]].links;
    link.ports[end] = links.size();
    links.push_back(topology.links.size());
  }
  topology.links.push_back(link);
}

void AssignHostAddresses(Topology& topology, Ipv4Network network) {
  AddressPlan& plan = topology.addresses;
  if (plan.rack_count() == 0) throw InputError("no switch has hosts");
  const size_t largest_rack_size = GetLargestRackSize(topology);
  const int rack_bit_count = std::bit_width(plan.rack_count() - 1);
  const int host_bit_count = std::bit_width(largest_rack_size + kReservedAddressesPerRack - 1);
  if (network.prefix_length + rack_bit_count + host_bit_count > 32) {
    throw InputError(fmt::format(
        "network {} is too small for {} racks of {} hosts; choose a /{} or larger, such as "
        "10.0.0.0/8",
        FormatIpv4Network(network), plan.rack_count(), largest_rack_size,
        32 - rack_bit_count - host_bit_count));
  }
  plan.network = network.address;
  plan.rack_prefix_length =
      std::max(kDefaultRackPrefixLength, network.prefix_length + rack_bit_count);
}

void AssignIpv6Addresses(Topology& topology, IpPrefix network6) {
  AddressPlan& plan = topology.addresses;
  const size_t largest_rack_size = GetLargestRackSize(topology);
  const int rack_bit_count = std::bit_width(plan.rack_count() - 1);
  const int port_bit_count = std::bit_width(largest_rack_size - 1);
  const int max_length = AddressPlan::kPortPrefixLength - rack_bit_count - port_bit_count;
  if (network6.length > max_length) {
    throw InputError(
        fmt::format("{} is too small for {} racks of {} hosts, since each host has a /64; choose a "
                    "/{} or larger",
                    FormatIpPrefix(network6), plan.rack_count(), largest_rack_size, max_length));
  }
  plan.network6 = network6;
  plan.rack_prefix_length6 =
      std::max(AddressPlan().rack_prefix_length6, network6.length + rack_bit_count);
}

Duration ComputeWorstPathCost(const Topology& topology, std::span<const Duration> link_costs) {
  // Racks with the same neighbors and costs have the same paths, so a Clos needs one search a pod.
  std::set<std::vector<std::pair<SwitchId, Duration>>> searched_uplinks;
  Duration worst_cost{};
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
    const std::vector<uint32_t>& links = topology.switches[rack].links;
    std::vector<std::pair<SwitchId, Duration>> uplinks(links.size());
    for (size_t port = 0; port < links.size(); ++port) {
      uplinks[port] = {GetNeighbor(topology, rack, port), link_costs[links[port]]};
    }
    if (searched_uplinks.insert(std::move(uplinks)).second) {
      worst_cost = std::max(worst_cost, ComputeWorstPathCostFrom(topology, link_costs, rack));
    }
  }
  return worst_cost;
}

void ValidateConnectivity(const Topology& topology) {
  ComputeWorstPathCost(topology, std::vector<Duration>(topology.links.size()));
}

std::optional<uint32_t> FindLink(const Topology& topology, SwitchId first, SwitchId second) {
  const std::vector<uint32_t>& links = topology.switches[first].links;
  for (size_t port = 0; port < links.size(); ++port) {
    if (GetNeighbor(topology, first, port) == second) return links[port];
  }
  return std::nullopt;
}

SwitchId GetNeighbor(const Topology& topology, SwitchId id, PortIndex port) {
  const TopologyLink& link = topology.links[topology.switches[id].links.at(port)];
  return link.switches[link.switches[0] == id ? 1 : 0];
}

HostLocation GetHostLocation(const Topology& topology, HostIndex host) {
  const std::vector<HostIndex>& first_hosts = topology.addresses.first_hosts;
  if (host >= topology.addresses.host_count()) {
    throw InputError(fmt::format("there is no host {}; the fabric has hosts 0 to {}", host,
                                 topology.addresses.host_count() - 1));
  }
  if (const std::vector<HostIndex>& indexes = topology.addresses.host_indexes; !indexes.empty()) {
    // Each host that was added to an earlier rack puts this one a position later.
    auto position = std::find(indexes.begin() + host, indexes.end(), host);
    if (position == indexes.end()) position = std::ranges::find(indexes, host);
    host = position - indexes.begin();
  }
  const auto first_host = std::upper_bound(first_hosts.begin(), first_hosts.end(), host) - 1;
  return {static_cast<RackId>(first_host - first_hosts.begin()),
          static_cast<HostPortIndex>(host - *first_host)};
}

std::string GetHostName(const Topology& topology, HostIndex host) {
  const auto entry = topology.host_names.find(host);
  return entry != topology.host_names.end() ? entry->second : fmt::format("host-{}", host);
}

std::vector<RackId> ListHostRacks(const Topology& topology) {
  std::vector<RackId> racks(topology.addresses.host_count());
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
    for (const HostIndex host : ListRackHosts(topology.addresses, rack)) racks[host] = rack;
  }
  return racks;
}

std::vector<HostIndex> ListRackHosts(const AddressPlan& addresses, RackId rack) {
  std::vector<HostIndex> hosts(addresses.GetHostCount(rack));
  for (size_t port = 0; port < hosts.size(); ++port)
    hosts[port] = addresses.GetHostIndex({rack, static_cast<HostPortIndex>(port)});
  return hosts;
}

std::vector<MachineAddress> ListMachines(const Topology& topology) {
  std::set<MachineAddress> machines;
  for (const TopologySwitch& entry : topology.switches) machines.insert(entry.endpoint.address);
  return {machines.begin(), machines.end()};
}

bool IsOnLoopback(const Topology& topology) {
  return std::all_of(
      topology.switches.begin(), topology.switches.end(),
      [](const TopologySwitch& entry) { return IsLoopback(entry.endpoint.address); });
}

}  // namespace suvi
