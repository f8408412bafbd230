// When links were out of use for a reason that the fault log does not hold. Each interval applies
// to both directions of its wire's link, and intervals can overlap.
#pragma once

#include "lab/check/evidence.h"

namespace suvi {

std::vector<WireInterval> ListDrains(const Evidence& evidence);

// Returns the unplanned pauses of a link's switches, and its silences of over kFailoverPeriods.
std::vector<WireInterval> ListUnplannedOutages(const Evidence& evidence);

// Whether the receiver of `silence.wire` was in an unplanned pause during `silence`.
bool WasNeighborPaused(const Evidence& evidence, const WireInterval& silence);
// Whether it ran and sent nothing. Such a silence is neither a failure nor a delay.
bool WasNeighborIdle(const Evidence& evidence, const WireInterval& silence);

}  // namespace suvi
