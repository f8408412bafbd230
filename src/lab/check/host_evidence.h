#pragma once

#include "lab/check/evidence.h"

namespace suvi {

// Returns 0 beyond the end of `series`, which stored evidence may lack.
int64_t GetEntry(std::span<const uint64_t> series, size_t index);

// Returns the sum of `count` over the ports that the run does not use, in `rack` or in all racks.
uint64_t CountOtherTraffic(const Evidence& evidence, uint64_t OtherTraffic::*count,
                           std::optional<RackId> rack = std::nullopt);
// Returns the packets from the run's ports that the ToR of `rack` has counted as lost.
uint64_t CountRunLosses(const Evidence& evidence, RackId rack);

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
