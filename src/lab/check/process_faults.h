#pragma once

#include "lab/check/evidence.h"

namespace suvi {

// Adds a kill, pause or resume to `faults` unless they have it already. A restart or wipe completes
// the record of the start that followed it.
void AddProcessFault(const Topology& topology, const FaultRecord& record,
                     std::vector<FaultRecord>& faults);

}  // namespace suvi
