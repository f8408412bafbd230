// Hashes that tie the files of a result together. They are stored, so their values are part of the
// result format. None depends on the order of the rows, and none is 0.
#pragma once

#include "lab/check/flow_statistics.h"

namespace suvi {

// Covers the traffic that the flow file describes, but not its ids and job names.
uint64_t ComputeWorkloadDigest(const FlowTable& flows);
// Covers which flows share a job, and which wait for which.
uint64_t ComputeDependencyDigest(const FlowTable& flows);
// Covers the hosts, the size and the outcome of each row of a result's flows.csv.
uint64_t ComputeFlowResultDigest(std::span<const FlowResult> flows);
// Covers every column that is read from that file. `flow_ids` is as in RunResult.
uint64_t ComputeRowDigest(std::span<const FlowResult> flows, std::string_view flow_ids);

}  // namespace suvi
