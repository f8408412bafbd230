// Numbers the topology files of one fabric without a controller.
//
// A file may state its `generation`. One that does not starts at zero, and `apply` gives it the
// number with which another machine already runs it, or else one more than any in the map. A
// machine floods the new number only when its `apply` has finished, so a rollback takes none back.
#pragma once

#include "management/launch/fabric.h"

namespace suvi {

struct RemoteRevision {
  SwitchId id = 0;
  TopologyRevision revision;
};

// Returns what this machine has last applied completely.
TopologyRevision ReadRevision(const Fabric& fabric);
// Gives `revision` to every local switch, running or not.
void PublishRevision(const Fabric& fabric, TopologyRevision revision);

// The last move of each switch that has moved, according to the map. It can outlast the file that
// made it, and the switch's removal.
using FloodedMoves = std::map<SwitchLabel, Placement>;

// The result is empty if no local switch answers.
FloodedMoves RequestMoves(const Fabric& fabric);
// Returns those of `moves` whose switches `topology` has on another machine, by its ids.
std::map<SwitchId, Placement> ListContradictedMoves(const FloodedMoves& moves,
                                                    const Topology& topology);

// Returns the revision that the fabric has after `target`; a new one outranks all `moves`. Throws
// OperationError if `target` states a generation that is older than this machine's or than a move
// that it contradicts, or that another file has.
TopologyRevision ChooseRevision(const Fabric& fabric, const FloodedMoves& moves,
                                const Topology& target);

// Returns why the local switch `id` is fenced, as a clause after its name; empty if it is not.
std::string DescribeFence(const Fabric& fabric, SwitchId id);

// Returns one switch of each other machine that the local switch `id` reaches.
std::vector<RemoteRevision> ListRemoteRevisions(const Fabric& fabric, SwitchId id);
// The same from the fabric's reports.
std::vector<RemoteRevision> ListReportedRevisions(const Fabric& fabric);

}  // namespace suvi
