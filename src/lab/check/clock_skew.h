#pragma once

#include "lab/check/evidence.h"

namespace suvi {

// Returns a bound on the difference between the clocks of any two covered machines. No packet
// arrives before it is sent, so each HostEvidence::min_delays entry bounds one offset from above.
// Unless those connect all machines in both directions, the result is kClockSkewBound.
Duration ComputeClockSkewBound(const Evidence& evidence);

}  // namespace suvi
