// Finds and signals a process by the POSIX lock that it has on a file. The caller must have no lock
// on that file, because closing any descriptor of a file releases its locks.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "base/counter.h"
#include "base/file_descriptor.h"

namespace suvi {

enum class SwitchState : uint8_t { kRunning, kPaused, kDead };
template <>
inline constexpr auto kEnumNames<SwitchState> = std::to_array<std::string_view>({"running",
                                                                                 "paused", "dead"});

struct ProcessStatus {
  SwitchState state = SwitchState::kDead;
  pid_t pid = 0;  // 0 if dead.
};

// Fields of proc_pid_stat(5); zero if there is no such process.
struct ProcessStat {
  char state = 0;
  uint32_t flags = 0;
  std::string name;
};

ProcessStat ReadProcessStat(pid_t pid);
// Whether the process has got SIGKILL, although it may not have exited.
bool IsKillPending(pid_t pid);

// Blocks until the process of `pidfd`, if it is open, has exited and so closed its sockets. Reaps
// the process if it is a child of this one.
void WaitForExit(const FileDescriptor& pidfd);

// Returns the pid of a process that has locked any of these bytes of `path`, or 0.
pid_t FindLockOwner(const std::filesystem::path& path, off_t offset, off_t size = 1);
// Returns the pid of the switch whose lock file is `path`, or 0 if it is dead.
pid_t FindSwitchPid(const std::filesystem::path& path);
// Returns a pidfd of the process that got `signal_number`, which is not open if there is none.
FileDescriptor SignalLockOwner(const std::filesystem::path& path, off_t offset, int signal_number);

// The device and the inode of an executable file; zeros if it is unknown.
using ProgramId = std::pair<uint64_t, uint64_t>;
ProgramId ReadProgramId(const std::filesystem::path& program);

// Stores the caller's pid and ProgramId at the start of `lock_file`, where they outlast the lock.
void RecordPid(int lock_file);
// Both return zeros if no process has done that.
pid_t ReadRecordedPid(const std::filesystem::path& path);
ProgramId ReadRecordedProgramId(const std::filesystem::path& path);
// Waits for that process if it is killed or exiting. It keeps its lock until it has run and freed
// its memory, and loses it before its sockets and TAP devices are released.
void WaitForExitingOwner(const std::filesystem::path& path);

}  // namespace suvi
