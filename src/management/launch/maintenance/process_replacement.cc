#include "management/launch/maintenance/process_replacement.h"

#include <fmt/core.h>

#include <csignal>

#include "base/errors.h"
#include "base/text_file.h"
#include "core/config/values.h"
#include "daemon/control/switch_config_json.h"
#include "daemon/daemon_interface.h"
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
// A longer gap between two polls is a stall, which may have stopped the switch too.
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(100);
// A link's handshake takes fewer settle times than this, each of which includes a round trip.
constexpr int kHandshakeSettleTimeCount = 4;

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
    const DirectoryLock lock = transaction.LockDirectory();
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
      maintenance_lock_(process_.BeginMaintenance()),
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

void ProcessReplacement::ConfigureDeadSwitch(const SwitchConfig& config) const {
  const DirectoryLock lock = transaction_.LockDirectory();
  if (process_.IsAlive()) throw OperationError(name_ + " was started by another command");
  const std::filesystem::path path = fabric_.directory() / GetConfigFileName(name_);
  const std::string previous = ReadTextFile(path);
  if (previous == FormatSwitchConfigJson(config)) return;
  std::filesystem::rename(WriteNextConfig(config), path);
  state_.Reconfigure(config);
}

void ProcessReplacement::RetainProgram() {
  FileDescriptor previous_program = process_.OpenProgram();
  if (previous_pid_ == 0 && !previous_program.is_open()) {
    previous_program = process_.OpenLastProgram();
    has_last_program_ = previous_program.is_open();
  }
  transaction_.previous_programs().Record(name_, std::move(previous_program));
}

void ProcessReplacement::StartProcess(SwitchProgram program, const SwitchConfig* config) {
  if (program == SwitchProgram::kInstalled) RetainProgram();
  if (!process_.IsAlive()) {
    if (config != nullptr) ConfigureDeadSwitch(*config);
    return StartDeadSwitch(transaction_, id_, program);
  }
  HandOverSwitch(
      transaction_, id_, program, config != nullptr ? WriteNextConfig(*config) : "",
      [&] { EndDrainOfLastPath(); },
      [&](const auto& has_started) { return WaitUntil(has_started); });
}

void ProcessReplacement::WaitForLinks() {
  const Topology& topology = fabric_.topology();
  // The packets for an isolated rack would expire long before the default --timeout.
  const Duration isolation_timeout =
      std::max(hang_timeout_,
               kHandshakeSettleTimeCount * GetSettleTime(fabric_, topology.switches[id_].links));
  const TimePoint start_time = GetMonotonicTime();
  std::vector<SwitchId> neighbors = previous_neighbors_;
  TimePoint isolation_time = start_time;
  TimePoint check_time = start_time;
  static_cast<void>(WaitUntil([&] {
    neighbors = ListLostNeighbors(fabric_, id_, neighbors);
    // Only a process that has a link can tell another machine's failure from its own.
    if (GetMonotonicTime() - check_time >= GetPathCheckInterval(topology.settings) &&
        !ListUpNeighbors(fabric_, id_).empty()) {
      EraseUnreachableSwitches(fabric_, id_, neighbors);
      check_time = GetMonotonicTime();
    }
    if (!IsIsolated()) isolation_time = GetMonotonicTime();
    return neighbors.empty() || GetMonotonicTime() - isolation_time > isolation_timeout;
  }));
  if (neighbors.empty()) return;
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
  if (process_.IsKeptDead() || (previous_pid_ == 0 ? !has_last_program_ : is_unchanged)) return "";
  if (IsPaused()) return "; it is paused, and continues with the installed program";
  try {
    StartPreviousProgram(config);
    WaitForLinks();
    WaitForEndOfFallback();
    if (Launcher(fabric_.directory()).HasPreviousProgram(name_)) {
      return fmt::format("; {} now runs its previous program again", name_);
    }
    return fmt::format(
        "; {} runs the installed program, because it or the launcher has died meanwhile", name_);
  } catch (const std::exception& error) {
    return fmt::format("; the return to its previous program did not finish ({})", error.what());
  }
}

void ProcessReplacement::StartPreviousProgram(const SwitchConfig* config) {
  const pid_t failed_pid = process_.GetPid();
  try {
    // Only a process that runs batches can hand the switch back.
    WatchProcess(Duration::zero());
    StartProcess(SwitchProgram::kPrevious, config);
  } catch (const OperationError&) {
    if (process_.GetPid() == failed_pid && IsIsolated()) {
      return StartDeadSwitch(transaction_, id_, SwitchProgram::kPrevious);
    }
    if (process_.IsAlive() || process_.IsKeptDead()) throw;
    StartProcess(SwitchProgram::kPrevious, config);
  }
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
        fabric_.RequireAlive(id_);
        KillIfHung();
        EndDrainOfLastPath();
        return condition();
      },
      extra_time);
}

void ProcessReplacement::KillIfHung() {
  const TimePoint now = GetMonotonicTime();
  time_without_batch_ += std::min(now - std::exchange(poll_time_, now), kMaxPollInterval);
  const TimePoint batch_time = state_.service().last_time.Get();
  if (std::exchange(batch_time_, batch_time) != batch_time || IsPaused()) time_without_batch_ = {};
  if (time_without_batch_ < hang_timeout_) return;
  time_without_batch_ = {};
  WaitForExit(process_.SendSignal(SIGKILL));
  throw OperationError(fmt::format("the new process of {} ran no batch for {}, and was killed",
                                   name_, FormatDuration(hang_timeout_)));
}

}  // namespace suvi
