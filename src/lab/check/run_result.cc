#include "lab/check/run_result.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "lab/check/digests.h"
#include "lab/check/earlier_input.h"
#include "lab/check/host_evidence.h"
#include "lab/check/ideal_time.h"
#include "lab/check/job_bounds.h"
#include "lab/check/load_statistics.h"
#include "lab/check/machine_faults.h"
#include "lab/check/outage_log.h"
#include "lab/check/wait_monitor.h"
#include "lab/workload/parallel_tasks.h"

namespace suvi {
namespace {

// Keeps one short stall from deciding cpu_limited in a very short run.
constexpr Duration kMinHostLatenessTime = std::chrono::seconds(1);

std::vector<JobResult> EvaluateJobs(const Evidence& evidence, const FlowTable& flows,
                                    const FlowArray<SenderRecord>& senders) {
  std::vector<JobResult> jobs;
  for (const std::string& name : flows.job_names()) jobs.push_back({.name = name});
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    if (flows[index].job == kNoJob) continue;
    const SenderRecord& sender = senders[index];
    JobResult& job = jobs[flows[index].job];
    ++job.flow_count;
    job.has_stages |= std::ranges::any_of(flows.GetDependencies(index), [&](Dependency dependency) {
      return !dependency.is_job && flows[dependency.index].job == flows[index].job;
    });
    job.Merge({.completed_count = sender.finish == kNoTime ? 0U : 1U,
               .start = sender.scheduled_start,
               .finish = sender.finish});
  }
  ComputeJobBounds(evidence, flows, jobs);
  return jobs;
}

std::vector<FlowResult> EvaluateFlows(const Evidence& evidence, const FlowTable& flows,
                                      const FlowArray<SenderRecord>& senders) {
  const Topology& topology = evidence.topology;
  const std::vector<RackId> racks = ListHostRacks(topology);
  const std::vector<bool> is_local = ListCoveredSwitches(topology, evidence.fabric);
  IdealTimeModel model(evidence);
  std::vector<FlowIndex> indexes;
  indexes.reserve(flows.size());
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    if (is_local[racks[flows[index].source]]) indexes.push_back(index);
  }
  std::vector<FlowResult> results;
  ReserveInParallel(results, indexes.size());
  results.resize(indexes.size());
  RunOnRanges(results.size(), [&](size_t begin, size_t end) {
    for (size_t row = begin; row < end; ++row) {
      const Flow& flow = flows[indexes[row]];
      const SenderRecord& sender = senders[indexes[row]];
      const Duration ideal_time = model.IsTopologyValid(sender.finish)
                                      ? model.GetCompletionTime(flow)
                                      : model.GetHostLinkTime(flow);
      results[row] = {indexes[row],         sender.sent_packets,
                      flow.size_bytes,      sender.scheduled_start,
                      sender.finish,        ideal_time,
                      sender.first_send,    sender.last_send,
                      flow.source,          flow.destination,
                      sender.state,         flow.dscp,
                      sender.traffic_class, flow.job,
                      sender.delivery};
    }
  });
  return results;
}

// See HostEvidence::bucket_wiped_flows.
void CountWipedFlows(std::span<const FlowResult> flows, Evidence& evidence) {
  const std::vector<RackId> racks = ListHostRacks(evidence.topology);
  OutageLog outages(evidence);
  HostEvidence& hosts = evidence.hosts;
  for (const FlowResult& flow : flows) {
    // A completion notice follows the acknowledgments of its flow.
    const Interval lifetime{flow.first_send, flow.is_completed() ? flow.finish : kOpenEnd};
    if (flow.sent_packets == 0 || (!outages.HasFatalCrash(racks[flow.source], lifetime) &&
                                   !outages.HasFatalCrash(racks[flow.destination], lifetime))) {
      continue;
    }
    hosts.bucket_wiped_flows.resize(kCounterBucketCount);
    hosts.bucket_incomplete_flows.resize(kCounterBucketCount);
    ++hosts.bucket_wiped_flows[flow.index % kCounterBucketCount];
    if (!flow.is_completed()) ++hosts.bucket_incomplete_flows[flow.index % kCounterBucketCount];
  }
}

}  // namespace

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
        !merged.evidence.info.HasSameDigests(part.evidence.info)) {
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
  RunInParallel(flows.size(), {[&] { verdicts = JudgePromises(evidence); },
                               [&] { flow_statistics = ComputeFlowStatistics(flows); }});
}

RunResult EvaluateRun(const Topology& topology, const FlowTable& flows, HostRecords records,
                      FabricEvidence fabric, const RunInfo& info) {
  RunResult result{.evidence = {info, topology, std::move(fabric)}};
  Evidence& evidence = result.evidence;
  HostEvidence& hosts = evidence.hosts;
  Duration offer_end{};
  RunInParallel(flows.size(),
                {[&] { hosts = CollectHostEvidence(topology, flows, records, evidence.fabric); },
                 [&] { result.jobs = EvaluateJobs(evidence, flows, records.senders); },
                 [&] { IdentifyFlows(flows, evidence); },
                 [&] { offer_end = ComputeOfferEnd(topology, flows, records); },
                 [&] { evidence.info.workload_digest = ComputeWorkloadDigest(flows); },
                 [&] { evidence.info.dependency_digest = ComputeDependencyDigest(flows); }});
  CountEarlierInput(evidence);
  hosts.offer_end = offer_end;
  hosts.pair_loads = std::move(records.pair_loads);
  hosts.host_loads = std::move(records.host_loads);
  // Only a simulation covers several machines, and its hosts are never late.
  for (MachineEvidence& machine : evidence.fabric.machines) {
    machine.host_lateness = records.lateness;
    for (const DurationHistogram& lateness : records.thread_lateness) {
      const Duration late_time =
          SumDurations(lateness, 2 * GetLatenessThreshold(topology.settings), Duration::max());
      machine.host_late_share =
          std::max(machine.host_late_share,
                   ToSeconds(late_time) /
                       ToSeconds(std::max(evidence.fabric.active_duration, kMinHostLatenessTime)));
    }
  }
  // Memory peaks here, so each table of `records` is freed after its last use.
  records.receivers = {};
  result.flows = EvaluateFlows(evidence, flows, std::exchange(records.senders, {}));
  hosts.flow_count = result.flows.size();
  uint64_t row_digest = 0;
  uint64_t flow_digest = 0;
  const auto copy_flow_ids = [&] {
    for (const FlowResult& flow : result.flows) {
      result.flow_ids.append(flows.GetId(flow.index)).push_back('\0');
    }
    row_digest = ComputeRowDigest(result.flows, result.flow_ids);
  };
  const auto judge_run = [&] {
    CountWipedFlows(result.flows, evidence);
    result.Evaluate();
  };
  RunInParallel(flows.size(), {judge_run, copy_flow_ids,
                               [&] { flow_digest = ComputeFlowResultDigest(result.flows); }});
  hosts.row_digest = row_digest;
  hosts.flow_digest = flow_digest;
  return result;
}

}  // namespace suvi
