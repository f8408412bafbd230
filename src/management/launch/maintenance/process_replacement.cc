#include "management/launch/maintenance/process_replacement.h"

#include <fmt/core.h>

#include <csignal>

#include "base/errors.h"
#include "base/text_file.h"
#include "core/config/values.h"
#include "daemon/control/switch_config_json.h"
#include "daemon/daemon_interface.h"
#include "daemon/holder/holder_protocol.h"
#include "management/launch/apply/port_changes.h"
#include "management/launch/maintenance/handover.h"
#include "management/launch/maintenance/last_path.h"
#include "management/launch/maintenance/maintenance.h"
#include "management/launch/supervisor.h"

namespace suvi {
namespace {

// Longer than a stall of the machine.
constexpr Duration kMinHangTimeout = std::chrono::seconds(1);
// Ten times the usual cost of recovering a packet from the custody file.
constexpr Duration kMaxRecoveryTimePerPacket = std::chrono::microseconds(5);
// A link's handshake takes fewer settle times than this, each of which includes a round trip.
constexpr int kHandshakeSettleTimeCount = 4;
// A supervisor starts a faulty program again at once, and then after growing backoffs.
constexpr int kMaxRollbackAttemptCount = 5;

// Leaves half of hold_timeout for the start of the previous program.
Duration GetHangTimeout(const Transaction& transaction, SwitchId id) {
  const Settings& settings = transaction.fabric().topology().settings;
  const Duration period = std::max(settings.probe_period, settings.max_probe_period).value();
  const auto packet_count =
      static_cast<int64_t>(transaction.fabric().ReadCounters(id).GetInCustody());
  return std::max({kMinHangTimeout, kDeadIntervalPeriods * period,
                   std::min(transaction.timeout(), settings.hold_timeout / 2)}) +
         packet_count * kMaxRecoveryTimePerPacket;
}

bool IsLinkUp(const Fabric& fabric, SwitchId id, SwitchId neighbor) {
  const std::optional<PortIndex> port = fabric.FindPort(id, neighbor);
  return port && fabric.GetSharedState(id).counters().links[*port].is_up.Get() != 0;
}

// Whether the end at `id` of the link to `neighbor` is local and cannot have a session.
bool HasLinkEndFailed(const Fabric& fabric, SwitchId id, SwitchId neighbor) {
  if (!fabric.IsLocal(id)) return false;
  const std::optional<PortIndex> port = fabric.FindPort(id, neighbor);
  return !port || IsLinkCut(fabric.GetSharedState(id).GetWireControl(*port)) ||
         fabric.GetProcessStatus(id).state != SwitchState::kRunning;
}

}  // namespace

std::vector<SwitchId> ListUpNeighbors(const Fabric& fabric, SwitchId id) {
  std::vector<SwitchId> neighbors;
  for (size_t index = 0; index < fabric.topology().switches[id].links.size(); ++index) {
    const SwitchId neighbor = GetNeighbor(fabric.topology(), id, index);
    if (IsLinkUp(fabric, id, neighbor)) neighbors.push_back(neighbor);
  }
  return neighbors;
}

std::vector<SwitchId> ListLostNeighbors(const Fabric& fabric, SwitchId id,
                                        std::vector<SwitchId> neighbors) {
  std::erase_if(neighbors, [&](SwitchId peer) {
    return IsLinkUp(fabric, id, peer) || HasLinkEndFailed(fabric, id, peer) ||
           HasLinkEndFailed(fabric, peer, id);
  });
  return neighbors;
}

std::set<SwitchId> ListLoggedDeaths(const Fabric& fabric, const ReplacementTimes& times) {
  std::set<SwitchId> ids;
  for (const LoggedAction& entry : fabric.ReadActionLog()) {
    if (entry.action == Supervisor::kDiedAction && times.contains(entry.target) &&
        entry.time >= times.at(entry.target)) {
      ids.insert(entry.target);
    }
  }
  return ids;
}

void RequireRunningProcesses(Transaction& transaction, const ReplacementTimes& times) {
  const Fabric& fabric = transaction.fabric();
  for (const auto& [id, time] : times) {
    const SwitchProcess process = fabric.GetProcess(id);
    if (process.IsAlive()) continue;
    // `suvi fault restart` holds the lock while the switch is dead.
    const auto lock = transaction.LockStart(fabric.topology().switches[id].name);
    if (!process.IsKeptDead()) fabric.RequireAlive(id);
  }
  if (const std::set<SwitchId> ids = ListLoggedDeaths(fabric, times); !ids.empty()) {
    throw OperationError(fabric.topology().switches[*ids.begin()].name + " died after its restart");
  }
}

ProcessReplacement::ProcessReplacement(Transaction& transaction, SwitchId id)
    : transaction_(transaction),
      fabric_(transaction.fabric()),
      id_(id),
      name_(fabric_.topology().switches[id].name),
      process_(fabric_.GetProcess(id)),
      state_(fabric_.GetSharedState(id)),
      previous_pid_(process_.GetPid()),
      previous_neighbors_(ListUpNeighbors(fabric_, id)),
      hang_timeout_(GetHangTimeout(transaction, id)) {
  // A remote neighbor may have failed since the switch died.
  std::erase_if(previous_neighbors_, [&](SwitchId neighbor) {
    return previous_pid_ == 0 && !fabric_.IsLocal(neighbor);
  });
}

std::filesystem::path ProcessReplacement::WriteNextConfig(const SwitchConfig& config) const {
  std::filesystem::path path = fabric_.directory() / (name_ + ".next");
  WriteTextFile(path, FormatSwitchConfigJson(config));
  return path;
}

bool ProcessReplacement::ConfigureDeadSwitch(const SwitchConfig& config) const {
  const std::filesystem::path path = fabric_.directory() / GetConfigFileName(name_);
  if (ReadTextFile(path) == FormatSwitchConfigJson(config)) return !process_.IsAlive();
  const std::filesystem::path next_path = WriteNextConfig(config);
  const auto lock = transaction_.LockStart(name_);
  if (process_.IsAlive()) return false;
  std::filesystem::rename(next_path, path);
  state_.Reconfigure(config);
  return true;
}

void ProcessReplacement::StartProcess(SwitchProgram program, const SwitchConfig* config) {
  if (program == SwitchProgram::kInstalled) RetainProgram();
  has_started_installed_program_ = program == SwitchProgram::kInstalled;
  if (!process_.IsAlive() && (config == nullptr || ConfigureDeadSwitch(*config))) {
    if (const std::optional<TimePoint> time = StartDeadSwitch(transaction_, id_, program)) {
      start_time_ = *time;
      return;
    }
  }
  start_time_ = GetMonotonicTime();
  // A process that a supervisor has just started cannot hand over yet.
  if (process_.GetPid() != previous_pid_) WatchProcess(Duration::zero());
  HandOverSwitch(
      transaction_, id_, program, config != nullptr ? WriteNextConfig(*config) : "",
      [&] { EndDrainOfLastPath(); },
      [&](const auto& has_started) { return WaitUntil(has_started); });
}

// The packets for an isolated rack would expire long before the default --timeout.
Duration ProcessReplacement::GetLinkTimeout() const {
  return std::max(
      hang_timeout_,
      kHandshakeSettleTimeCount * GetSettleTime(fabric_, fabric_.topology().switches[id_].links));
}

void ProcessReplacement::WaitForLinks() {
  const std::vector<SwitchId> neighbors = WaitForReachableNeighbors(previous_neighbors_);
  if (neighbors.empty() || !has_started_installed_program_ || RunsPreviousProgram()) return;
  // Only the previous program can tell whether these have failed, or the new program has.
  if (!WaitForAnyLink(neighbors)) {
    StartProcess(SwitchProgram::kPrevious);
    if (WaitForAnyLink(neighbors)) {
      previous_pid_ = process_.GetPid();
      throw OperationError(fmt::format(
          "{0} is not ready: its new process had no link to {1}; {0} now runs its previous "
          "program again",
          name_, fabric_.topology().switches[neighbors.front()].name));
    }
    for (const SwitchId neighbor : neighbors) ForgetNeighbor(neighbor);
    StartProcess(SwitchProgram::kInstalled);
  }
  WaitForLinks();
}

bool ProcessReplacement::WaitForAnyLink(const std::vector<SwitchId>& neighbors) {
  const auto has_link = [&] {
    return ListLostNeighbors(fabric_, id_, neighbors).size() < neighbors.size();
  };
  const Duration timeout = GetLinkTimeout();
  ProcessClock clock;
  Duration wait_time{};
  static_cast<void>(WaitUntil([&] {
    wait_time += clock.Advance(process_.GetPid());
    return has_link() || wait_time > timeout;
  }));
  return has_link();
}

std::vector<SwitchId> ProcessReplacement::WaitForReachableNeighbors(
    std::vector<SwitchId> neighbors) {
  const Topology& topology = fabric_.topology();
  const Duration isolation_timeout = GetLinkTimeout();
  const TimePoint start_time = GetMonotonicTime();
  TimePoint check_time = start_time;
  ProcessClock clock;
  Duration isolation_time{};
  std::vector<SwitchId> unreachable_neighbors;
  static_cast<void>(WaitUntil([&] {
    neighbors = ListLostNeighbors(fabric_, id_, neighbors);
    // Only a process that has a link can tell another machine's failure from its own.
    if (GetMonotonicTime() - check_time >= GetPathCheckInterval(topology.settings) &&
        !ListUpNeighbors(fabric_, id_).empty()) {
      const std::vector<SwitchId> lost_neighbors = neighbors;
      EraseUnreachableSwitches(fabric_, id_, neighbors);
      std::ranges::copy_if(lost_neighbors, std::back_inserter(unreachable_neighbors),
                           [&](SwitchId id) { return std::ranges::count(neighbors, id) == 0; });
      check_time = GetMonotonicTime();
    }
    if (neighbors.empty()) return true;
    // A handshake also needs the CPU time of a neighbor.
    const pid_t neighbor_pid =
        fabric_.IsLocal(neighbors.front()) ? fabric_.GetProcess(neighbors.front()).GetPid() : 0;
    isolation_time += clock.Advance(process_.GetPid(), {&neighbor_pid, 1});
    if (!IsIsolated()) isolation_time = {};
    if (isolation_time <= isolation_timeout) return false;
    isolated_pid_ = process_.GetPid();
    return true;
  }));
  if (neighbors.empty()) return unreachable_neighbors;
  throw OperationError(fmt::format(
      "{} is not ready: its new process has no link to {} after {:.1f} s", name_,
      topology.switches[neighbors.front()].name, ToSeconds(GetMonotonicTime() - start_time)));
}

void ProcessReplacement::EndDrainOfLastPath() {
  const Topology& topology = fabric_.topology();
  const bool is_leased = state_.is_drained().Get() && !state_.is_drained().Get(kNever);
  // A ToR's hosts are not drained, and the check would delay the detection of its hang.
  if (!is_leased || id_ < topology.addresses.rack_count() ||
      GetMonotonicTime() - path_check_time_ < GetPathCheckInterval(topology.settings)) {
    return;
  }
  try {
    if (FindDependentRacks(transaction_, fabric_, {.transit_switch = id_, .is_permanent = false})) {
      transaction_.EndDrains();
      fabric_.LogActionOrWarn({.time = GetMonotonicTime(), .action = "undrain", .target = id_});
    }
  } catch (const OperationError&) {
    // The only local switch may be starting. The caller's next poll repeats a stop request.
  }
  path_check_time_ = GetMonotonicTime();
}

void ProcessReplacement::WaitForEndOfFallback() {
  if (WaitUntil([&] { return state_.counters().is_in_restart_fallback.Get() == 0; })) return;
  throw OperationError(fmt::format("{} is not ready {} after its restart", name_,
                                   FormatDuration(transaction_.timeout())));
}

void ProcessReplacement::WatchProcess(Duration duration, TimePoint start_time) {
  duration = std::min(duration, transaction_.timeout());
  const TimePoint end_time = start_time + duration;
  const auto has_run_batch = [&] {
    return (state_.service().last_time.Get() >= end_time && !process_.HasSuccessor()) ||
           (GetMonotonicTime() >= end_time && IsPaused());
  };
  if (!WaitUntil(has_run_batch, duration)) throw OperationError(name_ + " runs no batch");
}

std::string ProcessReplacement::RestorePreviousProgram(const SwitchConfig* config) {
  transaction_.BeginRollback();
  const bool is_unchanged = !process_.HasSuccessor() && process_.GetPid() == previous_pid_;
  if (process_.IsKeptDead() || (previous_pid_ != 0 && is_unchanged)) return "";
  if (transaction_.GetPreviousProgram(id_).id == ProgramId()) return "";
  if (IsPaused()) return "; it is paused, and continues with the installed program";
  try {
    StartPreviousProgram(config);
    WaitForLinks();
    WaitForEndOfFallback();
    if (RunsPreviousProgram()) {
      return fmt::format("; {} now runs its previous program again", name_);
    }
    return fmt::format("; {} runs the installed program, because no process has its previous one",
                       name_);
  } catch (const std::exception& error) {
    return fmt::format("; the return to its previous program did not finish ({})", error.what());
  }
}

void ProcessReplacement::StartPreviousProgram(const SwitchConfig* config) {
  for (int attempt = 1;; ++attempt) {
    const pid_t failed_pid = process_.GetPid();
    try {
      return StartProcess(SwitchProgram::kPrevious, config);
    } catch (const OperationError&) {
      const bool has_same_process = failed_pid != 0 && process_.GetPid() == failed_pid;
      if (has_same_process && failed_pid == isolated_pid_ && IsIsolated()) {
        start_time_ = StartDeadSwitch(transaction_, id_, SwitchProgram::kPrevious, failed_pid)
                          .value_or(start_time_);
        return;
      }
      if (has_same_process || process_.IsKeptDead() || attempt == kMaxRollbackAttemptCount) throw;
    }
  }
}

bool ProcessReplacement::RunsPreviousProgram() const {
  return process_.ReadOwnerProgramId() == transaction_.GetPreviousProgram(id_).id;
}

bool ProcessReplacement::IsPaused() const {
  return process_.GetStatus().state == SwitchState::kPaused;
}

bool ProcessReplacement::IsIsolated() const {
  return ListUpNeighbors(fabric_, id_).empty() &&
         !ListLostNeighbors(fabric_, id_, previous_neighbors_).empty();
}

bool ProcessReplacement::WaitUntil(const std::function<bool()>& condition, Duration extra_time) {
  // However short --timeout is, the wait lasts until a hang would have shown.
  extra_time +=
      std::max(hang_timeout_ + kMinHangTimeout - transaction_.timeout(), Duration::zero());
  return transaction_.WaitUntil(
      [&] {
        RequireNoDeath();
        KillIfHung();
        EndDrainOfLastPath();
        return condition();
      },
      extra_time);
}

void ProcessReplacement::RequireNoDeath() {
  fabric_.RequireAlive(id_);
  // A supervisor logs a death before it starts the next process.
  const pid_t pid = process_.GetPid();
  if (std::exchange(checked_pid_, pid) == pid) return;
  if (ListLoggedDeaths(fabric_, {{id_, start_time_}}).empty()) return;
  const std::string cause = process_.ReadLastLogLine();
  throw OperationError(fmt::format("{} died after its restart{}{}", name_,
                                   cause.empty() ? "" : "; its log ends with: ", cause));
}

void ProcessReplacement::KillIfHung() {
  // A start waits for the exit of the previous process, and for the holders.
  std::vector<pid_t> awaited_pids = {previous_pid_};
  // Those have a thread for each ToR, so they are examined only once the process is late.
  for (size_t index = 0; index < kHolderCount && time_without_batch_ >= hang_timeout_ / 2;
       ++index) {
    awaited_pids.push_back(SwitchProcess(fabric_.directory(), GetHolderName(index)).GetPid());
  }
  time_without_batch_ += hang_clock_.Advance(process_.GetPid(), awaited_pids);
  const TimePoint batch_time = state_.service().last_time.Get();
  if (std::exchange(batch_time_, batch_time) != batch_time || IsPaused()) time_without_batch_ = {};
  if (time_without_batch_ < hang_timeout_) return;
  time_without_batch_ = {};
  WaitForExit(process_.SendSignal(SIGKILL));
  throw OperationError(fmt::format("the new process of {} ran no batch for {}, and was killed",
                                   name_, FormatDuration(hang_timeout_)));
}

}  // namespace suvi
