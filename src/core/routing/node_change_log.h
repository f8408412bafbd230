#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/routing/configured_graph.h"

namespace suvi {

// Lists the nodes of a map that have changed, for readers that keep their own position.
// Zero is a position before every record.
class NodeChangeLog {
 public:
  [[nodiscard]] uint64_t end_position() const { return first_position_ + nodes_.size(); }
  // Returns nothing if any node may have changed.
  [[nodiscard]] std::optional<std::span<const NodeIndex>> FindChangesSince(
      uint64_t position) const {
    if (position < first_position_) return std::nullopt;
    return std::span(nodes_).subspan(position - first_position_);
  }

  // A reader that is more than `node_count` records behind may have to start again.
  void Record(NodeIndex node, size_t node_count) {
    if (nodes_.size() >= 2 * node_count) {
      nodes_.erase(nodes_.begin(), nodes_.begin() + static_cast<ptrdiff_t>(node_count));
      first_position_ += node_count;
    }
    nodes_.push_back(node);
  }
  void RecordChangeOfAll() {
    first_position_ = end_position() + 1;
    nodes_.clear();
  }

 private:
  uint64_t first_position_ = 1;
  std::vector<NodeIndex> nodes_;
};

}  // namespace suvi
