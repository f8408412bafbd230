#include "lab/check/run_result.h"

#include <algorithm>

#include "base/errors.h"
#include "lab/check/digests.h"
#include "lab/check/host_evidence.h"
#include "lab/check/ideal_time.h"
#include "lab/check/job_bounds.h"
#include "lab/check/load_figures.h"
#include "lab/check/machine_faults.h"

namespace suvi {

std::optional<Duration> JobResult::GetDuration() const {
  if (completed_count == 0 || completed_count < flow_count) return std::nullopt;
  return finish - start;
}

void JobResult::Merge(const JobResult& other) {
  completed_count += other.completed_count;
  finish = std::max(finish, other.finish);
  // The bound counts from the start, so it comes from the part that saw the first start.
  if (other.start != kNoTime && (start == kNoTime || other.start < start)) {
    start = other.start;
    lower_bound = other.lower_bound;
  }
}

RunResult MergeRunResults(std::vector<RunResult> parts) {
  // Simultaneous records keep the order of their parts, so that order is made canonical.
  std::ranges::sort(parts, std::greater(),
                    [](const RunResult& part) { return part.evidence.fabric.switches; });
  RunResult merged = std::move(parts.back());
  for (parts.pop_back(); !parts.empty(); parts.pop_back()) {
    RunResult& part = parts.back();
    if (merged.jobs.size() != part.jobs.size() ||
        merged.evidence.info.workload_digest != part.evidence.info.workload_digest) {
      throw InputError("the results have different flow files");
    }
    merged.flow_ids += part.flow_ids;
    merged.evidence.Merge(std::move(part.evidence));
    merged.flows.insert(merged.flows.end(), part.flows.begin(), part.flows.end());
    for (size_t job = 0; job < part.jobs.size(); ++job) merged.jobs[job].Merge(part.jobs[job]);
  }
  if (merged.evidence.is_merged) merged.Evaluate();
  return merged;
}

void RunResult::Evaluate() {
  UpdateInferredFaults(evidence);
  verdicts = JudgePromises(evidence);
  flow_figures = ComputeFlowFigures(flows);
}

RunResult EvaluateRun(const Topology& topology, const FlowTable& flows, const HostRecords& records,
                      FabricEvidence fabric, const RunInfo& info) {
  RunResult result{.evidence = {info, topology, std::move(fabric)}};
  Evidence& evidence = result.evidence;
  evidence.hosts = CollectHostEvidence(topology, flows, records, evidence.fabric);
  // Only a simulation covers several machines, and its hosts are never late.
  for (MachineEvidence& machine : evidence.fabric.machines) {
    machine.host_lateness = records.lateness;
  }

  for (const std::string& name : flows.job_names()) result.jobs.push_back({.name = name});
  const std::vector<RackId> racks = ListHostRacks(topology);
  const std::vector<bool> is_local = ListCoveredSwitches(topology, evidence.fabric);
  IdealTimeModel model(topology);
  if (evidence.is_complete()) result.flows.reserve(flows.size());
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    const Flow& flow = flows[index];
    const SenderRecord& sender = records.senders[index];
    if (flow.job != kNoJob) {
      ++result.jobs[flow.job].flow_count;
      result.jobs[flow.job].Merge({.completed_count = sender.finish == kNoTime ? 0U : 1U,
                                   .start = sender.scheduled_start,
                                   .finish = sender.finish});
    }
    if (!is_local[racks[flow.source]]) continue;
    result.flows.push_back({index, sender.sent_packets, flow.size_bytes, sender.scheduled_start,
                            sender.finish, model.GetCompletionTime(flow), sender.first_send,
                            sender.last_send, flow.source, flow.destination});
    result.flow_ids.append(flows.GetId(index)).push_back('\0');
  }
  evidence.info.workload_digest = ComputeWorkloadDigest(flows);
  evidence.hosts.flow_count = result.flows.size();
  evidence.hosts.flow_digest = ComputeFlowResultDigest(result.flows);
  evidence.hosts.offer_end = ComputeOfferEnd(topology, flows, records);
  evidence.hosts.host_loads = records.host_loads;
  ComputeJobBounds(topology, flows, evidence.fabric.faults, result.jobs);
  result.Evaluate();
  return result;
}

}  // namespace suvi
