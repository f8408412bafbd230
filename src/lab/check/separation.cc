#include "lab/check/separation.h"

#include <algorithm>

namespace suvi {

Separation::Separation(const FabricState& state) : nodes_(state.topology().switches.size()) {
  for (size_t id = 0; id < nodes_.size(); ++id) {
    if (nodes_[id].first == 0) Visit(state, id, id);
  }
}

bool Separation::IsArticulationPoint(SwitchId id) const {
  // Every child of a root is detached, so one alone splits nothing.
  return nodes_[id].detached_children.size() > (nodes_[id].root == id ? 1 : 0);
}

SwitchId Separation::GetSide(SwitchId removed, SwitchId id) const {
  const uint32_t number = nodes_[id].first;
  for (const SwitchId child : nodes_[removed].detached_children) {
    if (number >= nodes_[child].first && number < nodes_[child].end) return child;
  }
  return removed;
}

uint32_t Separation::Visit(const FabricState& state, SwitchId id, SwitchId root) {
  const Topology& topology = state.topology();
  Node& node = nodes_[id];
  node.root = root;
  node.first = next_number_++;
  uint32_t lowest = node.first;
  for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
    const WireIndex wire = GetWire(topology, id, port);
    if (!state.IsAlive(wire)) continue;
    const SwitchId neighbor = GetReceiver(topology, wire);
    if (nodes_[neighbor].first != 0) {
      lowest = std::min(lowest, nodes_[neighbor].first);
      continue;
    }
    const uint32_t child_lowest = Visit(state, neighbor, root);
    if (child_lowest >= node.first) node.detached_children.push_back(neighbor);
    lowest = std::min(lowest, child_lowest);
  }
  node.end = next_number_;
  return lowest;
}

}  // namespace suvi
