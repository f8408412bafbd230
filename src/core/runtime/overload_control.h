#pragma once

#include <algorithm>
#include <limits>
#include <utility>

#include "core/runtime/switch_limits.h"
#include "core/wire/record.h"

namespace suvi {

// Turns a lasting shortage of CPU time into backpressure; see journal/overload.md.
//
// A late switch catches up, which makes its next batch longer. If all switches of a machine do
// that, the batches grow until they outlast the dead interval. So a switch that keeps running late
// reports the wait in its socket as queue delay, and a ToR also takes less from its hosts. A single
// stall does neither.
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
  }

  // A report has reached this ToR, with or without kOverloadFlag.
  void RecordReport(bool is_marked) {
    marked_fraction_ += kReportGain * (static_cast<double>(is_marked) - marked_fraction_);
  }

  // The datagram that is read next arrived `wait` before the batch began.
  void BeginDatagram(Duration wait) {
    const double periods = ToPeriods(wait - limits_.batch_interval);
    batch_lateness_periods_ = std::max(batch_lateness_periods_, periods);
    if (!is_overloaded()) return;
    const double targets = std::clamp(kQueueTargetsPerPeriod * periods, 0.0, kMaxQueueTargets);
    input_delay_ = static_cast<uint8_t>(targets * kDelayUnitsPerTarget);
  }
  void FinishDatagram() { input_delay_ = 0; }

  [[nodiscard]] bool is_overloaded() const { return mean_lateness_periods_ > kToleratedPeriods; }
  // Whether this ToR, or a large part of its traffic's paths, have recently been short of CPU time.
  [[nodiscard]] bool is_fabric_overloaded() const { return remaining_batch_count_ > 0; }

  // How far scheduling may shift two copies against each other: the switches on their paths are
  // probably as late as this one.
  [[nodiscard]] Duration GetExpectedLag() const {
    return std::chrono::duration_cast<Duration>(
        limits_.dead_interval * std::min(mean_lateness_periods_ / kToleratedPeriods, 1.0));
  }

  // The queue_delay that the records of the current datagram have at least.
  [[nodiscard]] uint8_t input_delay() const { return input_delay_; }

  // The part of its hosts' link rates, and so of their ingress buffers, that a ToR admits.
  [[nodiscard]] double GetAdmittedFraction() const {
    return std::clamp(1 + kToleratedPeriods - mean_lateness_periods_, kMinAdmittedFraction, 1.0);
  }

  // The bytes that a small packet counts as. It takes as much CPU time as a full one, so a limit in
  // bytes alone would still admit more of them than the switches can carry.
  [[nodiscard]] size_t GetMinCharge() const {
    if (!is_overloaded()) return 0;
    const size_t full_size = std::min<size_t>(limits_.host_mtu, kStandardMtu);
    return static_cast<size_t>((1 - GetAdmittedFraction()) * static_cast<double>(full_size));
  }

  // What a host link of `rate` may deliver in one batch.
  [[nodiscard]] double GetInputBudget(Rate rate) const {
    if (!is_overloaded()) return std::numeric_limits<double>::infinity();
    return GetAdmittedFraction() * rate.GetBytesIn(limits_.probe_period);
  }
  // The bytes that a small packet takes from that `budget`.
  [[nodiscard]] double GetMinInputCharge(double budget) const {
    return std::min(static_cast<double>(GetMinCharge()), budget / kMinSmallPacketsPerBatch);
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
  static constexpr double kMinAdmittedFraction = 0.125;
  static constexpr size_t kStandardMtu = 1500;
  // A slow link's budget is one or two full packets. This many fill its smallest ingress buffer.
  static constexpr double kMinSmallPacketsPerBatch = 24;
  // The window law halves a rate after a wait of half a period, and leaves a twentieth at the most.
  static constexpr double kQueueTargetsPerPeriod = 12;
  static constexpr double kMaxQueueTargets = 9;

  [[nodiscard]] double ToPeriods(Duration duration) const {
    return ToSeconds(duration) / ToSeconds(limits_.probe_period);
  }

  const SwitchLimits& limits_;
  double mean_lateness_periods_ = 0;
  double marked_fraction_ = 0;
  int remaining_batch_count_ = 0;
  // The current batch's own, or its oldest datagram's wait beyond the batch interval. It joins the
  // mean when the next batch begins.
  double batch_lateness_periods_ = 0;
  uint8_t input_delay_ = 0;
};

}  // namespace suvi
