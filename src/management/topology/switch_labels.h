#pragma once

#include <optional>
#include <unordered_map>

#include "management/topology/topology.h"

namespace suvi {

// The result is the same on every machine and in every release.
uint64_t HashText(std::string_view text);

// The label of a switch without hosts is a hash of its name, so machines agree on it whichever
// version of the topology file they have. Of two switches with one hash, the later one takes the
// next free label. Switches without a link to a ToR come first, so a new pod displaces none.
class SwitchLabels {
 public:
  explicit SwitchLabels(const Topology& topology);

  [[nodiscard]] SwitchLabel GetLabel(SwitchId id) const { return labels_[id]; }
  [[nodiscard]] std::optional<SwitchId> FindSwitch(SwitchLabel label) const;

 private:
  std::vector<SwitchLabel> labels_;
  std::unordered_map<SwitchLabel, SwitchId> ids_;
};

// Returns SwitchConfig::rack_list_hashes.
std::vector<uint32_t> HashRackLists(const Topology& topology);

}  // namespace suvi
