#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace suvi {

// Limits the copies that the channels of one class to one rack have in the fabric, while switches
// on the way are short of CPU time; see journal/overload-service-limits.md. A channel's own window
// cannot do that: sparse traffic has one packet in each of thousands of channels. It counts copies,
// since the CPU time for one hardly depends on its size.
//
// A report is *late* if it is marked with kOverloadFlag and its round trip exceeds a target. From
// the first one on, the window moves in each round trip to what the rack served in the target time,
// plus one copy, which makes racks converge to equal rates (as in FAST TCP). It has no effect on a
// path that is only long, congested or stalled once, since no report is marked there.
//
// The size does not apply while the ports' own limits bound the flight. In a general overload a
// round trip mostly waits for others' packets, so a slightly later path would lose its whole share.
//
// Reports can be too late to stop a sudden overload. So the flight also stops growing while no
// report has arrived for the target time.
//
// A switch can be late whatever it is sent, as under a CPU quota. So neither rule applies while the
// ToR has few copies in flight to all racks together.
class RackWindow {
 public:
  // Copies that are always allowed.
  static constexpr double kMinSize = 2;

  // For all windows of a ToR.
  struct Common {
    size_t min_flight_count = 0;
    size_t flight_count = 0;
    // AdmissionLedger limits every host port to the fabric's service.
    bool are_ports_limited = false;
  };

  explicit RackWindow(Common& common) : common_(common) {}

  // Whether the latest report was late.
  [[nodiscard]] bool is_late() const { return is_late_; }
  [[nodiscard]] bool HasCapacity(TimePoint now, Duration target) const {
    const bool has_size = now < expiry_time_ && !common_.are_ports_limited;
    return (now < wait_start_ + target && (!has_size || flight_count_ < size_)) ||
           flight_count_ < kMinSize || common_.flight_count < common_.min_flight_count;
  }

  void RecordSent(TimePoint now) {
    if (flight_count_++ == 0) wait_start_ = now;
    ++common_.flight_count;
  }
  void RecordLeftFabric() {
    --flight_count_;
    --common_.flight_count;
  }
  [[nodiscard]] uint32_t flight_count() const { return flight_count_; }

  // A report has just taken `arrival_count` copies out of the flight.
  void RecordReport(uint32_t arrival_count, bool is_marked, Duration round_trip, Duration target,
                    TimePoint now) {
    wait_start_ = now;
    is_late_ = is_marked && round_trip > target && arrival_count > 0;
    const double used_size = flight_count_ + arrival_count;
    if (now >= expiry_time_) {
      if (!is_late_) return;
      size_ = used_size;
    } else if (is_late_) {
      size_ = std::min(size_, used_size);
    }
    if (is_marked) expiry_time_ = now + kExpiryRoundTrips * std::max(round_trip, target);
    const double factor =
        is_marked ? std::clamp(ToSeconds(target) / ToSeconds(round_trip), kMinFactor, kMaxFactor)
                  : kMaxFactor;
    size_ = std::max(size_ + arrival_count * (factor - 1 + 1 / used_size), kMinSize);
  }

 private:
  // Of the size, in one round trip.
  static constexpr double kMinFactor = 0.5;
  static constexpr double kMaxFactor = 2;
  // The limit ends after this many without a marked report.
  static constexpr int kExpiryRoundTrips = 2;

  Common& common_;
  // Applies until expiry_time_.
  double size_ = kMinSize;
  TimePoint expiry_time_ = TimePoint::min();
  // Of the latest report, or of the first copy since the flight was empty.
  TimePoint wait_start_;
  uint32_t flight_count_ = 0;
  bool is_late_ = false;
};

}  // namespace suvi
