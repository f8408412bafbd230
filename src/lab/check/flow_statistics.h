// Statistics over all flows of a run.
#pragma once

#include <span>

#include "base/traffic_class.h"
#include "lab/workload/host_records.h"

namespace suvi {

// One flow, as its source saw it.
struct FlowResult {
  [[nodiscard]] bool is_completed() const { return finish != kNoTime; }
  [[nodiscard]] Duration GetCompletionTime() const { return finish - start; }

  FlowIndex index = 0;
  uint32_t sent_packets = 0;
  uint64_t size_bytes = 0;
  // The scheduled start; kNoTime if the flow never started.
  Duration start = kNoTime;
  // kNoTime unless it completed.
  Duration finish = kNoTime;
  // Its time alone on an idle fabric.
  Duration ideal_time{};
  // From its first send to its last: it had packets both before and after every instant between.
  Duration first_send = kNoTime;
  Duration last_send = kNoTime;
  HostIndex source = 0;
  HostIndex destination = 0;
  // Only written to flows.csv, and not read from it.
  FlowState state = FlowState::kNotStarted;
  uint8_t dscp = 0;
  TrafficClass traffic_class = kDefaultClass;
  // An index into RunResult::jobs.
  JobIndex job = kNoJob;
  // When its last packet arrived; kNoTime unless it completed, and in results before 0.5.0.
  Duration delivery = kNoTime;
};

// Of the completed flows.
struct DistributionStatistics {
  double mean = 0;
  double p50 = 0;
  double p99 = 0;
  double p999 = 0;
  double max = 0;
};

struct ClassStatistics {
  size_t flow_count = 0;
  size_t completed_count = 0;
  uint64_t completed_bytes = 0;
  // kNoTime if no flow completed.
  Duration last_finish = kNoTime;
  DistributionStatistics completion_seconds;
  DistributionStatistics slowdown;
};

struct FlowStatistics {
  size_t completed_count = 0;
  // The most flows, at one instant, between start and finish; and between first and last send.
  size_t peak_concurrent_count = 0;
  size_t peak_sending_count = 0;
  DistributionStatistics completion_seconds;
  DistributionStatistics slowdown;
  PerClass<ClassStatistics> classes;
};

FlowStatistics ComputeFlowStatistics(std::span<const FlowResult> flows);

// Returns the quantile `fraction` by nearest rank; zero for no values. Reorders `values`.
double ComputeQuantile(std::vector<double>& values, double fraction);

}  // namespace suvi
