#pragma once

#include <algorithm>
#include <utility>

#include "core/runtime/switch_limits.h"

namespace suvi {

// A token bucket for one direction of a link that is served in batches.
//
// It holds two batch intervals of bytes. A link also gets back what a late batch kept it from
// sending, since a real wire does not wait for the scheduler; after a pause of more than the dead
// interval it gets back one probe period. A switch that runs only one batch between pauses gets the
// dead interval, which the WireSchedule dates ahead.
class Shaper {
 public:
  [[nodiscard]] double budget() const { return budget_; }

  // A link that sends only once in `spacing` has that as its batch interval.
  void Refill(Rate rate, Duration elapsed, const SwitchLimits& limits, Duration spacing = {}) {
    const Duration batch_interval = std::max({limits.batch_interval, spacing, kMinBatchInterval});
    const bool is_pause = elapsed > limits.dead_interval;
    const bool was_pause = std::exchange(is_after_pause_, is_pause);
    const Duration pause_depth = was_pause ? limits.dead_interval : limits.probe_period;
    const Duration longest = std::max(is_pause ? pause_depth : elapsed, batch_interval);
    // An idle switch sleeps for up to a probe period without being late.
    const bool can_be_late =
        idle_time_ < batch_interval || elapsed > limits.probe_period + batch_interval;
    const Duration depth =
        batch_interval +
        (can_be_late ? std::clamp(elapsed, batch_interval, longest) : batch_interval);
    budget_ = std::min(budget_ + rate.GetBytesIn(elapsed), rate.GetBytesIn(depth));
    idle_time_ = std::min(idle_time_ + elapsed, batch_interval);
  }

  // For a driver that is never late by more than `lead_time`.
  void RefillExactly(Rate rate, Duration elapsed, Duration lead_time) {
    budget_ = std::min(budget_ + rate.GetBytesIn(elapsed), 1 + rate.GetBytesIn(lead_time));
  }

  // Returns the bytes that were charged. Probes are sent even without budget, so the debt has a
  // bound.
  double Consume(size_t byte_count) {
    const double charged_size = std::min(static_cast<double>(byte_count), budget_ + kMaxDebt);
    budget_ -= charged_size;
    return charged_size;
  }
  void MarkInUse() { idle_time_ = {}; }

 private:
  static constexpr Duration kMinBatchInterval = std::chrono::microseconds(10);
  static constexpr double kMaxDebt = 65536;

  double budget_ = 0;
  // From the last use to the previous batch, up to one batch interval.
  Duration idle_time_ = std::chrono::hours(1);
  bool is_after_pause_ = false;
};

}  // namespace suvi
