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

// Returns the revision that the fabric has after `target`. Throws OperationError if `target` states
// a generation that is older than this machine's, or that another file has.
TopologyRevision ChooseRevision(const Fabric& fabric, const Topology& target);

// Returns why the local switch `id` is fenced, as a clause after its name; empty if it is not.
std::string DescribeFence(const Fabric& fabric, SwitchId id);

// Returns one switch of each other machine that the local switch `id` reaches.
std::vector<RemoteRevision> ListRemoteRevisions(const Fabric& fabric, SwitchId id);
// The same from the fabric's reports.
std::vector<RemoteRevision> ListReportedRevisions(const Fabric& fabric);

}  // namespace suvi
