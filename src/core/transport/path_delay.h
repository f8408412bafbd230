#pragma once

#include <utility>

#include "core/runtime/path_timing.h"
#include "core/runtime/switch_context.h"

namespace suvi {

// The round trips of the packets that one acknowledgment reports as received.
struct RoundTrips {
  void Add(Duration round_trip) {
    total += round_trip;
    longest = std::max(longest, round_trip);
    ++count;
  }

  Duration total{};
  Duration longest{};
  int count = 0;
};

// The round trip to one rack and its spread over the paths, estimated as in RFC 6298.
class PathDelay {
 public:
  explicit PathDelay(const SwitchLimits& limits)
      : limits_(&limits),
        smoothed_(limits.round_trip),
        deviation_(limits.round_trip / 8),
        mean_(limits.round_trip + limits.batch_interval),
        unqueued_(limits.round_trip) {}

  // Midway between the fastest path and the slowest.
  [[nodiscard]] Duration round_trip() const { return smoothed_; }
  // Without the time in link queues. The unit of the path's timers.
  [[nodiscard]] Duration GetBaseRoundTrip() const {
    return std::max(unqueued_, limits_->round_trip);
  }
  // The same without what the topology does not explain, such as late switches.
  [[nodiscard]] Duration GetNominalRoundTrip() const {
    return std::min(GetBaseRoundTrip(), limits_->max_round_trip);
  }
  // How long the average packet occupies a window, which therefore gives a rate of exactly its size
  // over this time (Little's law).
  [[nodiscard]] Duration mean_round_trip() const { return mean_; }
  [[nodiscard]] PathTiming GetTiming() const {
    return {smoothed_, std::max(4 * deviation_, GetMinDifference())};
  }

  // How much later than round_trip() a copy may be acknowledged. A queue that drains makes the
  // samples vary more than the paths do, so the round trip bounds this (RFC 8985, section 6.2).
  [[nodiscard]] Duration GetSpread() const {
    return std::min(2 * GetTiming().delay_difference, smoothed_);
  }
  // The factor by which buffers must grow to hold two round trips. Time in queues does not count,
  // since more packets would only lengthen them.
  [[nodiscard]] double GetBufferScale(const SwitchLimits& limits) const {
    return 2 * unqueued_ <= limits.repair_time
               ? 1
               : ToSeconds(2 * unqueued_) / ToSeconds(limits.repair_time);
  }
  // For RackWindow. It leaves the batches of overloaded switches long enough to be efficient.
  [[nodiscard]] Duration GetTargetRoundTrip() const { return unqueued_ + limits_->dead_interval; }
  // About round_trip() before the latest flight, which may have sat out a pause.
  [[nodiscard]] Duration GetUsualRoundTrip() const { return max_sample_ / kMaxSampleFactor; }
  // Limits `round_trip` to a few times the estimate.
  [[nodiscard]] Duration LimitSample(Duration round_trip) const {
    return std::min(round_trip, max_sample_);
  }

  // The rack's first answer shows whether its path has long links.
  void RecordAnswer(Duration round_trip) {
    if (std::exchange(has_answer_, true)) return;
    smoothed_ = unqueued_ = std::clamp(round_trip, limits_->round_trip, limits_->max_round_trip);
    deviation_ = smoothed_ / 8;
    mean_ = smoothed_ + limits_->batch_interval;
    max_sample_ = ComputeMaxSample();
  }

  // A report's echoed timestamp samples the fastest path. The last two are as in the report.
  void RecordEcho(TimePoint send_time, TimePoint now, uint8_t queue_delay,
                  bool has_overload_mark = false) {
    if (send_time >= max_sample_time_) {
      max_sample_ = ComputeMaxSample();
      max_sample_time_ = now;
    }
    const Duration round_trip = now - send_time;
    if (queue_delay <= kDelayUnitsPerTarget && !has_overload_mark) {
      unqueued_ += (LimitSample(round_trip) - unqueued_) / kHistoryWeight;
    }
    RecordSample(round_trip);
  }

  void RecordRoundTrips(const RoundTrips& round_trips) {
    const int count = round_trips.count;
    if (count == 0) return;
    mean_ += (LimitSample(round_trips.total / count) - mean_) * count / (count + kHistoryWeight);
    RecordSample(round_trips.longest);
  }

 private:
  // The weight of each estimate's history, in samples.
  static constexpr int kHistoryWeight = 16;
  static constexpr int kMaxSampleFactor = 4;

  // Batching alone can shift two packets against each other by this much.
  [[nodiscard]] Duration GetMinDifference() const { return 2 * limits_->batch_interval; }

  void RecordSample(Duration round_trip) {
    round_trip = LimitSample(round_trip);
    deviation_ += (std::chrono::abs(round_trip - smoothed_) - deviation_) / kHistoryWeight;
    smoothed_ += (round_trip - smoothed_) / kHistoryWeight;
  }

  [[nodiscard]] Duration ComputeMaxSample() const {
    return kMaxSampleFactor * smoothed_ + GetMinDifference();
  }

  const SwitchLimits* limits_;
  Duration smoothed_;
  Duration deviation_;
  Duration mean_;
  Duration unqueued_;
  // Copies that sat out a pause must not distort the estimates for long. The limit changes once in
  // a round trip, because each sample of that flight would otherwise raise it for the next.
  Duration max_sample_ = ComputeMaxSample();
  TimePoint max_sample_time_ = TimePoint::min();
  bool has_answer_ = false;
};

}  // namespace suvi
