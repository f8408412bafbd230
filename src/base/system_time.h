// The system's clocks. The switch core is told the time, and must not include this.
#pragma once

#include <ctime>

#include "base/units.h"

namespace suvi {

constexpr timespec ToTimespec(Duration duration) {
  return {.tv_sec = duration / std::chrono::seconds(1),
          .tv_nsec = (duration % std::chrono::seconds(1)).count()};
}

constexpr Duration ToDuration(const timespec& value) {
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
}

// std::chrono's clocks would touch two more pages, of libstdc++, after each wake-up.
inline Duration ReadClock(clockid_t clock) {
  timespec time;
  clock_gettime(clock, &time);
  return ToDuration(time);
}

inline TimePoint GetMonotonicTime() { return TimePoint(ReadClock(CLOCK_MONOTONIC)); }

inline Duration GetUnixTime() { return ReadClock(CLOCK_REALTIME); }

// The time is absolute, so a process that was stopped meanwhile does not oversleep.
inline void SleepUntil(TimePoint time) {
  const timespec end = ToTimespec(time.time_since_epoch());
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, nullptr);
}

}  // namespace suvi
