#pragma once

#include "management/topology/topology.h"

namespace suvi {

// Orders the handovers of `ids` in *waves*, whose new processes are watched together.
//
// A wave has no two neighbors, and at most one or a quarter of any switch's neighbors in one tier,
// so the traffic keeps its other paths. Sizes double from one, so a configuration that fails does
// so on few switches. ToRs come last, and begin at one again: a new rack must be reachable when
// they accept packets for it.
std::vector<std::vector<SwitchId>> PlanHandoverWaves(const Topology& topology,
                                                     std::span<const SwitchId> ids);

}  // namespace suvi
