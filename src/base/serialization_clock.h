#pragma once

#include "base/units.h"

namespace suvi {

// When a link that serializes in order of arrival becomes free. Each result is rounded up to a
// whole nanosecond, and the error does not accumulate while the link stays busy.
class SerializationClock {
 public:
  explicit SerializationClock(TimePoint end_time = {}) : end_time_(end_time) {}

  [[nodiscard]] TimePoint end_time() const { return end_time_; }

  // The link is not free before `time`.
  void AdvanceTo(TimePoint time) {
    if (time >= end_time_) *this = SerializationClock(time);
  }

  // Appends `duration` to the busy time, and returns the new end_time().
  TimePoint Append(ExactDuration duration) {
    const ExactDuration remainder = duration - rounding_error_;
    const Duration rounded = std::chrono::ceil<Duration>(remainder);
    rounding_error_ = rounded - remainder;
    return end_time_ += rounded;
  }

 private:
  TimePoint end_time_;
  // The exact end lies this much before end_time_. Less than 1 ns.
  ExactDuration rounding_error_{};
};

}  // namespace suvi
