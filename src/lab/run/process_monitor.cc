#include "lab/run/process_monitor.h"

#include "base/errors.h"
#include "base/system_time.h"
#include "management/launch/supervisor.h"

namespace suvi {
namespace {

std::optional<FaultAction> FindProcessAction(std::string_view name) {
  if (name == Supervisor::kDiedAction) return FaultAction::kKill;
  for (const FaultAction action : {FaultAction::kKill, FaultAction::kRestart, FaultAction::kWipe,
                                   FaultAction::kPause, FaultAction::kResume}) {
    if (name == GetName(action)) return action;
  }
  return std::nullopt;
}

FaultAction GetActionInto(SwitchState state) {
  if (state == SwitchState::kDead) return FaultAction::kKill;
  return state == SwitchState::kPaused ? FaultAction::kPause : FaultAction::kResume;
}

}  // namespace

ProcessMonitor::ProcessMonitor(const Fabric& fabric, EvidenceCollector& collector,
                               const CollectorOptions& options, TimePoint read_time)
    : fabric_(fabric), collector_(collector), start_time_(options.start_time) {
  for (const Fault& fault : options.initial_faults) {
    if (fault.action == FaultAction::kPause) {
      observations_[fault.target] = {SwitchState::kPaused, read_time,
                                     fabric.GetProcess(fault.target).GetPid()};
    }
  }
}

void ProcessMonitor::Poll() {
  if (!std::filesystem::exists(fabric_.directory())) {
    throw OperationError("the fabric was stopped during the run");
  }
  const Duration period = fabric_.topology().settings.probe_period.value();
  for (const SwitchId id : fabric_.local_switches()) {
    const std::scoped_lock lock(mutex_);
    const Duration silence =
        GetMonotonicTime() - fabric_.GetSharedState(id).service().GetGapBegin(period);
    if (observations_[id].state != SwitchState::kRunning || silence > 2 * period) ReadState(id);
  }
}

void ProcessMonitor::PollSwitch(SwitchId id) {
  const std::scoped_lock lock(mutex_);
  if (fabric_.IsLocal(id)) ReadState(id);
}

void ProcessMonitor::ReadState(SwitchId id) {
  const TimePoint begin = GetMonotonicTime();
  const TimePoint batch_time = fabric_.GetSharedState(id).service().last_time.Get();
  const auto [state, pid] = fabric_.GetProcessStatus(id);
  const TimePoint end = GetMonotonicTime();
  const Observation previous = observations_[id];
  // SIGKILL also makes a paused process runnable, so only a batch shows that it has resumed.
  if (previous.state == SwitchState::kPaused && state == SwitchState::kRunning &&
      batch_time <= previous.time) {
    return;
  }
  observations_[id] = {state, begin, pid != 0 ? pid : previous.pid};
  // A new process has not resumed, and announces its own start.
  if (state == SwitchState::kRunning && pid != previous.pid) return;
  if (previous.state == SwitchState::kPaused && state == SwitchState::kPaused &&
      batch_time > previous.time) {
    // It ran between the two reads, and has stopped again.
    collector_.RecordResume(id, previous.time, batch_time);
    const Duration time = batch_time - start_time_;
    observed_faults_.push_back({{time, FaultAction::kResume, id}, time, time});
    observed_faults_.push_back(
        {{end - start_time_, FaultAction::kPause, id}, time + Duration(1), end - start_time_});
  }
  if (previous.state == state) return;
  observed_faults_.push_back(
      {{end - start_time_, GetActionInto(state), id}, begin - start_time_, end - start_time_});
  if (state == SwitchState::kRunning) collector_.RecordResume(id, previous.time, end);
}

std::vector<FaultRecord> ProcessMonitor::ListFaults() const {
  const std::scoped_lock lock(mutex_);
  std::vector<FaultRecord> faults = observed_faults_;
  for (const LoggedAction& entry : fabric_.ReadActionLog()) {
    const std::optional<FaultAction> action = FindProcessAction(entry.action);
    if (!action || entry.time < creation_time_) continue;
    const Duration time = entry.time - start_time_;
    faults.push_back({{time, *action, entry.target}, time, time});
  }
  std::ranges::stable_sort(faults, {}, &FaultRecord::begin);
  return faults;
}

}  // namespace suvi
