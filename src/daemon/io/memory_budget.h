#pragma once

#include <functional>

#include "base/cgroup_limits.h"
#include "base/system_time.h"

namespace suvi {

// Decides whether a ToR's packets may take more RAM; see docs/custody.md.
//
// The ToRs that share a limit do not communicate. Each leaves a multiple of its own resident size
// available, so the largest stops first (Choudhury and Hahne, 1998). A measurement gives it a
// credit so small that all can use theirs at once.
class MemoryBudget {
 public:
  struct Measurement {
    MemoryStatus status;
    // Of this process, in bytes.
    size_t resident_size = 0;
  };

  static Measurement MeasureProcess();

  // Up to `tor_count` ToRs share the memory.
  explicit MemoryBudget(size_t tor_count = 1, std::function<Measurement()> measure = MeasureProcess)
      : tor_count_(tor_count), measure_(std::move(measure)) {}

  // Returns whether the caller may allocate `size` more bytes. The first refusal prints a warning.
  bool Reserve(size_t size, TimePoint now = GetMonotonicTime());

 private:
  size_t tor_count_;
  std::function<Measurement()> measure_;
  size_t credit_ = 0;
  TimePoint credit_end_time_;
  TimePoint retry_time_;
  bool has_warned_ = false;
};

// The budget of all files of this process. It is not thread-safe.
MemoryBudget& GetProcessMemoryBudget();

}  // namespace suvi
