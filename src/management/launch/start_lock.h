// Decides who may start a process of a fabric, or change the files that its start reads.
//
// Each process has its own lock, and a command holds it only for the system calls by which it ends,
// configures or starts that very process. So the start of a dead ToR waits for no other work.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "management/launch/suspension_guard.h"

namespace suvi {

// A child inherits the lock until it holds its own, so whoever takes it next finds that process,
// even if the parent is killed. The terminal cannot suspend a process that holds it.
class StartLock {
 public:
  // Does not acquire the lock. An empty `process_name` stands for all processes.
  StartLock(const std::filesystem::path& directory, const std::string& process_name);

  // Both succeed if IsFabricStopped.
  void Acquire();
  [[nodiscard]] bool TryAcquire();
  void Release();
  // Sends SIGCONT to the process that holds the lock.
  void ResumeHolder() const;
  [[nodiscard]] bool IsFabricStopped() const;
  // Throws OperationError if IsFabricStopped.
  void RequireFabric() const;

 private:
  // `command` is F_OFD_SETLK or F_OFD_SETLKW.
  bool SetLock(int command);

  // Before file_, so that it outlasts the lock.
  std::optional<SuspensionGuard> suspension_guard_;
  FileDescriptor file_;
  // Of two bytes in file_. The first has the lock, and the second a POSIX lock that names the pid.
  off_t offset_ = 0;
  // Zero for the whole file.
  off_t size_ = 0;
};

}  // namespace suvi
