// Switch processes, identified by a lock rather than by a stored pid.
//
// A switch holds a POSIX lock on its lock file from before exec until it exits, and the kernel
// reports the holder's pid. So a zombie or a reused pid is never taken for a switch, and no switch
// exists that cannot be found. During a handover, a switch has a second process.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/counter.h"
#include "daemon/io/process_lock.h"

namespace suvi {

struct SpawnOptions {
  // The processors that the switch may use.
  std::vector<int> cpus;
  // Added to the caller's nice value, for a switch's batches; see daemon/batch_priority.h.
  int nice_increment = 0;
  // A switch always leads a process group. Without a session of its own, it shares the caller's
  // scheduler autogroup, but the kernel resumes it if it is paused when the caller exits.
  bool creates_session = false;
  // If not empty, the process takes over from the running one, with this configuration.
  std::string successor_config_file;
};

class SwitchProcess {
 public:
  // Returns the names of the switches that have a state file in `directory`.
  static std::vector<std::string> ListNames(const std::filesystem::path& directory);

  SwitchProcess(std::filesystem::path directory, std::string name)
      : directory_(std::move(directory)), name_(std::move(name)) {}

  // Starts the switch as a child, and returns after its exec. Only for a caller that has the
  // fabric's context; see launcher.h. An empty `program` means the fabric's.
  void Spawn(const SpawnOptions& options, const std::filesystem::path& program = {}) const;
  // The same for any program. `arguments` begins with the program's name.
  void SpawnProgram(const std::filesystem::path& program, std::vector<const char*> arguments,
                    const SpawnOptions& options) const;
  // Returns 0 if the switch is dead.
  [[nodiscard]] pid_t GetPid() const;
  [[nodiscard]] bool IsAlive() const { return GetPid() != 0; }
  // Whether a handover has begun, and its successor has neither started nor exited.
  [[nodiscard]] bool HasSuccessor() const;
  [[nodiscard]] ProcessStatus GetStatus() const;
  // Returns the last line that the switch wrote, which names the cause if it failed.
  [[nodiscard]] std::string ReadLastLogLine() const;

  // Returns a descriptor of the file that the process executes, even if that has been replaced. It
  // is not open if the switch is dead.
  [[nodiscard]] FileDescriptor OpenProgram() const;
  // Returns the program of the last process that was the owner.
  [[nodiscard]] ProgramId ReadOwnerProgramId() const;
  // Returns the pid of the last process that has run the switch program as the owner, or 0. Unlike
  // GetPid, it is never that of a process before its exec, or of a script that wraps the program.
  [[nodiscard]] pid_t ReadOwnerPid() const;

  // A supervisor leaves the switch dead until its first spawn, and while it is kept dead.
  void MarkSpawned() const;
  [[nodiscard]] bool WasSpawned() const;
  void SetKeptDead(bool is_kept_dead) const;
  [[nodiscard]] bool IsKeptDead() const;

  // Deletes the log and the lock files of a dead switch.
  void RemoveFiles() const;

  // Returns a pidfd of the process that got `signal_number`, which is not open if there is none.
  // A successor gets the signal too.
  FileDescriptor SendSignal(int signal_number) const;
  FileDescriptor SignalSuccessor(int signal_number) const;
  // Returns once a killed or exiting process has released its lock, sockets and TAP devices.
  void WaitForExitingOwner() const;

 private:
  // Returns the pid of a process that has locked this byte of the lock file, or 0.
  [[nodiscard]] pid_t FindLockHolder(off_t offset) const;
  FileDescriptor SignalLockHolder(off_t offset, int signal_number) const;
  [[nodiscard]] std::filesystem::path GetPath(const char* extension) const;

  std::filesystem::path directory_;
  std::string name_;
};

}  // namespace suvi
