// Servers: host ports that share one computer, usually one port on each rail.
#pragma once

#include <string_view>

#include "management/topology/topology.h"

namespace suvi {

inline constexpr size_t kMaxRailCount = 32;

// `name` matches in any letter case. Returns null if no server has it.
const Server* FindServer(const Topology& topology, std::string_view name);
// Returns null if `host` belongs to no server.
const Server* FindHostServer(const Topology& topology, HostIndex host);

// Returns all hosts in the order of a job's ranks: server by server and rail by rail, and then the
// hosts without a server. Ranks whose distance is a multiple of the rail count share a rail.
std::vector<HostIndex> ListHostsByServer(const Topology& topology);
// Returns each host's index into Topology::servers. A host without a server has a larger number,
// which no other host has.
std::vector<uint32_t> ListHostServers(const Topology& topology);
// Returns, for each switch, the first ToR with which it shares a server, or else itself. The two
// need the same machine, because a server is one network namespace.
std::vector<SwitchId> ListFirstServerTors(const Topology& topology);

}  // namespace suvi
