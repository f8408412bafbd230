#include "management/launch/maintenance/reachability.h"

#include <deque>
#include <set>

namespace suvi {
namespace {

// Sources that can forward and reach each other have the same result, unless different switches
// are outdated for them. So a fabric needs one search for each of its components.
class SearchCache {
 public:
  SearchCache(const Topology& topology, const UsableGraph& graph)
      : topology_(topology), graph_(graph) {
    for (const auto& [id, rack_count] : graph.outdated_rack_counts) rack_counts_.insert(rack_count);
  }

  // `source` must ascend. The result is valid as long as this object.
  const std::vector<bool>& GetReachableSwitches(SwitchId source) {
    while (!rack_counts_.empty() && *rack_counts_.begin() <= source) {
      rack_counts_.erase(rack_counts_.begin());
      components_.clear();
    }
    const auto outdated = graph_.outdated_rack_counts.find(source);
    const bool is_in_component =
        graph_.can_forward[source] &&
        (outdated == graph_.outdated_rack_counts.end() || outdated->second > source);
    if (is_in_component) {
      for (const std::vector<bool>* component : components_) {
        if ((*component)[source]) return *component;
      }
    }
    results_.push_back(FindReachableSwitches(topology_, graph_, source));
    if (is_in_component) components_.push_back(&results_.back());
    return results_.back();
  }

 private:
  const Topology& topology_;
  const UsableGraph& graph_;
  // Those of the outdated switches, above the last source.
  std::set<size_t> rack_counts_;
  std::deque<std::vector<bool>> results_;
  std::vector<const std::vector<bool>*> components_;
};

}  // namespace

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
  SearchCache before_searches(topology, before);
  SearchCache after_searches(topology, after);
  // By pair of searches: the number of destinations that have been compared.
  std::map<std::pair<const void*, const void*>, size_t> compared_counts;
  for (size_t index = 1; index < ids.size(); ++index) {
    const std::vector<bool>& was_reachable = before_searches.GetReachableSwitches(ids[index]);
    const std::vector<bool>& is_reachable = after_searches.GetReachableSwitches(ids[index]);
    for (size_t& count = compared_counts[{&was_reachable, &is_reachable}]; count < index; ++count) {
      if (was_reachable[ids[count]] && !is_reachable[ids[count]]) return {{ids[count], ids[index]}};
    }
  }
  return std::nullopt;
}

}  // namespace suvi
