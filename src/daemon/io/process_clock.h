// Measures the time that another process has had for its work. Unlike the elapsed time, that tells
// a process that hangs from one that waits for a core: the first sleeps or uses CPU time, and the
// second does neither. HangDetector does the same within a switch.
#pragma once

#include <sys/types.h>

#include <span>
#include <string_view>

#include "base/units.h"

namespace suvi {

class ProcessClock {
 public:
  // A thread waits for the machine in the `waiting_states` of proc_pid_stat(5).
  explicit ProcessClock(std::string_view waiting_states = "RD") : waiting_states_(waiting_states) {}

  // Returns the time since the previous call, or only the CPU time that `pid` has used in it if a
  // thread of `pid` or of `awaited_pids` now waits for the machine. The first call for a `pid`
  // returns zero.
  Duration Advance(pid_t pid, std::span<const pid_t> awaited_pids = {});

 private:
  [[nodiscard]] bool HasWaitingThread(pid_t pid) const;

  std::string_view waiting_states_;
  pid_t pid_ = 0;
  TimePoint time_;
  Duration cpu_time_{};
};

}  // namespace suvi
