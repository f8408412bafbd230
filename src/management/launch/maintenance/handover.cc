#include "management/launch/maintenance/handover.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <csignal>

#include "base/errors.h"
#include "base/system_time.h"
#include "base/text_file.h"
#include "core/config/values.h"
#include "daemon/daemon_interface.h"
#include "management/launch/machine.h"
#include "management/launch/switch_program.h"

namespace suvi {
namespace {

// The last attempt has a lease of 16 s.
constexpr int kMaxAttemptCount = 5;

WaitFunction MakeWaitFunction(Transaction& transaction) {
  return [&](const auto& condition) { return transaction.WaitUntil(condition); };
}

std::filesystem::path GetPermitPath(const Fabric& fabric, SwitchId id) {
  return fabric.directory() / GetPermitFileName(fabric.topology().switches[id].name);
}

// Ends the successor, unless the owner has committed. Returns whether it has not. The caller then
// restarts a dead owner, so one that is already killed must not look alive.
bool CancelHandover(const Fabric& fabric, SwitchId id) {
  if (!std::filesystem::remove(GetPermitPath(fabric, id))) return false;
  WaitForExit(fabric.GetProcess(id).SignalSuccessor(SIGKILL));
  fabric.GetProcess(id).WaitForExitingOwner();
  return true;
}

void RequireNoSuccessor(const Fabric& fabric, SwitchId id) {
  if (!fabric.GetProcess(id).HasSuccessor()) return;
  throw OperationError(fabric.topology().switches[id].name + " is still in a handover");
}

// Sets the deadline that OfferState checks, unless the permit is gone.
void SetPermitDeadline(const std::filesystem::path& path, TimePoint deadline) {
  const timespec time = ToTimespec(deadline.time_since_epoch());
  if (utimensat(AT_FDCWD, path.c_str(), std::array{time, time}.data(), 0) < 0 && errno != ENOENT) {
    CheckSystemCall(-1, path.c_str());
  }
}

// Like HandOverSwitch, but returns false if the permit has expired and the owner still runs.
bool TryHandover(Transaction& transaction, SwitchId id, SwitchProgram program,
                 const std::filesystem::path& config_file, const std::function<void()>& on_poll,
                 const WaitFunction& wait_for_start) {
  const Fabric& fabric = transaction.fabric();
  const std::string& name = fabric.topology().switches[id].name;
  const SwitchProcess process = fabric.GetProcess(id);
  // No switch has this name, so the lock only keeps `suvi down` from missing the permit.
  const std::unique_ptr<StartLock> lock = transaction.LockStart("fabric+handover");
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
  TimePoint deadline = transaction.GetDrainDeadline();
  bool has_expired = false;
  const auto renew_permit = [&] {
    const TimePoint previous_deadline = std::exchange(deadline, transaction.GetDrainDeadline());
    // The successor tries until the permit expires, also if this command is killed.
    SetPermitDeadline(permit_path, std::min(deadline, GetMonotonicTime() + transaction.timeout()));
    has_expired |= GetMonotonicTime() >= std::min(previous_deadline, deadline);
  };
  bool has_ended = false;
  try {
    renew_permit();
    // The owner would refuse an expired permit.
    if (!has_expired) {
      Launcher(fabric.directory(), MakeWaitFunction(transaction))
          .SpawnSwitch(name, options, program, transaction.GetPreviousProgram(id));
    }
    lock->Release();
    has_ended = transaction.WaitUntil([&] {
      on_poll();
      renew_permit();
      // A successor that hangs must not keep a switch dead whose owner has died.
      return !process.HasSuccessor() || !std::filesystem::exists(permit_path) ||
             process.GetPid() != owner.pid;
    });
  } catch (const std::exception&) {
    CancelHandover(fabric, id);
    throw;
  }
  const bool is_committed = !CancelHandover(fabric, id);
  has_expired |= GetMonotonicTime() >= deadline;
  if (!is_committed && has_expired && process.GetPid() == owner.pid) return false;
  if (is_committed) has_ended = wait_for_start([&] { return !process.HasSuccessor(); });
  if (is_committed && start_count.Get() != previous_start_count && process.IsAlive()) {
    fabric.LogActionOrWarn(
        {.time = start_time, .action = std::string(kHandoverAction), .target = id});
    return true;
  }
  const std::string cause = has_ended ? process.ReadLastLogLine()
                                      : "no answer within " + FormatDuration(transaction.timeout());
  throw OperationError(
      fmt::format("{}{} its new process did not start: {}", name,
                  process.GetPid() == owner.pid ? " is left as it is, because" : ":",
                  cause.empty() ? "it ended without a message" : cause));
}

}  // namespace

void RequireUnpaused(const std::filesystem::path& directory, const std::string& switch_name) {
  if (SwitchProcess(directory, switch_name).GetStatus().state != SwitchState::kPaused) return;
  throw OperationError(
      fmt::format("{0} is paused; run `suvi fault resume {0}` first", switch_name));
}

void PrepareHandovers(Transaction& transaction, std::span<const SwitchId> ids,
                      size_t descriptor_count, bool uses_installed_program) {
  const Fabric& fabric = transaction.fabric();
  Launcher(fabric.directory(), MakeWaitFunction(transaction)).RequireReady(descriptor_count);
  if (uses_installed_program)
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
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (TryHandover(transaction, id, program, config_file, on_poll, wait_for_start)) return;
  }
  throw OperationError(
      fmt::format("{} is left as it is, because the drains expired during {} handovers",
                  transaction.fabric().topology().switches[id].name, kMaxAttemptCount));
}

std::optional<TimePoint> StartDeadSwitch(Transaction& transaction, SwitchId id,
                                         SwitchProgram program, pid_t failed_pid) {
  const Fabric& fabric = transaction.fabric();
  Launcher(fabric.directory(), MakeWaitFunction(transaction))
      .RequireReady(CountRequiredDescriptors(fabric.topology(), {&id, 1}));
  const auto lock = transaction.LockStart(fabric.topology().switches[id].name);
  const pid_t pid = fabric.GetProcess(id).GetPid();
  if (pid != 0 && pid != failed_pid) return std::nullopt;
  return fabric.RestartSwitch({.action = FaultAction::kRestart, .target = id}, program, *lock,
                              MakeWaitFunction(transaction), transaction.GetPreviousProgram(id));
}

}  // namespace suvi
