#pragma once

#include <algorithm>
#include <thread>

#include "base/system_time.h"
#include "base/units.h"

namespace suvi {

// Polls `condition` until it holds or `timeout` has passed, and returns its last value. The
// interval is an eighth of the time already spent, so short waits end promptly and long ones cost
// little.
template <typename Condition>
bool WaitUntil(Duration timeout, Condition condition) {
  const TimePoint start_time = GetMonotonicTime();
  while (!condition()) {
    const Duration elapsed = GetMonotonicTime() - start_time;
    if (elapsed >= timeout) return false;
    std::this_thread::sleep_for(std::clamp<Duration>(elapsed / 8, std::chrono::microseconds(100),
                                                     std::chrono::milliseconds(50)));
  }
  return true;
}

}  // namespace suvi
