#pragma once

#include <vector>

#include "lab/check/fabric_state.h"

namespace suvi {

// Answers what a next hop reaches without passing through the sender again, for all wires at once.
// One depth-first search finds the articulation points of the surviving graph (Hopcroft and
// Tarjan): without `sender`, each of its child subtrees that has no edge above it stands alone, and
// the rest of its component stays connected.
class Separation {
 public:
  explicit Separation(const FabricState& state);

  [[nodiscard]] bool AreConnected(SwitchId first, SwitchId second) const {
    return nodes_[first].root == nodes_[second].root;
  }
  // Whether removing `id` splits its component.
  [[nodiscard]] bool IsArticulationPoint(SwitchId id) const;
  // Returns a label that is equal for the switches that stay connected without `removed`. `id` must
  // be connected to `removed`, and differ from it.
  [[nodiscard]] SwitchId GetSide(SwitchId removed, SwitchId id) const;

 private:
  struct Node {
    SwitchId root = 0;
    // The subtree has the preorder numbers [first, end); zero means unvisited.
    uint32_t first = 0;
    uint32_t end = 0;
    std::vector<SwitchId> detached_children;
  };

  // Returns the lowest preorder number that an edge from the subtree of `id` reaches.
  uint32_t Visit(const FabricState& state, SwitchId id, SwitchId root);

  std::vector<Node> nodes_;
  uint32_t next_number_ = 1;
};

}  // namespace suvi
