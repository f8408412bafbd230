#pragma once

#include "core/routing/fabric_map.h"

namespace suvi {

// Whether a failure of the link at `port`, or of the neighbor there, can leave this switch with
// only paths through one other switch, whose detours would then enter a dead end.
//
// It cannot if the neighbor has at least two other trusted links, and no single further switch
// separates this one from the far end of any of them.
bool CanFailureCreateDeadEnd(const FabricMap& map, PortIndex port);

// Whether a failure of the link at `port` can do so together with one further failure, which the
// map does not show yet.
//
// It cannot if three other trusted paths without a common switch join the link's ends.
bool CanTwoFailuresCreateDeadEnd(const FabricMap& map, PortIndex port);

}  // namespace suvi
