#pragma once

#include "lab/workload/host_records.h"
#include "management/topology/topology.h"

namespace suvi {

// Sets LoadBin::offered_bytes from the scheduled starts in `records`. Each host is a fluid queue
// that its flows fill at their rates and that its link drains.
void ComputeOfferedLoad(const Topology& topology, const FlowTable& flows, HostRecords& records);

}  // namespace suvi
