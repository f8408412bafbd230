// The system's clocks. The switch core is told the time, and must not include this.
#pragma once

#include <ctime>

#include "base/units.h"

namespace suvi {

inline TimePoint GetMonotonicTime() { return std::chrono::steady_clock::now(); }

inline Duration GetUnixTime() { return std::chrono::system_clock::now().time_since_epoch(); }

constexpr timespec ToTimespec(Duration duration) {
  return {.tv_sec = duration / std::chrono::seconds(1),
          .tv_nsec = (duration % std::chrono::seconds(1)).count()};
}

constexpr Duration ToDuration(const timespec& value) {
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
}

// The time is absolute, so a process that was stopped meanwhile does not oversleep.
inline void SleepUntil(TimePoint time) {
  const timespec end = ToTimespec(time.time_since_epoch());
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, nullptr);
}

}  // namespace suvi
