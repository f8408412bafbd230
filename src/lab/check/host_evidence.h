#pragma once

#include "lab/check/evidence.h"

namespace suvi {

// Returns whether `fabric` covers each switch, indexed by SwitchId.
std::vector<bool> ListCoveredSwitches(const Topology& topology, const FabricEvidence& fabric);

// Returns how many more packets the hosts of `rack` sent than its ToR accepted.
int64_t CountUnreadPackets(const Evidence& evidence, RackId rack);
// Returns the packets that the ToR of `rack` delivered, less those that arrived at its hosts.
int64_t CountUnreceivedDeliveries(const Evidence& evidence, RackId rack);
// Returns how many more data packets were sent than received, between the covered racks.
int64_t CountMissingDataPackets(const Evidence& evidence);

// Checks each local flow's order, lists its losses, and sums the hosts' records. The caller moves
// `pair_loads` and `host_loads`.
HostEvidence CollectHostEvidence(const Topology& topology, const FlowTable& flows,
                                 const HostRecords& records, const FabricEvidence& fabric);

}  // namespace suvi
