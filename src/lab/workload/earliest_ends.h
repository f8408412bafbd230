// The earliest times at which other machines can have ended their flows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/workload/dependency_graph.h"
#include "management/topology/topology.h"

namespace suvi {

// Keyed by a machine and one of its events: a flow that has dependents, its part of a job, or
// DependencyGraph::event_count for all of its flows.
using EarliestEnds = absl::flat_hash_map<std::pair<uint32_t, EventIndex>, Duration>;

// `host_machines` is indexed by HostIndex. Each flow is taken to run at the rate of its hosts'
// links.
EarliestEnds ComputeEarliestEnds(const Topology& topology, const FlowTable& flows,
                                 const DependencyGraph& graph,
                                 std::span<const uint32_t> host_machines);

}  // namespace suvi
