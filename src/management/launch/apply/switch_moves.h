// The checks of `suvi apply` before it moves switches to other machines. The first machine that
// finishes the file fences their old instances, so every machine makes them, wherever those run.
#pragma once

#include "management/launch/maintenance/transaction.h"

namespace suvi {

// Gives `generation` to each switch of `target` that `running` has on another machine.
void RecordMoves(const Topology& running, uint32_t generation, Topology& target);

// Returns the switches of `fabric` that `target` moves, and that the map has at their old machine.
std::vector<SwitchId> ListPendingMoves(const Fabric& fabric, const Topology& target);

// Returns the links of those of them that this machine reaches, as indexes into Topology::links.
std::vector<uint32_t> ListLinksOfRunningMoves(const Fabric& fabric, const Topology& target);

// Throws OperationError if the racks that stay need those links.
void RequirePathsDuringMoves(Transaction& transaction, const Fabric& fabric,
                             const Topology& target);

}  // namespace suvi
