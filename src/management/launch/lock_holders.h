#pragma once

#include <sys/types.h>

#include <map>
#include <string>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace suvi {

// Keeps the processes that hold a flock from blocking a supervisor, whose dead ToR would lose
// packets. Every command leaves a consistent fabric if it is killed, but none if it is overtaken.
class LockHolderWatch {
 public:
  // `file` must outlive the object.
  explicit LockHolderWatch(const FileDescriptor& file) : file_(file) {}

  // Call it periodically during a wait for the lock. Sends SIGCONT to each holder, and SIGKILL to
  // one that a debugger or the cgroup freezer has kept from running for a second.
  void UnblockHolders();
  // Whether the lock is held only by killed processes whose exit a debugger or the freezer defers.
  // They run no further instruction.
  [[nodiscard]] bool AreHoldersKilled() const;

 private:
  struct Suspension {
    TimePoint start_time;
    std::string context_switch_counts;
  };

  const FileDescriptor& file_;
  std::map<pid_t, Suspension> suspensions_;
};

}  // namespace suvi
