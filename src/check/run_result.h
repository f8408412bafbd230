// Turns the records of a run into verdicts and completion times.
#pragma once

#include "check/verdicts.h"

namespace suvi {

// One flow, as its source saw it.
struct FlowResult {
  [[nodiscard]] bool is_completed() const { return finish != kNoTime; }
  [[nodiscard]] Duration GetCompletionTime() const { return finish - start; }

  FlowIndex index = 0;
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
};

struct JobResult {
  // Empty unless every flow of the job completed.
  [[nodiscard]] std::optional<Duration> GetDuration() const;
  // Adds the outcome of other flows of the same job.
  void Merge(const JobResult& other);

  std::string name;
  uint64_t flow_count = 0;
  uint64_t completed_count = 0;
  Duration start = kNoTime;
  Duration finish = kNoTime;
  // kNoTime if the faults left no capacity for it.
  Duration lower_bound{};
};

struct RunResult {
  [[nodiscard]] bool HasBrokenPromise() const { return verdicts.HasBrokenPromise(); }
  // Adds another machine's result of the same run, and leaves `verdicts` to be judged again.
  void Merge(const RunResult& other);

  Evidence evidence;
  Verdicts verdicts;
  // The flows whose source the evidence covers.
  std::vector<FlowResult> flows;
  std::vector<JobResult> jobs;
};

// `topology` is the one that the collector had. Does no I/O.
RunResult EvaluateRun(const Topology& topology, const FlowTable& flows, const HostRecords& records,
                      FabricEvidence fabric, const RunInfo& info);

// Returns the verdicts with their violations, and the main figures, as lines for a terminal.
std::string FormatRunResult(const RunResult& result);

}  // namespace suvi
