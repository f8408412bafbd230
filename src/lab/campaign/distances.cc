#include "lab/campaign/distances.h"

namespace suvi {

Distances ComputeDistances(const Topology& topology, SwitchId origin,
                           const std::function<bool(SwitchId, PortIndex)>& is_usable) {
  Distances distances(topology.switches.size());
  distances[origin] = 0;
  std::vector<SwitchId> reached = {origin};
  for (size_t index = 0; index < reached.size(); ++index) {
    const SwitchId id = reached[index];
    for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
      const SwitchId neighbor = GetNeighbor(topology, id, port);
      if (distances[neighbor] || !is_usable(id, port)) continue;
      distances[neighbor] = *distances[id] + 1;
      reached.push_back(neighbor);
    }
  }
  return distances;
}

}  // namespace suvi
