#pragma once

#include "lab/check/run_result.h"

namespace suvi {

// Sets the lower bound of each job that started: the time, from its start, that its Ethernet frames
// need to cross the tightest cut (a host link, a rack's links, or a pod's) on the capacity that
// the faults leave, or that its longest chain of dependent flows needs. It is kNoTime if a cut
// never regains the capacity.
void ComputeJobBounds(const Evidence& evidence, const FlowTable& flows, std::span<JobResult> jobs);

}  // namespace suvi
