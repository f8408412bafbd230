// Checks of a drained fabric against what the hosts sent and received. Each throws a Violation.
#pragma once

#include "lab/campaign/outage_history.h"
#include "lab/campaign/packet_ledger.h"
#include "lab/campaign/scenario.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Every packet that a ToR read and no host received has one of the stated exceptions, and is
// counted under it. No loss is counted under a reason that did not occur.
void CheckLosses(const SimulatedFabric& fabric, const Scenario& scenario,
                 const OutageHistory& history, const PacketLedger& ledger);

// Each ToR's counters agree with the ledger.
void CheckCounters(const SimulatedFabric& fabric, const Scenario& scenario,
                   const PacketLedger& ledger);

}  // namespace suvi
