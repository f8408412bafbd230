// Offers a fabric three times the load that its virtual cores can carry.
#pragma once

#include <string>

#include "lab/sim/cpu_model.h"
#include "management/topology/topology.h"

namespace suvi {

// Uniform traffic on a fabric whose links are faster than its cores.
struct OverloadScenario {
  uint64_t seed = 1;
  // With probe_period and batch_interval resolved.
  Topology topology;
  CpuModel cpu;
  uint32_t flows_per_host = 32;
  // Every run sends as much as the cores carry in about this time.
  Duration capacity_time = std::chrono::milliseconds(1500);
};

// Rates are data packets per second, of all hosts together.
struct LoadResult {
  double offered_rate = 0;
  // Until 95% of the packets have arrived, or for at most three times capacity_time.
  double goodput = 0;
  uint64_t link_failure_count = 0;
  // Data records, acknowledgments and requests that links have sent, for each delivered packet.
  double hops_per_delivery = 0;
  double retransmitted_fraction = 0;
  double cpu_utilization = 0;
};

struct OverloadResult {
  // The run with the highest goodput among those near capacity, and the one at three times that.
  LoadResult best;
  LoadResult overloaded;
};

// 44 switches on one core with the reference preset's intervals, as on 8 cores for 12 of its pods.
OverloadScenario MakeReferenceOverloadScenario();
OverloadScenario GenerateOverloadScenario(uint64_t seed);

// Runs on a fresh fabric.
LoadResult MeasureLoad(const OverloadScenario& scenario, double offered_rate);
OverloadResult MeasureOverload(const OverloadScenario& scenario);
std::string FormatLoadResult(const LoadResult& result);

// Throws a Violation unless the overloaded run has no link failure, at most 7 record hops for each
// delivery, and at least 80% of the best goodput.
void CheckOverload(const OverloadResult& result);

}  // namespace suvi
