#pragma once

#include "balance/hop_selector.h"

namespace suvi {

// The round trip to one rack and its spread over the paths, estimated as in RFC 6298.
class PathDelay {
 public:
  explicit PathDelay(const SwitchLimits& limits)
      : smoothed_(limits.round_trip),
        deviation_(limits.round_trip / 8),
        min_difference_(2 * limits.batch_interval) {}

  [[nodiscard]] Duration round_trip() const { return smoothed_; }
  [[nodiscard]] PathTiming GetTiming() const {
    return {smoothed_, std::max(4 * deviation_, min_difference_)};
  }

  void RecordSample(Duration round_trip) {
    // One copy that sat out a pause must not distort the estimate for long.
    round_trip = std::min(round_trip, 4 * smoothed_ + min_difference_);
    deviation_ += (std::chrono::abs(round_trip - smoothed_) - deviation_) / 16;
    smoothed_ += (round_trip - smoothed_) / 16;
  }

 private:
  Duration smoothed_;
  Duration deviation_;
  // Batching alone can shift two packets against each other by this much.
  Duration min_difference_;
};

}  // namespace suvi
