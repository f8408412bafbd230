// A drain is stored at the switch that got it, and a moved switch starts without that state. So the
// other end of a drained link takes the drain over. That of a whole switch ends with its move,
// which is how a machine is emptied.
#pragma once

#include "management/launch/maintenance/maintenance.h"

namespace suvi {

struct MovedDrains {
  // The local link ends to drain, by the ids of the stored topology.
  std::vector<DrainTarget> inherited_links;
  // The drained switches that move.
  std::vector<std::string> switch_names;
};

// For the pending moves of `target`; see switch_moves.h. Unless `is_forced`, it throws
// OperationError if a link's drain can only be kept on another machine.
MovedDrains PlanMovedDrains(const Fabric& stored, const Fabric& finished, const Topology& target,
                            bool is_forced);

}  // namespace suvi
