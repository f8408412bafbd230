#include "management/topology/servers.h"

#include <algorithm>
#include <numeric>

#include "core/config/values.h"

namespace suvi {

const Server* FindServer(const Topology& topology, std::string_view name) {
  const auto server = std::ranges::find(topology.servers, ToLower(Trim(name)), &Server::name);
  return server == topology.servers.end() ? nullptr : &*server;
}

const Server* FindHostServer(const Topology& topology, HostIndex host) {
  const auto server = std::ranges::find_if(topology.servers, [host](const Server& entry) {
    return std::ranges::count(entry.hosts, host) > 0;
  });
  return server == topology.servers.end() ? nullptr : &*server;
}

std::vector<HostIndex> ListHostsByServer(const Topology& topology) {
  std::vector<HostIndex> hosts;
  for (const Server& server : topology.servers) {
    hosts.insert(hosts.end(), server.hosts.begin(), server.hosts.end());
  }
  const std::vector<uint32_t> servers = ListHostServers(topology);
  for (HostIndex host = 0; host < servers.size(); ++host) {
    if (servers[host] >= topology.servers.size()) hosts.push_back(host);
  }
  return hosts;
}

std::vector<uint32_t> ListHostServers(const Topology& topology) {
  std::vector<uint32_t> servers(topology.addresses.host_count());
  std::iota(servers.begin(), servers.end(), topology.servers.size());
  for (uint32_t index = 0; index < topology.servers.size(); ++index) {
    for (const HostIndex host : topology.servers[index].hosts) servers[host] = index;
  }
  return servers;
}

std::vector<SwitchId> ListFirstServerTors(const Topology& topology) {
  std::vector<SwitchId> first_tors(topology.switches.size());
  std::iota(first_tors.begin(), first_tors.end(), 0);
  for (const Server& server : topology.servers) {
    const SwitchId first_tor = GetHostLocation(topology, std::ranges::min(server.hosts)).rack;
    for (const HostIndex host : server.hosts) {
      SwitchId& entry = first_tors[GetHostLocation(topology, host).rack];
      entry = std::min(entry, first_tor);
    }
  }
  return first_tors;
}

}  // namespace suvi
