// Checks of a drained fabric against what the hosts sent and received. Each throws a Violation.
#pragma once

#include "lab/campaign/packet_ledger.h"
#include "lab/campaign/scenario.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Each ToR's counters agree with the ledger.
void CheckCounters(const SimulatedFabric& fabric, const Scenario& scenario,
                   const PacketLedger& ledger);

}  // namespace suvi
