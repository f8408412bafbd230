// A switch's batches can have a lower scheduler weight than its heartbeats.
//
// A thread inherits its creator's nice value, and cannot lower it without a privilege. So a switch
// starts with at most kMaxStartNiceIncrement, and raises the value of its main thread to that of an
// environment variable once the heartbeat thread exists.
#pragma once

#include <sys/resource.h>

#include <cstdlib>

namespace suvi {

inline constexpr int kMaxStartNiceIncrement = 3;
inline constexpr const char* kBatchNiceVariable = "SUVI_BATCH_NICE";

// For the main thread.
inline void ApplyBatchNiceValue() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  if (const char* const value = std::getenv(kBatchNiceVariable))
    setpriority(PRIO_PROCESS, 0, static_cast<int>(std::strtol(value, nullptr, 10)));
}

}  // namespace suvi
