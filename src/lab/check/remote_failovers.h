#pragma once

#include "lab/check/delay_log.h"

namespace suvi {

// Returns the late sends to a live hop on another machine that had lost its paths to unplanned
// pauses, where the sender's machine recorded no failure. Each pause counts only from
// ComputeClockSkewBound after its beginning until that long before its end. `last_send` is a lower
// bound.
std::vector<FailoverRecord> DeriveRemoteFailovers(const Evidence& evidence, DelayLog& delays);

// Returns such a send that can be late if the clocks agree. The evidence need not prove it.
std::optional<FailoverRecord> FindUndecidedSend(const Evidence& evidence, DelayLog& delays);

}  // namespace suvi
