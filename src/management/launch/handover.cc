#include "management/launch/handover.h"

#include <fmt/core.h>
#include <sys/wait.h>

#include <csignal>

#include "base/errors.h"
#include "core/config/values.h"
#include "daemon/daemon_interface.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/machine.h"
#include "management/launch/wait_until.h"

namespace suvi {

void HandOverSwitch(const Fabric& fabric, SwitchId id, Duration timeout,
                    const std::filesystem::path& config_file,
                    const std::filesystem::path& program) {
  const std::string& name = fabric.topology().switches[id].name;
  const SwitchProcess process = fabric.GetProcess(id);
  RaiseDescriptorLimit(CountRequiredDescriptors(fabric.topology(), {&id, 1}));
  const DirectoryLock lock(fabric.directory());
  if (lock.IsDirectoryRemoved()) throw OperationError("the fabric was stopped");
  const ProcessStatus owner = process.GetStatus();
  if (owner.state != SwitchState::kRunning) {
    throw OperationError(fmt::format("{} is {}", name, GetName(owner.state)));
  }
  const Counter& start_count = fabric.GetSharedState(id).counters().start_count;
  const uint64_t previous_start_count = start_count.Get();
  const TimePoint start_time = GetMonotonicTime();
  const pid_t successor = fabric.SpawnSuccessor(
      id, program, config_file.empty() ? GetConfigFileName(name) : config_file.string());
  lock.Release();

  bool has_exited = false;
  WaitUntil(timeout, [&] {
    has_exited = waitpid(successor, nullptr, WNOHANG) != 0;
    return has_exited || start_count.Get() != previous_start_count;
  });
  if (!has_exited && start_count.Get() != previous_start_count) {
    return fabric.LogAction(
        {.time = start_time, .action = std::string(kHandoverAction), .target = id});
  }
  // A successor that is the owner already may be only paused.
  if (!has_exited && process.GetStatus().pid == owner.pid) {
    kill(successor, SIGKILL);
    waitpid(successor, nullptr, 0);
  }
  std::string cause = "no answer within " + FormatDuration(timeout);
  if (has_exited) cause = process.ReadLastLogLine();
  throw OperationError(
      fmt::format("{}{} its new process did not start: {}", name,
                  process.GetStatus().pid == owner.pid ? " is left as it is, because" : ":",
                  cause.empty() ? "it ended without a message" : cause));
}

}  // namespace suvi
