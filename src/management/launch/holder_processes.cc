#include "management/launch/holder_processes.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/prctl.h>

#include <csignal>

#include "base/errors.h"
#include "base/text_file.h"
#include "daemon/daemon_interface.h"
#include "daemon/handover/take_over.h"
#include "daemon/holder/holder_server.h"
#include "management/launch/switch_process.h"
#include "management/launch/switch_program.h"
#include "management/launch/wait_until.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

// Holders run only while this file exists. Whoever starts one has a shared flock on it, which the
// child keeps until it has its own lock.
constexpr const char* kPermitFileName = "fabric.holders";
constexpr Duration kPermitCheckInterval = std::chrono::seconds(2);
// Whoever kills all of a fabric's processes one by one has finished by then. It also bounds the
// cost of a holder that cannot start.
constexpr Duration kRestartDelay = std::chrono::milliseconds(200);
constexpr Duration kStartTimeout = std::chrono::seconds(30);

SwitchProcess GetHolderProcess(const fs::path& directory, size_t holder_index) {
  return {directory, GetHolderName(holder_index)};
}

fs::path GetInstalledProgram(const fs::path& directory) {
  return GetSwitchProgramPath(directory).replace_filename("suvi");
}

void StartHolder(const fs::path& directory, size_t holder_index, const fs::path& program) {
  const SwitchProcess process = GetHolderProcess(directory, holder_index);
  if (process.IsAlive()) return;
  process.WaitForExitingOwner();
  const fs::path permit_path = directory / kPermitFileName;
  const FileDescriptor permit(open(permit_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (flock(permit.get(), LOCK_SH | LOCK_NB) != 0 || !fs::exists(permit_path)) return;
  try {
    process.SpawnProgram(program,
                         {GetInstalledProgram(directory).c_str(), kHolderOption, directory.c_str(),
                          std::to_string(holder_index).c_str()},
                         {.creates_session = true});
  } catch (const std::system_error&) {
    // Another process may have been faster.
    if (!process.IsAlive()) throw;
  }
}

}  // namespace

void RunHolder(const fs::path& directory, size_t holder_index) try {
  prctl(PR_SET_NAME, kHolderProcessName);
  // The kernel then reaps the other holder.
  static_cast<void>(signal(SIGCHLD, SIG_IGN));
  fs::current_path(directory);
  RecordPid(OpenLockFile(GetHolderName(holder_index)));
  HolderServer server(holder_index);
  HolderWatch watch(directory, {(holder_index + 1) % kHolderCount});
  for (PollSet poll_set; fs::exists(kPermitFileName); poll_set.Clear()) {
    server.AddToPoll(poll_set);
    poll_set.Wait(std::min(watch.AddToPoll(poll_set), kPermitCheckInterval));
    server.HandleRequests();
    watch.RestartDeadHolders();
  }
  // The server's threads still run.
  std::_Exit(0);
} catch (const std::exception& error) {
  PrintWarning(error.what());
  std::_Exit(1);
}

void CreateHolders(const fs::path& directory) {
  WriteTextFile(directory / kPermitFileName, "");
  for (size_t index = 0; index < kHolderCount; ++index) {
    StartHolder(directory, index, GetInstalledProgram(directory));
  }
}

void WaitForHolders(const fs::path& directory) {
  for (size_t index = 0; index < kHolderCount; ++index) {
    const SwitchProcess process = GetHolderProcess(directory, index);
    const auto is_ready = [&] {
      return ConnectDatagramSocket(directory, GetHolderSocketName(index)).is_open();
    };
    if (WaitUntil(kStartTimeout, [&] { return is_ready() || !process.IsAlive(); }) && is_ready()) {
      continue;
    }
    throw OperationError(
        fmt::format("{} did not start: {}", GetHolderName(index), process.ReadLastLogLine()));
  }
}

std::vector<std::string> ListDeadHolders(const fs::path& directory) {
  std::vector<std::string> names;
  for (size_t index = 0; index < kHolderCount; ++index) {
    if (!GetHolderProcess(directory, index).IsAlive()) names.push_back(GetHolderName(index));
  }
  return names;
}

void StopHolders(const fs::path& directory) {
  const fs::path permit_path = directory / kPermitFileName;
  const FileDescriptor permit(open(permit_path.c_str(), O_RDONLY | O_CLOEXEC));
  fs::remove(permit_path);
  // A holder may be paused while it has the flock.
  for (bool can_start = true; can_start;) {
    can_start = permit.is_open() && flock(permit.get(), LOCK_EX | LOCK_NB) != 0;
    for (size_t index = 0; index < kHolderCount; ++index) {
      WaitForExit(GetHolderProcess(directory, index).SendSignal(SIGKILL));
    }
  }
}

HolderWatch::HolderWatch(fs::path directory, const std::vector<size_t>& holder_indexes)
    : directory_(std::move(directory)) {
  for (const size_t index : holder_indexes) holders_.push_back({index});
}

Duration HolderWatch::AddToPoll(PollSet& poll_set) {
  Duration timeout = Duration::max();
  for (Holder& holder : holders_) {
    if (holder.pidfd.is_open()) {
      poll_set.Add(holder.pidfd, POLLIN, holder.events);
    } else {
      timeout = std::min(timeout, holder.next_start_time - GetMonotonicTime());
    }
  }
  return timeout;
}

void HolderWatch::RestartDeadHolders() {
  for (Holder& holder : holders_) {
    if (std::exchange(holder.events, 0) != 0) {
      holder.pidfd = {};
      holder.next_start_time = GetMonotonicTime() + kRestartDelay;
    }
    if (holder.pidfd.is_open() || GetMonotonicTime() < holder.next_start_time) continue;
    holder.next_start_time = GetMonotonicTime() + kRestartDelay;
    try {
      StartHolder(directory_, holder.index, "/proc/self/exe");
      holder.pidfd = GetHolderProcess(directory_, holder.index).SendSignal(0);
      holder.has_warned = false;
    } catch (const std::exception& error) {
      if (!std::exchange(holder.has_warned, true)) PrintWarning(error.what());
    }
  }
}

}  // namespace suvi
