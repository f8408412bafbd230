#pragma once

#include <algorithm>

#include "core/runtime/switch_limits.h"

namespace suvi {

// How far a copy may lag behind later ones before a ToR's channels take it for lost.
//
// A duplicate at an egress ToR proves that a retransmission was spurious (RFC 3522), and doubles
// the window (RFC 8985, section 6.2). All duplicates of one delay spike double it once, so a single
// long pause does not slow the repair of later losses. It needs no upper bound, because duplicates
// end when it exceeds the paths' real delay differences.
class ReorderWindow {
 public:
  explicit ReorderWindow(const SwitchLimits& limits) : limits_(limits) {}

  [[nodiscard]] Duration size() const { return limits_.min_reorder_window + extension_; }

  void RecordRetransmission(TimePoint now) { can_grow_ |= now >= round_end_; }

  void RecordDuplicate(TimePoint now) {
    if (!std::exchange(can_grow_, false)) return;
    round_end_ = now + size();
    extension_ += std::max(size(), limits_.probe_period);
  }

  void EndPeriod() { extension_ -= extension_ / kDecayPeriods; }

 private:
  // The time constant with which the window returns to min_reorder_window.
  static constexpr int kDecayPeriods = 256;

  const SwitchLimits& limits_;
  Duration extension_{};
  // A retransmission from this time on has waited for the current size.
  TimePoint round_end_;
  bool can_grow_ = false;
};

}  // namespace suvi
