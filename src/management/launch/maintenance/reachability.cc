#include "management/launch/maintenance/reachability.h"

namespace suvi {

std::vector<bool> FindReachableSwitches(const Topology& topology, const UsableGraph& graph,
                                        SwitchId source) {
  return FindReachableSwitches(topology, graph, std::span(&source, 1));
}

std::vector<bool> FindReachableSwitches(const Topology& topology, const UsableGraph& graph,
                                        std::span<const SwitchId> sources) {
  std::vector<bool> is_reachable(topology.switches.size());
  for (const SwitchId source : sources) is_reachable[source] = true;
  std::vector<SwitchId> frontier(sources.begin(), sources.end());
  while (!frontier.empty()) {
    std::vector<SwitchId> next_frontier;
    for (const SwitchId id : frontier) {
      const std::vector<uint32_t>& links = topology.switches[id].links;
      for (size_t port = 0; port < links.size(); ++port) {
        const SwitchId neighbor = GetNeighbor(topology, id, port);
        if (is_reachable[neighbor] || !graph.is_link_usable[links[port]]) continue;
        const auto outdated = graph.outdated_rack_counts.find(neighbor);
        if (outdated != graph.outdated_rack_counts.end() && outdated->second <= sources.front())
          continue;
        is_reachable[neighbor] = true;
        if (graph.can_forward[neighbor]) next_frontier.push_back(neighbor);
      }
    }
    frontier = std::move(next_frontier);
  }
  return is_reachable;
}

std::optional<std::array<SwitchId, 2>> FindDisconnectedSwitches(const Topology& topology,
                                                                const UsableGraph& before,
                                                                const UsableGraph& after,
                                                                std::span<const SwitchId> ids) {
  // The later rack of a pair is the source, because a file that has it has the other too.
  for (size_t index = 1; index < ids.size(); ++index) {
    const SwitchId source = ids[index];
    const std::vector<bool> was_reachable = FindReachableSwitches(topology, before, source);
    const std::vector<bool> is_reachable = FindReachableSwitches(topology, after, source);
    for (const SwitchId destination : ids.first(index)) {
      if (was_reachable[destination] && !is_reachable[destination]) return {{destination, source}};
    }
  }
  return std::nullopt;
}

}  // namespace suvi
