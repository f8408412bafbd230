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

void ProcessMonitor::Poll() {
  if (!std::filesystem::exists(fabric_.directory())) {
    throw OperationError("the fabric was stopped during the run");
  }
  const Duration period = fabric_.topology().settings.probe_period.value();
  for (const SwitchId id : fabric_.local_switches()) {
    SwitchState& known_state = states_.try_emplace(id, SwitchState::kRunning).first->second;
    const TimePoint now = GetMonotonicTime();
    const Duration silence = now - fabric_.GetSharedState(id).service().GetGapBegin(period);
    if (known_state == SwitchState::kRunning && silence <= 2 * period) continue;
    const SwitchState state = fabric_.GetProcessStatus(id).state;
    if (std::exchange(known_state, state) == state) continue;
    const Duration end = GetMonotonicTime() - start_time_;
    observed_faults_.push_back({{end, GetActionInto(state), id}, now - start_time_, end});
  }
}

std::vector<FaultRecord> ProcessMonitor::ListFaults() const {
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
