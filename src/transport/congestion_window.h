#pragma once

#include <algorithm>

#include "runtime/switch_limits.h"

namespace suvi {

// Limits a channel's bytes in the fabric with DCTCP's law (RFC 8257): once a round trip, the window
// shrinks by half the smoothed fraction of marked packets, or grows if it was the limit. Below one
// packet it becomes a pacing rate. Loss does not shrink it, since loss here means a failure.
class CongestionWindow {
 public:
  explicit CongestionWindow(const SwitchLimits& limits)
      : packet_size_(static_cast<double>(limits.host_mtu)),
        size_(static_cast<double>(limits.initial_window)) {}

  [[nodiscard]] double size() const { return size_; }

  // Returns when the window allows another packet; kNever if an acknowledgment must come first.
  [[nodiscard]] TimePoint GetSendTime() const { return in_flight_ < size_ ? pacing_time_ : kNever; }

  void RecordSent(size_t byte_count, TimePoint now, Duration round_trip) {
    const auto bytes = static_cast<double>(byte_count);
    in_flight_ += bytes;
    peak_in_flight_ = std::max(peak_in_flight_, in_flight_);
    if (size_ < bytes) pacing_time_ = now + FromSeconds(ToSeconds(round_trip) * bytes / size_);
  }

  void RecordLeftFabric(size_t byte_count) { in_flight_ -= static_cast<double>(byte_count); }

  void RecordArrivals(uint32_t count, uint32_t marked_count, TimePoint now, Duration round_trip) {
    arrival_count_ += count;
    marked_count_ += marked_count;
    const bool is_first_mark = marked_count > 0 && !has_just_shrunk_;
    if (now < round_end_ && !is_first_mark) return;

    marked_fraction_ += kGain * (marked_count_ / arrival_count_ - marked_fraction_);
    has_just_shrunk_ = marked_count_ > 0;
    if (has_just_shrunk_) {
      // A window that was not used up says nothing about the path.
      const double used = std::min(size_, std::max(peak_in_flight_, packet_size_));
      size_ = std::max(used * (1 - marked_fraction_ / 2), packet_size_ * kMinWindowPackets);
      is_in_slow_start_ = false;
    } else if (peak_in_flight_ >= size_) {
      size_ += is_in_slow_start_ ? size_ : std::min(packet_size_, size_ / 2);
    }
    round_end_ = now + round_trip;
    arrival_count_ = 0;
    marked_count_ = 0;
    peak_in_flight_ = in_flight_;
  }

 private:
  static constexpr double kGain = 1.0 / 8;
  static constexpr double kMinWindowPackets = 1.0 / 8;

  double packet_size_;
  double size_;
  double in_flight_ = 0;
  double peak_in_flight_ = 0;
  double marked_fraction_ = 0.25;
  double arrival_count_ = 0;
  double marked_count_ = 0;
  TimePoint round_end_;
  TimePoint pacing_time_;
  bool has_just_shrunk_ = false;
  bool is_in_slow_start_ = true;
};

}  // namespace suvi
