#pragma once

#include <algorithm>
#include <optional>

#include "base/counter.h"
#include "base/file_descriptor.h"
#include "base/units.h"

namespace suvi {

// The CPU time without progress after which a switch hangs.
inline Duration GetMaxStepCpuTime(Duration probe_period) {
  return std::max<Duration>(probe_period / 4, std::chrono::milliseconds(2));
}

// Runs `function` in a child process that shares the caller's memory, and waits for its exit.
// Returns false if there is no child. For the watched thread of a HangDetector, which meanwhile
// hangs only if the child sleeps.
bool RunChildProcess(int (*function)(void*), void* argument);

// Lets another thread tell whether the *watched* thread, which constructs the object, hangs or only
// waits for a core. Without progress, the first sleeps or uses CPU time, and the second does
// neither. Only the kernel knows that, so the detector reads the thread's CPU clock and its status
// in /proc.
class HangDetector {
 public:
  HangDetector();

  [[nodiscard]] const FileDescriptor& status_file() const { return status_file_; }

  // For the watched thread. `time` is the present, or the end of a sleep that it begins.
  void RecordProgress(TimePoint time) { progress_time_.Set(time); }
  // Makes the first IsHung call after a hang exact, unless the thread has waited meanwhile. Returns
  // the thread's CPU time.
  Duration SampleCpuTime();
  [[nodiscard]] Duration GetCpuTime() const;

  // For the other thread. A hang takes over `timeout`. A busy one also takes `max_cpu_time`.
  bool IsHung(TimePoint now, Duration timeout, Duration max_cpu_time);

 private:
  struct Sample {
    TimePoint progress_time;
    Duration cpu_time{};
    // Empty if the thread was asleep.
    std::optional<uint64_t> sleep_count;
  };

  [[nodiscard]] TimePoint GetProgressTime() const;
  // Returns how often the thread has slept, or nothing unless it is runnable.
  [[nodiscard]] std::optional<uint64_t> ReadSleepCount() const;

  clockid_t cpu_clock_ = 0;
  FileDescriptor status_file_;
  SharedValue<TimePoint> progress_time_;
  // The monotonic time less the CPU time, at SampleCpuTime. It never decreases.
  SharedValue<TimePoint> idle_time_;
  // Its cpu_time is the most that the thread can have used until its progress_time.
  Sample sample_;
};

}  // namespace suvi
