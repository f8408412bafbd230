// Turns the records of a run into verdicts and completion times.
#pragma once

#include "lab/check/flow_statistics.h"
#include "lab/check/verdicts.h"

namespace suvi {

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
  // One of its flows waits for another of them.
  bool has_stages = false;
};

struct RunResult {
  [[nodiscard]] bool HasBrokenPromise() const { return verdicts.HasBrokenPromise(); }
  // Derives `verdicts` and `flow_statistics`.
  void Evaluate();

  Evidence evidence;
  Verdicts verdicts;
  // The flows whose source the evidence covers.
  std::vector<FlowResult> flows;
  // Their ids in the same order, each ended by a null character.
  std::string flow_ids;
  FlowStatistics flow_statistics;
  std::vector<JobResult> jobs;
};

// `topology` is the one that the collector had. Does no I/O.
RunResult EvaluateRun(const Topology& topology, const FlowTable& flows, HostRecords records,
                      FabricEvidence fabric, const RunInfo& info);

// Merges and judges the evaluated results of one run's machines. The order of `parts`, of which
// there is at least one, has no effect. Throws InputError if they belong to different runs.
RunResult MergeRunResults(std::vector<RunResult> parts);

// Returns the verdicts with their violations, and the main statistics, as lines for a terminal.
std::string FormatRunResult(const RunResult& result);

}  // namespace suvi
