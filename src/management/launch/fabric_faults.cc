// The methods of Fabric that inject faults and log them.
#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <csignal>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/system_time.h"
#include "daemon/daemon_interface.h"
#include "management/launch/action_log.h"
#include "management/launch/fabric.h"
#include "management/launch/machine.h"
#include "management/launch/wait_until.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

// Far above the scheduling delays of an overloaded machine.
constexpr std::chrono::seconds kProcessTimeout{30};

// Throws only if the log's ring fails too.
void AppendEntry(const std::filesystem::path& directory, const nlohmann::json& entry) {
  try {
    AppendToActionFile(directory, entry);
  } catch (const std::exception& error) {
    AppendToActionRing(directory, entry);
    // A command can log hundreds of entries.
    static std::once_flag has_warned;
    std::call_once(has_warned, [&] {
      PrintWarning(fmt::format("only the latest actions are kept: {}", error.what()));
    });
  }
}

// The action has taken effect, and the exit status must say so.
void AppendEntryOrWarn(const std::filesystem::path& directory, const nlohmann::json& entry) try {
  AppendEntry(directory, entry);
} catch (const std::exception& error) {
  PrintWarning(fmt::format("cannot log the action {}: {}", entry.at("action").get<std::string>(),
                           error.what()));
}

// Returns `change` with its times. Only its second entry remains to be logged.
ControlChange BeginAndApply(const std::filesystem::path& directory, ControlChange change,
                            const std::function<void()>& apply) {
  change.begin = GetMonotonicTime();
  change.end.reset();
  AppendEntry(directory, FormatChange(change));
  apply();
  change.end = GetMonotonicTime();
  return change;
}

// By names and not labels, because a new rack takes the label of a removed one.
void AppendAction(const NameIndex& names, const nlohmann::json& entry,
                  std::vector<LoggedAction>& actions) {
  if (!entry.contains("target")) return;
  const std::optional<SwitchId> target = names.FindSwitch(entry.at("target").get<std::string>());
  const std::optional<SwitchId> peer =
      entry.contains("peer") ? names.FindSwitch(entry.at("peer").get<std::string>()) : std::nullopt;
  if (!target || peer.has_value() != entry.contains("peer")) return;
  actions.push_back({.time = TimePoint(Duration(entry.at("time_ns").get<int64_t>())),
                     .action = entry.at("action"),
                     .target = *target,
                     .peer = peer,
                     .value = entry.at("value")});
}

}  // namespace

std::optional<TimePoint> Fabric::ApplyFault(const Fault& fault) const {
  if (fault.is_link_fault()) {
    if (!IsLocal(fault.target) && !IsLocal(fault.peer)) return std::nullopt;
    RequireLinkEnd(fault.target, fault.peer);
    RequireLinkEnd(fault.peer, fault.target);
    return ApplyLoggedFault(fault, [&] {
      if (IsLocal(fault.target)) ApplyLinkEndFault(fault, true);
      if (IsLocal(fault.peer)) ApplyLinkEndFault(fault, false);
    });
  }
  if (!IsLocal(fault.target)) return std::nullopt;
  switch (fault.action) {
    case FaultAction::kKill:
    case FaultAction::kPause:
      return StopSwitch(fault);
    case FaultAction::kResume:
      return ApplyLoggedFault(fault, [&] { GetProcess(fault.target).SendSignal(SIGCONT); });
    default: {
      Launcher(directory_).RequireReady(CountRequiredDescriptors(topology_, {&fault.target, 1}));
      StartLock lock(directory_, topology_.switches[fault.target].name);
      lock.Acquire();
      return RestartSwitch(fault, SwitchProgram::kInstalled, lock, [](const auto& has_started) {
        return WaitUntil(kProcessTimeout, has_started);
      });
    }
  }
}

void Fabric::ApplyLinkEndFault(const Fault& fault, bool is_target_end) const {
  const SwitchId id = is_target_end ? fault.target : fault.peer;
  GetSharedState(id).AccessPorts([&] {
    const auto port = FindPort(id, is_target_end ? fault.peer : fault.target);
    if (port) ApplyLinkFault(fault, is_target_end, GetSharedState(id).GetWireControl(*port));
  });
}

void Fabric::RequireLinkEnd(SwitchId id, SwitchId neighbor) const {
  if (!IsLocal(id)) return;
  bool has_link = false;
  GetSharedState(id).AccessPorts([&] { has_link = FindPort(id, neighbor).has_value(); });
  if (has_link) return;
  throw OperationError(fmt::format("{} does not have that link while `suvi apply` is unfinished",
                                   topology_.switches[id].name));
}

void Fabric::StopSwitches(std::span<const Fault> faults,
                          const std::function<void(const Fault&)>& on_signaled) const {
  std::vector<std::pair<Fault, FileDescriptor>> signaled;
  for (const Fault& fault : faults) {
    if (IsLocal(fault.target)) {
      ApplyLoggedFault(fault, [&] { signaled.emplace_back(fault, SendStopSignal(fault)); });
    }
    on_signaled(fault);
  }
  for (const auto& [fault, pidfd] : signaled) WaitForStop(fault, pidfd);
}

TimePoint Fabric::StopSwitch(const Fault& fault) const {
  FileDescriptor pidfd;
  const TimePoint time = ApplyLoggedFault(fault, [&] { pidfd = SendStopSignal(fault); });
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

TimePoint Fabric::RestartSwitch(const Fault& fault, SwitchProgram program, StartLock& lock,
                                const WaitFunction& wait_until,
                                const PreviousProgram& previous_program) const {
  lock.RequireFabric();
  const SwitchId id = fault.target;
  const Launcher launcher(directory_, wait_until);
  // It throws for a switch of another release, which must not be killed.
  const Counter& start_count = GetSharedState(id).counters().start_count;
  // The log comes first, so that a full file system ends no process. It must keep none dead either.
  const TimePoint time = GetMonotonicTime();
  const LoggedAction action = {
      .time = time, .action = std::string(GetName(fault.action)), .target = id};
  GetProcess(id).IsAlive() ? AppendToActionFile(directory_, FormatAction(action))
                           : AppendEntry(directory_, FormatAction(action));
  const FileDescriptor pidfd = GetProcess(id).SendSignal(SIGKILL);
  LogChange(MakeChange({.action = FaultAction::kKill, .target = id}));
  WaitForExit(pidfd);
  if (fault.action == FaultAction::kWipe) {
    RemoveCustodyFile(directory_, topology_.switches[id].name);
    GetSharedState(id).counters().ResetLinkSilences();
  }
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
  if (GetProcess(id).IsAlive()) LogChange(MakeChange(fault));
  return time;
}

ControlChange Fabric::MakeChange(const Fault& fault) const {
  return {
      .action = fault.action,
      .target = labels_.GetLabel(fault.target),
      .peer = fault.is_link_fault() ? std::optional(labels_.GetLabel(fault.peer)) : std::nullopt,
      .value = fault.value};
}

nlohmann::json Fabric::FormatAction(const LoggedAction& action) const {
  nlohmann::json entry = {{"time_ns", action.time.time_since_epoch().count()},
                          {"action", action.action},
                          {"target", topology_.switches[action.target].name},
                          {"value", action.value}};
  if (action.peer) entry["peer"] = topology_.switches[*action.peer].name;
  return entry;
}

TimePoint Fabric::ApplyLoggedFault(const Fault& fault, const std::function<void()>& apply) const {
  const ControlChange change = BeginAndApply(directory_, MakeChange(fault), apply);
  nlohmann::json entry =
      FormatAction({.target = fault.target,
                    .peer = fault.is_link_fault() ? std::optional(fault.peer) : std::nullopt});
  entry.update(FormatChange(change));
  AppendEntryOrWarn(directory_, entry);
  return change.end.value();
}

void Fabric::ApplyChange(ControlChange change, const std::function<void()>& apply) const {
  AppendEntryOrWarn(directory_, FormatChange(BeginAndApply(directory_, std::move(change), apply)));
}

void Fabric::LogChange(ControlChange change) const {
  change.end = change.begin = GetMonotonicTime();
  AppendEntryOrWarn(directory_, FormatChange(change));
}

void Fabric::LogPorts(const Fabric& previous) const {
  const auto list_neighbors = [](const Fabric& fabric, SwitchLabel label) {
    std::vector<SwitchLabel> neighbors;
    const std::optional<SwitchId> id = fabric.labels().FindSwitch(label);
    for (size_t port = 0; id && port < fabric.topology().switches[*id].links.size(); ++port) {
      neighbors.push_back(fabric.labels().GetLabel(GetNeighbor(fabric.topology(), *id, port)));
    }
    return neighbors;
  };
  for (const SwitchId id : local_switches_) {
    const SwitchLabel label = labels_.GetLabel(id);
    const std::vector<SwitchLabel> neighbors = list_neighbors(*this, label);
    if (neighbors == list_neighbors(previous, label)) continue;
    LogChange({.kind = ChangeKind::kPorts,
               .target = label,
               .value = GetProcessStatus(id).state == SwitchState::kRunning ? 1.0 : 0.0,
               .neighbors = neighbors});
  }
  const MachineAddress machine = topology_.switches[local_switches_.front()].endpoint.address;
  for (const SwitchId id : SelectLocalSwitches(previous.topology(), machine)) {
    const SwitchLabel label = previous.labels().GetLabel(id);
    if (!labels_.FindSwitch(label)) LogChange({.kind = ChangeKind::kPorts, .target = label});
  }
}

void Fabric::LogAction(const LoggedAction& action) const try {
  AppendToActionFile(directory_, FormatAction(action));
} catch (const std::exception&) {
  AppendToActionRing(directory_, FormatAction(action));
  throw;
}

void Fabric::LogActionOrWarn(const LoggedAction& action) const {
  AppendEntryOrWarn(directory_, FormatAction(action));
}

std::vector<LoggedAction> Fabric::ReadActionLog() const {
  const NameIndex names(topology_);
  std::vector<LoggedAction> actions;
  for (const nlohmann::json& entry : ActionLogReader(directory_).ReadEntries())
    AppendAction(names, entry, actions);
  return actions;
}

std::vector<LoggedAction> Fabric::ParseActions(std::span<const std::string> lines) const {
  if (lines.empty()) return {};
  const NameIndex names(topology_);
  std::vector<LoggedAction> actions;
  for (const std::string& line : lines) {
    try {
      AppendAction(names, nlohmann::json::parse(line), actions);
    } catch (const nlohmann::json::exception&) {
      continue;
    }
  }
  return actions;
}

}  // namespace suvi
