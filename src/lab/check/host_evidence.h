#pragma once

#include "lab/check/evidence.h"

namespace suvi {

// Returns whether `fabric` covers each switch, indexed by SwitchId.
std::vector<bool> ListCoveredSwitches(const Topology& topology, const FabricEvidence& fabric);

// Checks each local flow's order and losses, and sums the hosts' records.
HostEvidence CollectHostEvidence(const Topology& topology, const FlowTable& flows,
                                 const HostRecords& records, const FabricEvidence& fabric);

}  // namespace suvi
