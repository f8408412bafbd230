#include "management/launch/handover.h"

#include <fmt/core.h>

#include <csignal>

#include "base/errors.h"
#include "base/text_file.h"
#include "core/config/values.h"
#include "daemon/daemon_interface.h"
#include "management/launch/switch_program.h"

namespace suvi {
namespace {

WaitFunction MakeWaitFunction(Transaction& transaction) {
  return [&](const auto& condition) { return transaction.WaitUntil(condition); };
}

// A supervisor shares the lock, so it does not wait for a launcher that is slow to answer.
DirectoryLock LockForLauncherRequest(Transaction& transaction) {
  DirectoryLock lock = transaction.LockDirectory();
  Launcher(transaction.fabric().directory()).Start();
  lock.AcquireShared();
  lock.RequireDirectory();
  return lock;
}

std::filesystem::path GetPermitPath(const Fabric& fabric, SwitchId id) {
  return fabric.directory() / GetPermitFileName(fabric.topology().switches[id].name);
}

// Ends the successor, unless the owner has committed. Returns whether it has not.
bool CancelHandover(const Fabric& fabric, SwitchId id) {
  if (!std::filesystem::remove(GetPermitPath(fabric, id))) return false;
  WaitForExit(fabric.GetProcess(id).SignalSuccessor(SIGKILL));
  return true;
}

void RequireNoSuccessor(const Fabric& fabric, SwitchId id) {
  if (!fabric.GetProcess(id).HasSuccessor()) return;
  throw OperationError(fabric.topology().switches[id].name + " is still in a handover");
}

}  // namespace

void RequireUnpaused(const std::filesystem::path& directory, const std::string& switch_name) {
  if (SwitchProcess(directory, switch_name).GetStatus().state != SwitchState::kPaused) return;
  throw OperationError(
      fmt::format("{0} is paused; run `suvi fault resume {0}` first", switch_name));
}

void PrepareHandovers(Transaction& transaction, std::span<const SwitchId> ids,
                      size_t descriptor_count) {
  const Fabric& fabric = transaction.fabric();
  const DirectoryLock lock = LockForLauncherRequest(transaction);
  Launcher(fabric.directory()).RequireReady(descriptor_count);
  lock.Release();
  CheckSwitchProgram(fabric.directory(), fabric.topology().switches[ids.front()].name,
                     MakeWaitFunction(transaction));
  WaitForHandovers(transaction, ids);
}

void WaitForHandovers(Transaction& transaction, std::span<const SwitchId> ids) {
  for (const SwitchId id : ids) {
    const SwitchProcess process = transaction.fabric().GetProcess(id);
    static_cast<void>(transaction.WaitUntil([&] { return !process.HasSuccessor(); }));
    CancelHandover(transaction.fabric(), id);
    RequireNoSuccessor(transaction.fabric(), id);
  }
}

void HandOverSwitch(Transaction& transaction, SwitchId id, SwitchProgram program,
                    const std::filesystem::path& config_file, const std::function<void()>& on_poll,
                    const WaitFunction& wait_for_start) {
  const Fabric& fabric = transaction.fabric();
  const std::string& name = fabric.topology().switches[id].name;
  const SwitchProcess process = fabric.GetProcess(id);
  const DirectoryLock lock = LockForLauncherRequest(transaction);
  const ProcessStatus owner = process.GetStatus();
  if (owner.state != SwitchState::kRunning) {
    throw OperationError(fmt::format("{} is {}", name, GetName(owner.state)));
  }
  const Counter& start_count = fabric.GetSharedState(id).counters().start_count;
  const uint64_t previous_start_count = start_count.Get();
  const TimePoint start_time = GetMonotonicTime();
  SpawnOptions options = fabric.MakeSpawnOptions(id);
  options.successor_config_file =
      config_file.empty() ? GetConfigFileName(name) : config_file.string();
  RequireNoSuccessor(fabric, id);
  const std::filesystem::path permit_path = GetPermitPath(fabric, id);
  WriteTextFile(permit_path, "");
  bool has_ended = false;
  try {
    Launcher(fabric.directory())
        .SpawnSwitch(name, options, program, transaction.previous_programs().FindPath(name));
    // The successor would commit before the next wait has checked the paths again.
    if (transaction.IsDrainCheckDue() && CancelHandover(fabric, id)) {
      throw OperationError("the command stalled before the handover of " + name +
                           ", and its drains expired");
    }
    lock.Release();
    has_ended = transaction.WaitUntil([&] {
      on_poll();
      // A successor that hangs must not keep a switch dead whose owner has died.
      return !process.HasSuccessor() || !std::filesystem::exists(permit_path) ||
             process.GetPid() != owner.pid;
    });
  } catch (const std::exception&) {
    CancelHandover(fabric, id);
    throw;
  }
  const bool is_committed = !CancelHandover(fabric, id);
  if (is_committed) has_ended = wait_for_start([&] { return !process.HasSuccessor(); });
  if (is_committed && start_count.Get() != previous_start_count && process.IsAlive()) {
    return fabric.LogActionOrWarn(
        {.time = start_time, .action = std::string(kHandoverAction), .target = id});
  }
  const std::string cause = has_ended ? process.ReadLastLogLine()
                                      : "no answer within " + FormatDuration(transaction.timeout());
  throw OperationError(
      fmt::format("{}{} its new process did not start: {}", name,
                  process.GetPid() == owner.pid ? " is left as it is, because" : ":",
                  cause.empty() ? "it ended without a message" : cause));
}

void StartDeadSwitch(Transaction& transaction, SwitchId id, SwitchProgram program) {
  const std::string& name = transaction.fabric().topology().switches[id].name;
  transaction.fabric().RestartSwitch({.action = FaultAction::kRestart, .target = id}, program,
                                     transaction.LockDirectory(), MakeWaitFunction(transaction),
                                     transaction.previous_programs().FindPath(name));
}

}  // namespace suvi
