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

// Ends the successor, unless the owner has committed. Returns whether it has not.
bool CancelHandover(const Fabric& fabric, SwitchId id) {
  const std::string& name = fabric.topology().switches[id].name;
  if (!std::filesystem::remove(fabric.directory() / GetPermitFileName(name))) return false;
  WaitForExit(fabric.GetProcess(id).SignalSuccessor(SIGKILL));
  return true;
}

void RequireNoSuccessor(const Fabric& fabric, SwitchId id) {
  if (!fabric.GetProcess(id).HasSuccessor()) return;
  throw OperationError(fabric.topology().switches[id].name + " is still in a handover");
}

// Returns false if the switch still had a successor at the timeout. No commit begins afterwards.
bool WaitForHandover(Transaction& transaction, SwitchId id) {
  const SwitchProcess process = transaction.fabric().GetProcess(id);
  const bool has_ended = transaction.WaitUntil([&] { return !process.HasSuccessor(); });
  CancelHandover(transaction.fabric(), id);
  return has_ended;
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
  const DirectoryLock lock = transaction.LockDirectory();
  Launcher(fabric.directory()).RequireReady(descriptor_count);
  lock.Release();
  CheckSwitchProgram(fabric.directory(), fabric.topology().switches[ids.front()].name,
                     MakeWaitFunction(transaction));
  WaitForHandovers(transaction, ids);
}

void WaitForHandovers(Transaction& transaction, std::span<const SwitchId> ids) {
  for (const SwitchId id : ids) {
    WaitForHandover(transaction, id);
    RequireNoSuccessor(transaction.fabric(), id);
  }
}

void HandOverSwitch(Transaction& transaction, SwitchId id, SwitchProgram program,
                    const std::filesystem::path& config_file) {
  const Fabric& fabric = transaction.fabric();
  const std::string& name = fabric.topology().switches[id].name;
  const SwitchProcess process = fabric.GetProcess(id);
  const DirectoryLock lock = transaction.LockDirectory();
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
  WriteTextFile(fabric.directory() / GetPermitFileName(name), "");
  bool has_ended = false;
  try {
    Launcher(fabric.directory()).SpawnSwitch(name, options, program);
    lock.Release();
    has_ended = WaitForHandover(transaction, id);
  } catch (const std::exception&) {
    CancelHandover(fabric, id);
    throw;
  }
  if (start_count.Get() != previous_start_count && process.IsAlive()) {
    return fabric.LogAction(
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
  transaction.fabric().RestartSwitch({.action = FaultAction::kRestart, .target = id}, program,
                                     transaction.LockDirectory(), MakeWaitFunction(transaction));
}

}  // namespace suvi
