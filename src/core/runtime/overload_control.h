#pragma once

#include <algorithm>
#include <utility>

#include "core/runtime/switch_limits.h"

namespace suvi {

// Detects a lasting shortage of CPU time; see journal/overload-service-limits.md. A single stall is
// none.
//
// A switch that keeps running late sets kOverloadFlag in the records that pass it. The ingress ToRs
// then send and accept only what the fabric serves; see RackWindow and AdmissionLedger.
class OverloadControl {
 public:
  explicit OverloadControl(const SwitchLimits& limits) : limits_(limits) {}

  void BeginBatch(Duration lateness) {
    const double sample =
        std::exchange(batch_lateness_periods_, std::max(ToPeriods(lateness), 0.0));
    mean_lateness_periods_ +=
        kGain * (std::min(sample, kMaxSamplePeriods) - mean_lateness_periods_);
    marked_fraction_ *= 1 - kReportGain;
    remaining_batch_count_ = is_overloaded() || marked_fraction_ > kMaxMarkedFraction
                                 ? kHoldDownBatchCount
                                 : std::max(remaining_batch_count_ - 1, 0);
    overflow_batch_count_ = std::max(overflow_batch_count_ - 1, 0);
  }

  // See LongCycleControl.
  void SetLongCycle(bool is_long) { is_cycle_long_ = is_long; }

  // A neighbor reports that its socket has dropped datagrams of this switch.
  void RecordSocketOverflow() { overflow_batch_count_ = kHoldDownBatchCount; }

  // A datagram arrived `wait` before the batch began.
  void RecordDatagramWait(Duration wait) {
    batch_lateness_periods_ =
        std::max(batch_lateness_periods_, ToPeriods(wait - limits_.batch_interval));
  }

  // A report has reached this ToR, with or without kOverloadFlag.
  void RecordReport(bool is_marked) {
    marked_fraction_ += kReportGain * (static_cast<double>(is_marked) - marked_fraction_);
  }

  [[nodiscard]] bool is_overloaded() const { return mean_lateness_periods_ > kToleratedPeriods; }
  // Whether this ToR, or a large part of its traffic's paths, have recently been short of CPU time.
  [[nodiscard]] bool is_fabric_overloaded() const { return remaining_batch_count_ > 0; }
  // Whether they still are.
  [[nodiscard]] bool is_fabric_late() const {
    return remaining_batch_count_ == kHoldDownBatchCount;
  }
  [[nodiscard]] bool is_cycle_long() const { return is_cycle_long_; }
  // Whether that shortage has recently lost copies, and not only delayed them.
  [[nodiscard]] bool is_losing_copies() const {
    return is_fabric_overloaded() && overflow_batch_count_ > 0;
  }

 private:
  static constexpr double kToleratedPeriods = 0.25;
  // Together they keep one stall, however long, within kToleratedPeriods.
  static constexpr double kGain = 1.0 / 8;
  static constexpr double kMaxSamplePeriods = 1.9;
  // For each report, and for each batch, so that the fraction decays without reports.
  static constexpr double kReportGain = 1.0 / 32;
  static constexpr double kMaxMarkedFraction = 0.25;
  // Backpressure ends the lateness, and must outlast that by a few round trips.
  static constexpr int kHoldDownBatchCount = 32;

  [[nodiscard]] double ToPeriods(Duration duration) const {
    return ToSeconds(duration) / ToSeconds(limits_.probe_period);
  }

  const SwitchLimits& limits_;
  double mean_lateness_periods_ = 0;
  // The current batch's own, or its oldest datagram's wait beyond the batch interval. It joins the
  // mean when the next batch begins.
  double batch_lateness_periods_ = 0;
  double marked_fraction_ = 0;
  int remaining_batch_count_ = 0;
  int overflow_batch_count_ = 0;
  bool is_cycle_long_ = false;
};

}  // namespace suvi
