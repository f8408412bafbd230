// One run of flows and faults in virtual time, judged like a run on real processes.
#pragma once

#include <functional>

#include "lab/check/run_result.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Returns `topology` with `auto` settings resolved for the cores of `model`, or else for 32,
// whatever this machine has. The network model has a batch_interval of zero.
Topology ResolveSimulatedTopology(Topology topology, const MachineModel& model = {});

struct SimulationResult {
  RunResult run;
  HostRecords records;
};

// Called about once per probe period with the time since time zero.
using SimulationProgressCallback = std::function<void(Duration, size_t finished_flow_count)>;

// Waits until `fabric` has converged, which is time zero; sends `flows` while applying `faults`,
// which must be in order of time; and waits until the fabric is empty.
SimulationResult SimulateRun(SimulatedFabric& fabric, const FlowTable& flows,
                             std::span<const Fault> faults, uint64_t run_id,
                             const SimulationProgressCallback& report_progress = {});

}  // namespace suvi
