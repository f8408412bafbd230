// The earliest times at which other machines can have ended their flows.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/workload/dependency_graph.h"
#include "management/topology/topology.h"

namespace suvi {

// The end of an event that is known not to have occurred, and of all that wait for it.
inline constexpr Duration kPendingEnd = Duration::max() / 4;

// Keyed by a machine and one of its events: a flow that has dependents, its part of a job, or
// DependencyGraph::event_count for all of its flows.
using EarliestEnds = absl::flat_hash_map<std::pair<uint32_t, EventIndex>, Duration>;

// `host_machines` is indexed by HostIndex. `known_ends` has the events whose state this machine
// follows; any other flow is taken to run at the rate of its hosts' links.
EarliestEnds ComputeEarliestEnds(const Topology& topology, const FlowTable& flows,
                                 const DependencyGraph& graph,
                                 std::span<const uint32_t> host_machines,
                                 const absl::flat_hash_map<EventIndex, Duration>& known_ends);

}  // namespace suvi
