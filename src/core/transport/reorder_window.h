#pragma once

#include <algorithm>

#include "core/runtime/switch_context.h"

namespace suvi {

// How far a packet may lag behind later ones before a ToR's channels resend it. Duplicates show
// that packets were late rather than lost, as on an overloaded machine, and widen it (RFC 8985,
// section 6.2). It never exceeds the time in which a failure is detected anyway.
class ReorderWindow {
 public:
  explicit ReorderWindow(const SwitchLimits& limits) : limits_(limits) {}

  [[nodiscard]] Duration size() const { return limits_.min_reorder_window + extension_; }

  void RecordDuplicate() { has_duplicates_ = true; }

  void EndPeriod() {
    extension_ = std::exchange(has_duplicates_, false)
                     ? std::min(extension_ + limits_.probe_period,
                                kMaxExtensionPeriods * limits_.probe_period)
                     : extension_ - extension_ / kDecayPeriods;
  }

 private:
  static constexpr int kMaxExtensionPeriods = kDeadIntervalPeriods - 1;
  static constexpr int kDecayPeriods = 256;

  const SwitchLimits& limits_;
  Duration extension_{};
  bool has_duplicates_ = false;
};

}  // namespace suvi
