#pragma once

#include <optional>

#include "core/runtime/switch_limits.h"

namespace suvi {

// Allows data on a link only while the neighbor is known to have been alive recently.
//
// An arrival proves that only for the time when it was sent, which a queue in the underlay can put
// many periods back. An echoed timestamp proves it on this switch's own clock. Holding data back
// also drains that queue; see journal/failure-detection.md. All times are on the driver's clock.
class SendLease {
 public:
  SendLease(const SwitchLimits& limits, TimePoint session_start_time)
      : period_(limits.probe_period), origin_(session_start_time) {}

  [[nodiscard]] bool AllowsData(TimePoint now) const { return !hold_time_ && now <= end_time_; }
  // Microseconds since the session began, modulo 2^32.
  [[nodiscard]] uint32_t GetTimestamp(TimePoint now) const {
    return (now - origin_) / std::chrono::microseconds(1);
  }

  // The neighbor has received the probe with `timestamp`.
  void HandleEcho(uint32_t timestamp, TimePoint now);
  // Call it once the batch's input is drained.
  void CheckExpiry(TimePoint now) {
    if (!hold_time_ && now > end_time_) hold_time_ = now;
  }

 private:
  Duration period_;
  TimePoint origin_;
  // The round trip that the link has without a queue.
  Duration base_round_trip_ = Duration::max();
  TimePoint end_time_ = kNever;
  // Since when data is held back.
  std::optional<TimePoint> hold_time_;
};

}  // namespace suvi
