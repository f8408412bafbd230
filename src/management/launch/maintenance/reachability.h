// Which racks can reach each other, for the decision whether a drain is safe.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "management/topology/topology.h"

namespace suvi {

struct UsableGraph {
  bool operator==(const UsableGraph&) const = default;

  // Indexed by SwitchId. A ToR that cannot forward can still be a path's first or last switch.
  std::vector<bool> can_forward;
  // Indexed like Topology::links.
  std::vector<bool> is_link_usable;
  // The switches whose topology file has only this many racks. They carry no packet from or to a
  // later rack.
  std::map<SwitchId, size_t> outdated_rack_counts;
};

// The result is indexed by SwitchId.
std::vector<bool> FindReachableSwitches(const Topology& topology, const UsableGraph& graph,
                                        SwitchId source);

// The same for a path from any of `sources`, of which the first decides on outdated switches.
std::vector<bool> FindReachableSwitches(const Topology& topology, const UsableGraph& graph,
                                        std::span<const SwitchId> sources);

// Returns two of `ids`, which are in ascending order, that a path joins in `before` but not in
// `after`.
std::optional<std::array<SwitchId, 2>> FindDisconnectedSwitches(const Topology& topology,
                                                                const UsableGraph& before,
                                                                const UsableGraph& after,
                                                                std::span<const SwitchId> ids);

}  // namespace suvi
