#pragma once

#include <algorithm>

#include "core/runtime/switch_limits.h"

namespace suvi {

// How far a copy may lag behind later ones before a ToR's channels take it for lost.
//
// Two signals widen it (RFC 8985, section 6.2): a duplicate at an egress ToR, which proves that a
// retransmission was spurious (RFC 3522), and a packet that was late by over half the window, which
// warns of that at no cost. Each at most doubles it for one delay spike, so a single long pause
// hardly slows the repair of later losses.
class ReorderWindow {
 public:
  explicit ReorderWindow(const SwitchLimits& limits) : limits_(limits) {}

  [[nodiscard]] Duration size() const { return limits_.min_reorder_window + extension_; }

  void RecordRetransmission(TimePoint now) { expects_duplicate_ |= now >= round_end_; }

  void RecordDuplicate(TimePoint now) {
    if (!std::exchange(expects_duplicate_, false)) return;
    round_end_ = now + size();
    GrowTo(Duration::max());
  }

  // A packet's round trip exceeded its rack's by `lateness`.
  void RecordLateness(Duration lateness, TimePoint now) {
    if (2 * lateness <= size() || now < spike_end_) return;
    spike_end_ = now + lateness;
    GrowTo(2 * lateness);
  }

  void EndPeriod() { extension_ -= extension_ / kDecayPeriods; }

 private:
  // The time constant with which the window returns to min_reorder_window.
  static constexpr int kDecayPeriods = 256;
  // Every real loss waits for the whole window. A switch that holds copies for longer than this is
  // avoided after the first few, so waiting for those saves little.
  static constexpr int kMaxPeriods = 64;

  // The last bound keeps a channel's requests well within the egress ToR's give_up_timeout.
  void GrowTo(Duration target) {
    const Duration limit =
        std::min({std::max(2 * size(), limits_.probe_period), kMaxPeriods * limits_.probe_period,
                  limits_.give_up_timeout / 2});
    extension_ = std::max(std::min(target, limit) - limits_.min_reorder_window, extension_);
  }

  const SwitchLimits& limits_;
  Duration extension_{};
  // A retransmission from this time on has waited for the current size.
  TimePoint round_end_;
  // Late packets before this time belong to a spike that has been counted.
  TimePoint spike_end_;
  bool expects_duplicate_ = false;
};

}  // namespace suvi
