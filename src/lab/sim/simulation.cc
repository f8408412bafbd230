#include "lab/sim/simulation.h"

#include <algorithm>

#include "lab/check/evidence_collector.h"
#include "lab/sim/traffic_driver.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

constexpr double kNominalCoreCount = 32;
// WaitRecorder has noticed a silent link after this many probe periods.
constexpr int kLossSamplePeriods = 4;

EvidenceCollector CreateCollector(SimulatedFabric& fabric) {
  std::vector<std::optional<SharedState>> states;
  for (const SimulatedSwitch& process : fabric.switches()) {
    states.emplace_back(process.shared_state());
  }
  CollectorOptions options;
  options.start_time = fabric.now();
  options.can_duplicate_datagrams = fabric.model().duplication_probability > 0;
  return {fabric.topology(), std::move(states), options};
}

bool IsDrained(const SimulatedFabric& fabric) {
  return fabric.IsIdle() &&
         std::none_of(fabric.switches().begin(), fabric.switches().end(),
                      [](const SimulatedSwitch& process) {
                        return process.state() == ProcessState::kPaused &&
                               process.shared_state().counters().GetInCustody() > 0;
                      });
}

// Grows whenever a new packet reaches its host, or waits for an earlier one at its last ToR.
uint64_t CountArrivals(const SimulatedFabric& fabric) {
  uint64_t count = 0;
  for (const SimulatedSwitch& process : fabric.switches()) {
    const SwitchCounters& counters = process.shared_state().counters();
    count += counters.delivered.Get() + counters.resequenced.Get();
  }
  return count;
}

// Advances a fabric, and stops at each time at which a fault or a poll of the collector is due.
class RunClock {
 public:
  RunClock(SimulatedFabric& fabric, EvidenceCollector& collector, std::span<const Fault> faults)
      : fabric_(fabric),
        collector_(collector),
        faults_(faults),
        start_time_(fabric.now()),
        poll_time_(fabric.now()) {}

  [[nodiscard]] Duration GetElapsedTime() const { return fabric_.now() - start_time_; }
  [[nodiscard]] size_t pending_fault_count() const { return faults_.size(); }

  // The links of a stopped switch may not have sampled the copies that they lost yet.
  [[nodiscard]] bool HasRecentStop() const {
    return fabric_.now() - kLossSamplePeriods * fabric_.probe_period() < last_stop_time_;
  }

  void Advance() {
    const TimePoint now = fabric_.now();
    if (now >= poll_time_) poll_time_ = collector_.Poll(now);
    for (; GetNextFaultTime() <= now; faults_ = faults_.subspan(1)) {
      collector_.BeginFault(faults_.front(), now);
      fabric_.ApplyFault(faults_.front());
      collector_.EndFault(faults_.front(), now);
      const FaultAction action = faults_.front().action;
      if (action == FaultAction::kKill || action == FaultAction::kPause) last_stop_time_ = now;
    }
    fabric_.RunUntil(std::min({poll_time_, GetNextFaultTime(), now + fabric_.probe_period()}));
  }

 private:
  [[nodiscard]] TimePoint GetNextFaultTime() const {
    return faults_.empty() ? kNever : start_time_ + faults_.front().time;
  }

  SimulatedFabric& fabric_;
  EvidenceCollector& collector_;
  std::span<const Fault> faults_;  // Not yet applied.
  TimePoint start_time_;
  TimePoint poll_time_;
  TimePoint last_stop_time_ = TimePoint::min();
};

}  // namespace

Topology ResolveSimulatedTopology(Topology topology, const MachineModel& model) {
  if (model.is_ideal) topology.settings.batch_interval = Duration::zero();
  if (model.cpu) {
    topology.settings = ResolveIntervals(topology, static_cast<double>(model.cpu->core_count));
  }
  topology.settings = ResolveSettings(topology, kNominalCoreCount);
  return topology;
}

SimulationResult SimulateRun(SimulatedFabric& fabric, const FlowTable& flows,
                             std::span<const Fault> faults, uint64_t run_id,
                             const SimulationProgressCallback& report_progress) {
  fabric.WaitUntilConverged();
  EvidenceCollector collector = CreateCollector(fabric);
  TrafficDriver traffic(fabric, flows, run_id);
  RunClock clock(fabric, collector, faults);
  const auto advance = [&] {
    clock.Advance();
    if (!report_progress) return;
    const TrafficProgress progress = traffic.session().GetProgress();
    report_progress(clock.GetElapsedTime(), progress.completed_count + progress.incomplete_count);
  };

  while (!traffic.session().IsFinished()) advance();
  // On a very lossy path, the next arrival can take as long as the flows did.
  const Duration traffic_time = clock.GetElapsedTime();
  const auto get_drain_timeout = [&] {
    const bool has_packets = !fabric.IsIdle();
    return traffic.session().GetDrainTimeout(has_packets) + 100 * fabric.probe_period() +
           (has_packets ? traffic_time : Duration());
  };
  Duration progress_time = clock.GetElapsedTime();
  const auto get_progress = [&] {
    return std::pair(CountArrivals(fabric), clock.pending_fault_count());
  };
  while (!IsDrained(fabric) && clock.GetElapsedTime() < progress_time + get_drain_timeout()) {
    const auto progress = get_progress();
    advance();
    if (get_progress() != progress) progress_time = clock.GetElapsedTime();
  }
  // In the network model, a whole run can be shorter than one probe period.
  while (fabric.model().is_ideal && clock.HasRecentStop()) advance();

  HostRecords records = traffic.session().TakeRecords(fabric.now());
  const MachineModel& model = fabric.model();
  RunResult run = EvaluateRun(fabric.topology(), flows, records, collector.Finish(fabric.now()),
                              {.is_simulated = true,
                               .is_network_model = model.is_ideal,
                               .simulated_core_count = model.cpu ? model.cpu->core_count : 0,
                               .run_id = run_id,
                               .keeps_packets_after_downtime = true});
  return {std::move(run), std::move(records)};
}

}  // namespace suvi
