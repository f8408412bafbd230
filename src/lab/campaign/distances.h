#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "management/topology/topology.h"

namespace suvi {

// Hop counts by SwitchId; empty for a switch that no path reaches.
using Distances = std::vector<std::optional<int>>;

// A breadth-first search from `origin` over the ports for which `is_usable` returns true.
Distances ComputeDistances(const Topology& topology, SwitchId origin,
                           const std::function<bool(SwitchId, PortIndex)>& is_usable);

}  // namespace suvi
