// The checks of `suvi apply` before it moves switches to other machines. The first machine that
// finishes the file fences their old instances, so every machine makes them, wherever those run.
//
// A switch is where the map's last move of it says, or else where the last finished topology has
// it. `fabric` must have that topology.
#pragma once

#include "management/launch/generation.h"
#include "management/launch/maintenance/transaction.h"

namespace suvi {

// Returns another handle with the topology of `fabric`, which is the stored or the previous one.
Fabric ReopenFabric(const Fabric& fabric);

// Gives `generation` to each switch that `target` has on another machine than `fabric` or `moves`.
void RecordMoves(const Fabric& fabric, const FloodedMoves& moves, uint32_t generation,
                 Topology& target);

// Returns the switches of `fabric` whose recorded moves in `target` have yet to take effect.
std::vector<SwitchId> ListPendingMoves(const Fabric& fabric, const Topology& target);

// Returns the links of those of them that this machine reaches, as indexes into Topology::links.
std::vector<uint32_t> ListLinksOfRunningMoves(const Fabric& fabric, const Topology& target);

// Throws OperationError if the racks that stay need those links, or this machine cannot tell.
void RequirePathsDuringMoves(Transaction& transaction, const Fabric& fabric,
                             const Topology& target);

}  // namespace suvi
