#pragma once

#include "lab/workload/host_records.h"
#include "management/topology/topology.h"

namespace suvi {

// Sets LoadBin::offered_bytes and `pair_loads` from the scheduled starts in `records`. Each host
// has a fluid queue for each destination rack, which its flows fill at their rates and its link
// drains round-robin.
void ComputeOfferedLoad(const Topology& topology, const FlowTable& flows, HostRecords& records);

}  // namespace suvi
