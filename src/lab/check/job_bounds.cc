#include "lab/check/job_bounds.h"

#include <algorithm>
#include <map>
#include <utility>

#include "lab/check/fabric_state.h"
#include "lab/check/ideal_time.h"
#include "lab/workload/load_meter.h"

namespace suvi {
namespace {

// The capacity over time of the cuts around each host, rack and pod, numbered in that order. A pod
// is a placement group. Both directions of a cut have the same capacity.
class CutTable {
 public:
  CutTable(const Topology& topology, std::span<const FaultRecord> faults)
      : topology_(topology), host_racks_(ListHostRacks(topology)) {
    const size_t first_pod = host_racks_.size() + topology.addresses.rack_count();
    for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
      pod_cuts_.try_emplace(topology.switches[rack].placement_group, first_pod + pod_cuts_.size());
      rack_pod_cuts_.push_back(pod_cuts_[topology.switches[rack].placement_group]);
    }
    for (HostIndex host = 0; host < host_racks_.size(); ++host) {
      host_rates_.push_back(GetHostLinkRate(topology, host));
    }
    steps_.resize(first_pod + pod_cuts_.size());
    FabricState state(topology);
    Duration time{};
    AddSteps(state, time);
    for (const FaultRecord& record : faults) {
      state.Apply(record.fault);
      time = std::max(time, IsRepair(record.fault) ? record.begin : record.end);
      AddSteps(state, time);
    }
  }

  [[nodiscard]] size_t size() const { return steps_.size(); }

  // Calls `visit` with each cut that `flow` crosses, doubled, plus one where it enters.
  template <typename Visitor>
  void VisitCrossings(const Flow& flow, Visitor visit) const {
    const auto cross = [&](size_t from, size_t to) {
      visit(2 * from);
      visit(2 * to + 1);
    };
    const RackId source = host_racks_[flow.source];
    const RackId destination = host_racks_[flow.destination];
    cross(flow.source, flow.destination);
    if (source != destination) cross(host_racks_.size() + source, host_racks_.size() + destination);
    if (rack_pod_cuts_[source] != rack_pod_cuts_[destination]) {
      cross(rack_pod_cuts_[source], rack_pod_cuts_[destination]);
    }
  }

  // Returns how long `bytes` take to cross `cut` from `start` on; Duration::max() for ever.
  [[nodiscard]] Duration GetTransferTime(size_t cut, double bytes, Duration start) const {
    const std::vector<Step>& steps = steps_[cut];
    for (size_t index = 0; index < steps.size(); ++index) {
      const Rate rate = Rate::FromBitsPerSecond(steps[index].rate_bps);
      const Duration begin = std::max(steps[index].time, start);
      const Duration end = index + 1 < steps.size() ? steps[index + 1].time : Duration::max();
      if (end <= begin) continue;
      const double capacity = rate.GetBytesIn(end - begin);
      if (capacity >= bytes) return begin - start + rate.GetTransferTime(bytes);
      bytes -= capacity;
    }
    return Duration::max();
  }

 private:
  struct Step {
    Duration time;
    double rate_bps;
  };

  void AddSteps(const FabricState& state, Duration time) {
    std::vector<double> rates(steps_.size());
    for (HostIndex host = 0; host < host_racks_.size(); ++host) {
      if (state.IsRunning(host_racks_[host])) rates[host] = host_rates_[host].bits_per_second();
    }
    for (size_t id = 0; id < topology_.switches.size(); ++id) {
      const uint32_t group = topology_.switches[id].placement_group;
      const auto pod = pod_cuts_.find(group);
      if (pod == pod_cuts_.end()) continue;
      double inner_bps = 0;
      double outer_bps = 0;
      for (size_t port = 0; port < topology_.switches[id].links.size(); ++port) {
        const WireIndex wire = GetWire(topology_, id, port);
        if (!state.IsAlive(wire)) continue;
        const bool is_inner =
            topology_.switches[GetReceiver(topology_, wire)].placement_group == group;
        (is_inner ? inner_bps : outer_bps) += state.GetLink(wire).rate_bps;
      }
      if (id < rack_pod_cuts_.size()) {
        rates[host_racks_.size() + id] = inner_bps + outer_bps;
        rates[pod->second] += outer_bps;
      } else {
        // The pod's cut may pass on either side of a switch without hosts.
        rates[pod->second] += std::min(inner_bps, outer_bps);
      }
    }
    for (size_t cut = 0; cut < steps_.size(); ++cut) {
      if (steps_[cut].empty() || steps_[cut].back().rate_bps != rates[cut]) {
        steps_[cut].push_back({time, rates[cut]});
      }
    }
  }

  const Topology& topology_;
  // Indexed by HostIndex.
  std::vector<RackId> host_racks_;
  std::vector<Rate> host_rates_;
  // By placement group, and by RackId.
  std::map<uint32_t, size_t> pod_cuts_;
  std::vector<size_t> rack_pod_cuts_;
  std::vector<std::vector<Step>> steps_;
};

// Raises each job's bound to its longest chain of flows.
void AddChainBounds(const IdealTimeModel& model, const FlowTable& flows,
                    std::span<JobResult> jobs) {
  // Each flow's earliest finish, from its job's start. Only dependents read it.
  std::vector<Duration> finishes(flows.has_dependencies() ? flows.size() : 0, kNoTime);
  std::vector<FlowIndex> stack;
  for (FlowIndex root = 0; root < flows.size(); ++root) {
    if (flows[root].job == kNoJob || jobs[flows[root].job].start == kNoTime) continue;
    JobResult& job = jobs[flows[root].job];
    for (stack = {root}; !stack.empty();) {
      const FlowIndex index = stack.back();
      const Flow& flow = flows[index];
      const size_t depth = stack.size();
      Duration start{};
      if (flows.GetDependencies(index).empty()) start = std::max(start, flow.start - job.start);
      for (const Dependency& dependency : flows.GetDependencies(index)) {
        if (dependency.is_job || flows[dependency.index].job != flow.job) continue;
        if (finishes[dependency.index] == kNoTime) stack.push_back(dependency.index);
        start = std::max(start, finishes[dependency.index] + flow.start);
      }
      if (stack.size() > depth) continue;
      const Duration finish = start + model.GetSendTime(flow);
      if (!finishes.empty()) finishes[index] = finish;
      job.lower_bound = std::max(job.lower_bound, finish);
      stack.pop_back();
    }
  }
}

}  // namespace

void ComputeJobBounds(const Evidence& evidence, const FlowTable& flows, std::span<JobResult> jobs) {
  if (jobs.empty()) return;
  const IdealTimeModel model(evidence);
  AddChainBounds(model, flows, jobs);

  std::vector<std::vector<FlowIndex>> members(jobs.size());
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    if (flows[index].job != kNoJob) members[flows[index].job].push_back(index);
  }
  const CutTable cuts(evidence.topology, evidence.fabric.faults);
  std::vector<uint64_t> crossing_bytes(2 * cuts.size());
  std::vector<size_t> crossings;
  for (size_t job_index = 0; job_index < jobs.size(); ++job_index) {
    JobResult& job = jobs[job_index];
    if (job.start == kNoTime) continue;
    if (!model.IsTopologyValid(job.finish)) {
      job.lower_bound = kNoTime;
      continue;
    }
    crossings.clear();
    for (const FlowIndex index : members[job_index]) {
      const uint64_t bytes = flows[index].GetFrameBytes();
      cuts.VisitCrossings(flows[index], [&](size_t crossing) {
        if (crossing_bytes[crossing] == 0) crossings.push_back(crossing);
        crossing_bytes[crossing] += bytes;
      });
    }
    for (const size_t crossing : crossings) {
      const auto bytes = static_cast<double>(std::exchange(crossing_bytes[crossing], 0));
      job.lower_bound =
          std::max(job.lower_bound, cuts.GetTransferTime(crossing / 2, bytes, job.start));
    }
    if (job.lower_bound == Duration::max()) job.lower_bound = kNoTime;
  }
}

}  // namespace suvi
