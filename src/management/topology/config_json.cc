#include "management/topology/config_json.h"

#include <algorithm>
#include <numeric>

#include "daemon/control/switch_config_serializers.h"

namespace suvi {

SUVI_DEFINE_JSON_WITH_OPTIONAL(TopologySwitch, (move_generation), name, endpoint, host_ports, links,
                               placement_group)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TopologyLink, switches, ports, rate, delay)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TapPort, host, device)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Server, name, hosts)
SUVI_DEFINE_JSON_WITH_OPTIONAL(Topology, (key_files, host_names, generation, classes, servers),
                               switches, links, addresses, settings, taps)

namespace {

bool HasConsistentLinks(const Topology& topology) {
  size_t port_count = 0;
  for (const TopologySwitch& node : topology.switches) port_count += node.links.size();
  for (size_t index = 0; index < topology.links.size(); ++index) {
    const TopologyLink& link = topology.links[index];
    for (const size_t end : {0, 1}) {
      if (link.switches[end] >= topology.switches.size()) return false;
      const std::vector<uint32_t>& links = topology.switches[link.switches[end]].links;
      if (link.ports[end] >= links.size() || links[link.ports[end]] != index) return false;
    }
    if (link.switches[0] == link.switches[1]) return false;
  }
  return port_count == 2 * topology.links.size();
}

bool HasConsistentHosts(const Topology& topology) {
  const AddressPlan& addresses = topology.addresses;
  std::vector<HostIndex> first_hosts = {0};
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    const size_t host_count = topology.switches[id].host_ports.size();
    if (host_count == 0) continue;
    if (id + 1 != first_hosts.size()) return false;
    first_hosts.push_back(first_hosts.back() + host_count);
  }
  if (first_hosts != addresses.first_hosts) return false;
  std::vector<HostIndex> expected_indexes(addresses.host_count());
  std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
  std::vector<HostIndex> indexes = addresses.host_indexes;
  std::ranges::sort(indexes);
  const auto is_host = [&](HostIndex host) { return host < addresses.host_count(); };
  const auto has_owner = [&](const HostPrefix& prefix) {
    return prefix.host.rack < addresses.rack_count() &&
           prefix.host.port < addresses.GetHostCount(prefix.host.rack);
  };
  return (indexes.empty() || indexes == expected_indexes) &&
         std::ranges::all_of(addresses.prefixes, has_owner) &&
         std::ranges::all_of(addresses.sources, has_owner) &&
         std::ranges::all_of(topology.taps, is_host, &TapPort::host) &&
         (topology.host_names.empty() || is_host(topology.host_names.rbegin()->first)) &&
         std::ranges::all_of(topology.servers, [&](const Server& server) {
           return std::ranges::all_of(server.hosts, is_host);
         });
}

}  // namespace

std::string FormatTopologyJson(const Topology& topology) { return Json(topology).dump(); }

Topology ParseTopologyJson(std::string_view text) {
  auto topology = ParseJson<Topology>(text, "stored topology");
  if (!HasConsistentLinks(topology) || !HasConsistentHosts(topology)) {
    throw InputError(
        "malformed stored topology: its indexes of switches, links and hosts disagree");
  }
  return topology;
}

}  // namespace suvi
