#pragma once

#include "base/port_set.h"
#include "core/config/switch_config.h"

namespace suvi {

// Finds a neighbor's port by its label. It is a hash table with chaining; an entry is a port index
// plus one, or zero.
class NeighborIndex {
 public:
  explicit NeighborIndex(const std::vector<PortConfig>& ports) {
    for (size_t port = 0; port < ports.size(); ++port) {
      const SwitchLabel label = ports[port].neighbor_label;
      nodes_[port] = {label, std::exchange(buckets_[label % buckets_.size()], port + 1)};
    }
  }

  // Adds the port that leads to the switch `label`, if there is one.
  void InsertPort(SwitchLabel label, PortSet& ports) const {
    for (size_t entry = buckets_[label % buckets_.size()]; entry != 0;
         entry = nodes_[entry - 1].next_entry) {
      if (nodes_[entry - 1].label == label) ports.Insert(entry - 1);
    }
  }
  // Whether one of `ports` leads to the switch `label`.
  [[nodiscard]] bool IsBehind(SwitchLabel label, const PortSet& ports) const {
    for (size_t entry = buckets_[label % buckets_.size()]; entry != 0;
         entry = nodes_[entry - 1].next_entry) {
      if (nodes_[entry - 1].label == label && ports.contains(entry - 1)) return true;
    }
    return false;
  }

 private:
  struct Node {
    SwitchLabel label;
    uint8_t next_entry;
  };

  std::array<uint8_t, 512> buckets_{};
  std::array<Node, kMaxLinksPerSwitch> nodes_{};
};

}  // namespace suvi
