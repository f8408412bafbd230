#include "management/launch/reachability.h"

namespace suvi {

std::vector<bool> FindReachableSwitches(const Topology& topology, const UsableGraph& graph,
                                        SwitchId source) {
  std::vector<bool> is_reachable(topology.switches.size());
  is_reachable[source] = true;
  std::vector<SwitchId> frontier = {source};
  while (!frontier.empty()) {
    std::vector<SwitchId> next_frontier;
    for (const SwitchId id : frontier) {
      const std::vector<uint32_t>& links = topology.switches[id].links;
      for (size_t port = 0; port < links.size(); ++port) {
        const SwitchId neighbor = GetNeighbor(topology, id, port);
        if (is_reachable[neighbor] || !graph.is_link_usable[links[port]]) continue;
        const auto outdated = graph.outdated_rack_counts.find(neighbor);
        if (outdated != graph.outdated_rack_counts.end() && outdated->second <= source) continue;
        const auto first_rack = graph.first_served_racks.find(neighbor);
        if (first_rack != graph.first_served_racks.end() && first_rack->second > source) continue;
        is_reachable[neighbor] = true;
        if (graph.can_forward[neighbor]) next_frontier.push_back(neighbor);
      }
    }
    frontier = std::move(next_frontier);
  }
  return is_reachable;
}

std::optional<std::array<RackId, 2>> FindDisconnectedRacks(const Topology& topology,
                                                           const UsableGraph& before,
                                                           const UsableGraph& after) {
  const auto rack_count = static_cast<RackId>(topology.addresses.rack_count());
  // The later rack of a pair is the source, because a file that has it has the other too.
  for (RackId source = 1; source < rack_count; ++source) {
    const std::vector<bool> was_reachable = FindReachableSwitches(topology, before, source);
    const std::vector<bool> is_reachable = FindReachableSwitches(topology, after, source);
    for (RackId destination = 0; destination < source; ++destination) {
      if (was_reachable[destination] && !is_reachable[destination]) return {{destination, source}};
    }
  }
  return std::nullopt;
}

}  // namespace suvi
