#pragma once

#include "config/topology.h"
#include "workload/host_records.h"

namespace suvi {

// Sets LoadBin::offered_bytes from the scheduled starts in `records`. Each host is a fluid queue
// that its flows fill at their rates and that its link drains.
void ComputeOfferedLoad(const Topology& topology, const FlowTable& flows, HostRecords& records);

}  // namespace suvi
