#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/memory_map.h"
#include "core/config/switch_config.h"
#include "core/link/link_state.h"

namespace suvi {

using NodeIndex = uint16_t;

// One direction of a link, in the list of the node at which it starts.
struct MapEdge {
  [[nodiscard]] LinkGrade grade() const { return std::max(own_grade, far_grade); }
  [[nodiscard]] bool is_unconfirmed() const { return IsOutageUnconfirmed(own_grade, far_grade); }

  NodeIndex node = 0;
  LinkGrade own_grade = LinkGrade::kUnlisted;
  LinkGrade far_grade = LinkGrade::kUnlisted;
};

// The switches and healthy links of a topology file, in one immutable block without pointers. All
// switches of a machine map the same block, and keep only what departs from it. A node's index is
// its SwitchId.
//
// It is never evidence of what runs: a switch may have any graph or none, and so may its neighbors.
class ConfiguredGraph {
 public:
  // Has no node.
  ConfiguredGraph() = default;
  // `configs` has every switch, in the order of their ids.
  explicit ConfiguredGraph(std::span<const SwitchConfig> configs);
  // Throws InputError unless `memory` holds the bytes() of a graph.
  explicit ConfiguredGraph(MemoryMap memory);

  // Returns config.graph if that has the racks of `config`, and otherwise a graph without nodes.
  static const ConfiguredGraph& GetMatchingGraph(const SwitchConfig& config);

  [[nodiscard]] Bytes bytes() const { return memory_ ? memory_->bytes() : Bytes(); }
  [[nodiscard]] uint64_t digest() const { return header_.digest; }
  [[nodiscard]] size_t node_count() const { return header_.node_count; }
  [[nodiscard]] size_t rack_count() const { return header_.rack_count; }

  [[nodiscard]] std::optional<NodeIndex> FindIndex(SwitchLabel label) const {
    if (node_count() == 0 || indexes_[label] == 0) return std::nullopt;
    return indexes_[label] - 1;
  }
  [[nodiscard]] SwitchLabel GetLabel(NodeIndex index) const { return nodes_[index].label; }
  [[nodiscard]] std::span<const MapEdge> GetEdges(NodeIndex index) const {
    return {edges_ + nodes_[index].first_edge, nodes_[index].edge_count};
  }
  // As in MapEntry::neighbors.
  [[nodiscard]] Bytes GetNeighborLabels(NodeIndex index) const {
    return {neighbor_labels_ + sizeof(SwitchLabel) * nodes_[index].first_edge,
            sizeof(SwitchLabel) * nodes_[index].edge_count};
  }

  // Returns, for each node, two ports of `root` that begin shortest paths to it. They are equal if
  // there is only one, and otherwise vary evenly among the nodes.
  [[nodiscard]] std::vector<std::array<PortIndex, 2>> ChooseParentPorts(NodeIndex root) const;

 private:
  struct Header {
    // Of all later bytes.
    uint64_t digest = 0;
    uint32_t node_count = 0;
    uint32_t edge_count = 0;
    uint32_t rack_count = 0;
    uint32_t rack_list_hash = 0;
  };
  struct Node {
    uint32_t first_edge;
    uint16_t edge_count;
    SwitchLabel label;
  };

  [[nodiscard]] size_t GetSize() const;
  [[nodiscard]] uint64_t ComputeDigest() const;
  void LocateArrays(uint8_t* block);

  std::optional<MemoryMap> memory_;
  Header header_;
  // The arrays follow the header in this order. The first has, by label, the index plus one.
  NodeIndex* indexes_ = nullptr;
  Node* nodes_ = nullptr;
  MapEdge* edges_ = nullptr;
  uint8_t* neighbor_labels_ = nullptr;
};

}  // namespace suvi
