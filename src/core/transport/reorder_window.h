#pragma once

#include <algorithm>

#include "core/transport/path_delay.h"

namespace suvi {

// How far a copy may lag behind later ones before the channels to one rack take it for lost.
//
// It is a multiple of the lag that the egress ToR has measured, so it widens before delay spikes
// cause retransmissions, and then shrinks linearly. Every real loss waits for the whole window, so
// faults and congestion must not widen it; see Egress::MeasureLag.
//
// Sparse traffic has too few samples for each rack. So a width that two racks have reached counts
// as that of the switches which all paths share, and applies to every rack, up to a
// small bound: the two may also be in one bad pod.
class ReorderWindow {
 public:
  // For all windows of a ToR.
  struct Common {
    const ReorderWindow* widest = nullptr;
    // Of the second widest.
    TimePoint end_time;
  };

  ReorderWindow(const SwitchLimits& limits, Common& common) : limits_(limits), common_(common) {}

  [[nodiscard]] Duration GetMinSize(const PathDelay& delay) const {
    return limits_.min_reorder_window.value_or(delay.GetBaseRoundTrip() / 2);
  }
  [[nodiscard]] Duration GetSize(const PathDelay& delay, TimePoint now) const {
    return GetMinSize(delay) + (std::max({end_time_, common_.end_time, now}) - now) / kDecayDivisor;
  }

  // A copy arrived after one that was sent `lag` later.
  void RecordLag(Duration lag, const PathDelay& delay, TimePoint now) {
    // The second bound keeps a channel's requests well within the egress ToR's give_up_timeout.
    const Duration max_size =
        std::min(kMaxPeriods * limits_.probe_period, limits_.give_up_timeout / 2);
    if (lag > max_size) return;
    if (now >= spike_end_time_) {
      Duration old_size = std::max(GetSize(delay, now), delay.GetBaseRoundTrip());
      // A window far below the lag has decayed before even the next of a series of spikes.
      if (now < spike_end_time_ + kSeriesLags * lag) old_size = std::max(old_size, spike_size_);
      spike_end_time_ = now + lag;
      spike_max_size_ = std::min(kMaxGrowthPerSpike * old_size, max_size);
      spike_size_ = {};
    }
    const Duration size = std::min(kLagFactor * lag, spike_max_size_);
    spike_size_ = std::max(spike_size_, size);
    end_time_ = std::max(end_time_, now + kDecayDivisor * (size - GetMinSize(delay)));
    if (common_.widest == this) return;
    const TimePoint widest_end_time = common_.widest != nullptr ? common_.widest->end_time_ : now;
    common_.end_time =
        std::max(common_.end_time,
                 std::min({end_time_, widest_end_time,
                           now + kDecayDivisor * kMaxCommonPeriods * limits_.probe_period}));
    if (end_time_ > widest_end_time) common_.widest = this;
  }

 private:
  // See journal/reorder-window.md for these values.
  static constexpr int kLagFactor = 3;
  // The window shrinks by one period in this many.
  static constexpr int kDecayDivisor = 16;
  // A hop that delays copies for longer than this is avoided after the first few, so waiting for
  // those saves little.
  static constexpr int kMaxPeriods = 64;
  // Beyond the minimum size.
  static constexpr int kMaxCommonPeriods = 8;
  // After one spike, however long, a loss is still repaired within 10 periods.
  static constexpr int kMaxGrowthPerSpike = 4;
  static constexpr int kSeriesLags = 2;

  const SwitchLimits& limits_;
  Common& common_;
  // When the size is back at its minimum.
  TimePoint end_time_;
  TimePoint spike_end_time_ = TimePoint::min();
  // The most that the latest spike may widen the window to, and what it has.
  Duration spike_max_size_{};
  Duration spike_size_{};
};

}  // namespace suvi
