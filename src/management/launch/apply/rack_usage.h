// The checks of `suvi apply` that the hosts and racks which it removes or moves are unused.
#pragma once

#include "management/launch/maintenance/transaction.h"

namespace suvi {

// Throws OperationError if a local host of `fabric` that `target` removes or moves has a client or
// a device. It ignores `ignored_hosts`.
void RequireUnusedHosts(const Fabric& fabric, const Topology& target,
                        const std::vector<HostIndex>& ignored_hosts);

// Waits for each rack of `fabric` that `target` moves, and each remote one that it removes or takes
// hosts from, until its ToR has answered that those are unused. A ToR that moves also makes all
// others recall their packets; see RackEcho. Silence counts only once the rack has been unreachable
// for hold_timeout, and, unless `is_forced`, only in the majority.
//
// Returns the moved ToRs that have answered. Throws OperationError at the timeout.
std::vector<RackId> WaitForUnusedRacks(Transaction& transaction, const Fabric& fabric,
                                       const Topology& target, bool is_forced);

// Throws OperationError if one of the ToRs `racks` of `fabric` reports a host or a packet.
void RequireNoReturnedHosts(const Fabric& fabric, const std::vector<RackId>& racks);

}  // namespace suvi
