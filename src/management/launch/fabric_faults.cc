// The methods of Fabric that inject faults and log them.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/system_time.h"
#include "daemon/daemon_interface.h"
#include "management/launch/fabric.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/machine.h"
#include "management/launch/wait_until.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

constexpr const char* kActionLogFileName = "actions.jsonl";
// Far above the scheduling delays of an overloaded machine.
constexpr std::chrono::seconds kProcessTimeout{30};

}  // namespace

std::optional<TimePoint> Fabric::ApplyFault(const Fault& fault) const {
  if (fault.is_link_fault()) {
    if (!IsLocal(fault.target) && !IsLocal(fault.peer)) return std::nullopt;
    if (IsLocal(fault.target)) ApplyLinkEndFault(fault, true);
    if (IsLocal(fault.peer)) ApplyLinkEndFault(fault, false);
    return LogFault(fault);
  }
  if (!IsLocal(fault.target)) return std::nullopt;
  switch (fault.action) {
    case FaultAction::kKill:
    case FaultAction::kPause:
      return StopSwitch(fault);
    case FaultAction::kResume:
      GetProcess(fault.target).SendSignal(SIGCONT);
      return LogFault(fault);
    default:
      return RestartSwitch(
          fault, SwitchProgram::kInstalled, DirectoryLock(directory_),
          [](const auto& has_started) { return WaitUntil(kProcessTimeout, has_started); });
  }
}

void Fabric::ApplyLinkEndFault(const Fault& fault, bool is_target_end) const {
  const SwitchId id = is_target_end ? fault.target : fault.peer;
  std::optional<PortIndex> port;
  GetSharedState(id).AccessPorts([&] {
    port = FindPort(id, is_target_end ? fault.peer : fault.target);
    if (port) ApplyLinkFault(fault, is_target_end, GetSharedState(id).GetWireControl(*port));
  });
  if (!port) {
    throw OperationError(fmt::format("{} does not have that link while `suvi apply` is unfinished",
                                     topology_.switches[id].name));
  }
}

void Fabric::StopSwitches(std::span<const Fault> faults,
                          const std::function<void(const Fault&)>& on_signaled) const {
  std::vector<std::pair<Fault, FileDescriptor>> signaled;
  for (const Fault& fault : faults) {
    if (IsLocal(fault.target)) {
      signaled.emplace_back(fault, SendStopSignal(fault));
      LogFault(fault);
    }
    on_signaled(fault);
  }
  for (const auto& [fault, pidfd] : signaled) WaitForStop(fault, pidfd);
}

TimePoint Fabric::StopSwitch(const Fault& fault) const {
  const FileDescriptor pidfd = SendStopSignal(fault);
  const TimePoint time = LogFault(fault);
  WaitForStop(fault, pidfd);
  return time;
}

FileDescriptor Fabric::SendStopSignal(const Fault& fault) const {
  if (fault.action == FaultAction::kKill) GetProcess(fault.target).SetKeptDead(true);
  const bool is_pause = fault.action == FaultAction::kPause;
  return GetProcess(fault.target).SendSignal(is_pause ? SIGSTOP : SIGKILL);
}

void Fabric::WaitForStop(const Fault& fault, const FileDescriptor& pidfd) const {
  if (fault.action != FaultAction::kPause) return WaitForExit(pidfd);
  const SwitchProcess process = GetProcess(fault.target);
  const auto has_stopped = [&] { return process.GetStatus().state != SwitchState::kRunning; };
  if (!WaitUntil(kProcessTimeout, has_stopped)) {
    throw OperationError(topology_.switches[fault.target].name + " did not stop");
  }
}

TimePoint Fabric::RestartSwitch(const Fault& fault, SwitchProgram program,
                                const DirectoryLock& lock, const WaitFunction& wait_until,
                                const std::filesystem::path& previous_program) const {
  lock.RequireDirectory();
  const SwitchId id = fault.target;
  const Launcher launcher(directory_);
  launcher.RequireReady(CountRequiredDescriptors(topology_, {&id, 1}));
  // The log comes first, so that a full file system ends no process. It must keep none dead either.
  const TimePoint time = GetMonotonicTime();
  const LoggedAction action = {
      .time = time, .action = std::string(GetName(fault.action)), .target = id};
  GetProcess(id).IsAlive() ? LogAction(action) : LogActionOrWarn(action);
  WaitForExit(GetProcess(id).SendSignal(SIGKILL));
  if (fault.action == FaultAction::kWipe) {
    RemoveCustodyFile(directory_, topology_.switches[id].name);
    GetSharedState(id).counters().ResetLinkSilences();
  }
  const Counter& start_count = GetSharedState(id).counters().start_count;
  const uint64_t previous_start_count = start_count.Get();
  GetProcess(id).SetKeptDead(false);
  ClearGauges(GetSharedState(id).counters());
  launcher.SpawnSwitch(topology_.switches[id].name, MakeSpawnOptions(id), program,
                       previous_program);
  // `suvi fault kill` takes no lock, so it may have found no process just before this start.
  if (GetProcess(id).IsKeptDead()) WaitForExit(GetProcess(id).SendSignal(SIGKILL));
  lock.Release();
  const bool has_started = wait_until([&] {
    if (start_count.Get() != previous_start_count) return true;
    // Another restart holds the lock while the switch is dead.
    if (GetProcess(id).IsAlive() || !lock.TryAcquire()) return false;
    const absl::Cleanup release_lock = [&] { lock.Release(); };
    // A later kill has superseded this restart.
    if (GetProcess(id).IsKeptDead()) return true;
    RequireAlive(id);
    return false;
  });
  if (!has_started) throw OperationError(topology_.switches[id].name + " did not start");
  return time;
}

TimePoint Fabric::LogFault(const Fault& fault) const {
  const TimePoint time = GetMonotonicTime();
  // The fault has taken effect, and the exit status must say so.
  LogActionOrWarn({.time = time,
                   .action = std::string(GetName(fault.action)),
                   .target = fault.target,
                   .peer = fault.is_link_fault() ? std::optional(fault.peer) : std::nullopt,
                   .value = fault.value});
  return time;
}

void Fabric::LogAction(const LoggedAction& action) const {
  nlohmann::json entry = {{"time_ns", action.time.time_since_epoch().count()},
                          {"action", action.action},
                          {"target", topology_.switches[action.target].name},
                          {"value", action.value}};
  if (action.peer) entry["peer"] = topology_.switches[*action.peer].name;
  const std::string line = entry.dump() + '\n';
  const auto path = directory_ / kActionLogFileName;
  // One write with O_APPEND, so that concurrent writers do not interleave.
  const FileDescriptor file(CheckSystemCall(
      open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600), path.c_str()));
  const int written_size =
      CheckSystemCall(static_cast<int>(write(file.get(), line.data(), line.size())), path.c_str());
  if (written_size < std::ssize(line)) {
    throw OperationError(
        fmt::format("{}: only {} of {} bytes were written; is the file system full?", path.string(),
                    written_size, line.size()));
  }
}

void Fabric::LogActionOrWarn(const LoggedAction& action) const try {
  LogAction(action);
} catch (const std::exception& error) {
  PrintWarning(fmt::format("cannot log the action {}: {}", action.action, error.what()));
}

std::vector<LoggedAction> Fabric::ReadActionLog() const {
  // Not labels, because a new rack takes that of a removed one.
  const NameIndex names(topology_);
  std::vector<LoggedAction> actions;
  std::ifstream file(directory_ / kActionLogFileName);
  // A line without its newline is still being written.
  for (std::string line; std::getline(file, line) && !file.eof();) {
    // Entries do not nest, so anything before the last brace is the remainder of a short write.
    const auto entry = nlohmann::json::parse(line.substr(line.rfind('{')));
    const std::optional<SwitchId> target = names.FindSwitch(entry.at("target").get<std::string>());
    const std::optional<SwitchId> peer = entry.contains("peer")
                                             ? names.FindSwitch(entry.at("peer").get<std::string>())
                                             : std::nullopt;
    if (!target || peer.has_value() != entry.contains("peer")) continue;
    actions.push_back({.time = TimePoint(Duration(entry.at("time_ns").get<int64_t>())),
                       .action = entry.at("action"),
                       .target = *target,
                       .peer = peer,
                       .value = entry.at("value")});
  }
  return actions;
}

}  // namespace suvi
