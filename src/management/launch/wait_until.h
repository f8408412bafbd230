#pragma once

#include <algorithm>
#include <functional>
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
    const Duration interval = std::clamp<Duration>(elapsed / 8, std::chrono::microseconds(100),
                                                   std::chrono::milliseconds(50));
    std::this_thread::sleep_for(std::min(interval, timeout - elapsed));
  }
  return true;
}

// WaitUntil with a timeout that the caller has chosen. It may throw to cancel the wait.
using WaitFunction = std::function<bool(const std::function<bool()>& condition)>;

}  // namespace suvi
