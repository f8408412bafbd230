#include "core/link/send_rate.h"

#include <algorithm>
#include <cmath>

namespace suvi {
namespace {

// A shorter delay than this part of a period counts as an empty queue.
constexpr int kEmptyDelayDivisor = 4;
// The limit removes the queue's excess in this time, which is over twice the feedback delay.
constexpr int kControlPeriods = 8;
// Of the received rate, and of the previous limit.
constexpr double kMinRateFactor = 0.25;
constexpr double kSmallRateStep = 0.6;
// A link that has sent a smaller part of its limit had too little to send.
constexpr double kMinUsedFraction = 0.7;
// The received rate is a mean of about four periods.
constexpr double kRateDecay = 0.75;
// Each drain leaves the underlay idle for about half a period.
constexpr int kDrainIntervalPeriods = 48;
// A delay this far above the target begins one at once. The limit itself overshoots by a period.
constexpr int kMaxExcessPeriods = 2;
constexpr int kDrainTimeoutPeriods = 8;
// The limit's first step while the queue is empty. Each further one is this much larger.
constexpr double kGrowthStep = 1.0 / 32;
// An unused limit would admit the next burst whole. So it grows only to this multiple of the
// received rate, until so many measurements in a row have shown that the shortage is over.
constexpr double kMaxUnusedFactor = 1.25;
constexpr int kMinLastingEmptyCount = 16;
// Less than any probe.
constexpr double kMinBytesPerPeriod = 16;
// With a period of jitter, the probe still arrives within the dead interval.
constexpr double kMaxProbeWaitPeriods = kDeadIntervalPeriods - 2.5;
// Probes that kept the queue shorter would hide it from the ProbePacer, whose fallback saves more.
constexpr int kMaxProbeQueuePeriods = 2 * kDeadIntervalPeriods;
// A queue above the dead interval that the limit and the fallback have not removed in this time is
// the probes' own.
constexpr int kMaxLongQueuePeriods = 128;

// A neighbor's timestamps can have any value, and sums of these durations must not overflow.
Duration ConvertDifference(uint64_t tick_count) {
  constexpr int64_t kMaxTickCount = int64_t{1} << 48;
  return ProbeTicks(std::clamp(static_cast<int64_t>(tick_count), -kMaxTickCount, kMaxTickCount));
}

}  // namespace

void SendRate::ApplyLimit(TimePoint now, PortStatus& status) {
  // A link whose round trip is long sends only once in a period.
  const Duration depth = period() + 2 * limits_->batch_interval;
  budget_ = std::min(budget_ + limit_->GetBytesIn(now - std::exchange(refill_time_, now)),
                     limit_->GetBytesIn(depth));
  // Probes are sent without budget, so the debt has a bound.
  budget_ = std::max(budget_, -static_cast<double>(limits_->max_record_size));
  status.rate = std::min(status.rate, *limit_);
  status.send_budget = std::min(status.send_budget, budget_);
}

bool SendRate::IsOverrun() const { return lasting_delay_ > kMaxExcessPeriods * period(); }

bool SendRate::DefersProbe(Duration time_since_probe, bool has_waiting_data) const {
  if (time_since_probe >= kMaxProbeWaitPeriods * period()) return false;
  return are_probes_excessive_ || lasting_delay_ > kMaxProbeQueuePeriods * period() ||
         (has_waiting_data && limit_ && -budget_ > limit_->GetBytesIn(period()));
}

void SendRate::HandleProbe(const Probe& probe, Duration round_trip, size_t datagram_size,
                           TimePoint now) {
  datagram_size_ = datagram_size;
  if (probe.times.echo <= used_echo_ || !MeasureReceivedRate(probe)) return;
  used_echo_ = probe.times.echo;
  const Duration delay = MeasureQueueDelay(probe.times, round_trip);
  // A stall of the underlay delays one echo, and a queue delays them all.
  const bool is_rising = delay >= previous_delay_;
  lasting_delay_ = std::min(delay, std::exchange(previous_delay_, delay));
  short_delay_count_ = 2 * delay < GetTargetDelay() ? short_delay_count_ + 1 : 0;
  UpdateProbeExcess(round_trip, now);
  if (!limit_) {
    needs_full_datagrams_ = lasting_delay_ > period() / 2;
    if (lasting_delay_ <= period() || !is_rising) return;
  }
  if (UpdateDrain(lasting_delay_, round_trip, now)) UpdateLimit(delay, is_rising, now);
}

// A failed drain takes the probes' standing queue for the path, so min_round_trip_ cannot show it.
void SendRate::UpdateProbeExcess(Duration round_trip, TimePoint now) {
  shortest_round_trip_ = std::min(shortest_round_trip_, round_trip);
  if (round_trip - shortest_round_trip_ <= kDeadIntervalPeriods * period()) short_queue_time_ = now;
  are_probes_excessive_ |= limit_ && now - short_queue_time_ > kMaxLongQueuePeriods * period();
}

Duration SendRate::MeasureQueueDelay(const ProbeTimes& times, Duration round_trip) {
  const Duration one_way_delay = ConvertDifference(times.timestamp - times.echo_delay - times.echo);
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  // One direction has at most the round trip's excess. That bound also follows the clocks' drift.
  min_one_way_delay_ =
      std::clamp(min_one_way_delay_, one_way_delay - (round_trip - min_round_trip_), one_way_delay);
  return one_way_delay - min_one_way_delay_;
}

bool SendRate::MeasureReceivedRate(const Probe& probe) {
  const Duration duration = ConvertDifference(probe.times.timestamp - received_timestamp_);
  if (duration < period() / 2 || probe.received_byte_count < received_byte_count_) return false;
  recent_duration_ = std::chrono::duration_cast<Duration>(kRateDecay * recent_duration_) + duration;
  recent_byte_count_ = kRateDecay * recent_byte_count_ +
                       static_cast<double>(probe.received_byte_count - received_byte_count_);
  received_timestamp_ = probe.times.timestamp;
  received_byte_count_ = probe.received_byte_count;
  return true;
}

// A slower link has a higher target, so the links of one queue converge on equal rates.
Duration SendRate::GetTargetDelay() const {
  const double ratio = link_rate_.bits_per_second() / limit_.value_or(link_rate_).bits_per_second();
  return std::chrono::duration_cast<Duration>(period() * (0.5 + std::log2(ratio) / 8));
}

Rate SendRate::GetReceivedRate() const {
  return Rate::FromBitsPerSecond(8 * recent_byte_count_ / ToSeconds(recent_duration_));
}

bool SendRate::UpdateDrain(Duration queue_delay, Duration round_trip, TimePoint now) {
  const TimePoint deadline = now + kDrainTimeoutPeriods * period() + 2 * round_trip;
  if (queue_delay < period() / kEmptyDelayDivisor) {
    empty_time_ = now;
    drain_.reset();
  } else if (!drain_) {
    if (!limit_ || queue_delay > GetTargetDelay() + kMaxExcessPeriods * period() ||
        now - empty_time_ > kDrainIntervalPeriods * period()) {
      drain_ = {limit_.value_or(link_rate_), queue_delay, queue_delay, deadline};
    }
  } else if (queue_delay < drain_->min_delay - period() / kEmptyDelayDivisor) {
    drain_ = {limit_.value_or(link_rate_), queue_delay, queue_delay, deadline};
  } else if (queue_delay > drain_->max_delay + period()) {
    drain_->max_delay = queue_delay;
    drain_->deadline = deadline;
  } else if (now > drain_->deadline) {
    const Duration path_delay = std::min(drain_->min_delay, queue_delay);
    min_one_way_delay_ += path_delay;
    min_round_trip_ += path_delay;
    previous_delay_ -= path_delay;
    empty_time_ = now;
    SetLimit(std::exchange(drain_, std::nullopt)->previous_limit);
    return false;
  }
  return true;
}

void SendRate::UpdateLimit(Duration queue_delay, bool is_rising, TimePoint now) {
  const Duration target = drain_ ? -period() / 2 : GetTargetDelay();
  const Duration horizon = kControlPeriods * period() + 2 * min_round_trip_;
  const double factor =
      std::max(1 + ToSeconds(target - queue_delay) / ToSeconds(horizon), kMinRateFactor);
  double rate = factor * GetReceivedRate().bytes_per_second();
  // Under one full datagram a period, a lower limit saves no datagram, and may not shorten the
  // queue. There it falls only in steps, and only while nothing else has stopped the queue's
  // growth.
  const double step_rate =
      (is_rising ? kSmallRateStep : 1) * limit_.value_or(link_rate_).bytes_per_second();
  rate = std::max(rate,
                  std::min(step_rate, static_cast<double>(datagram_size_) / ToSeconds(period())));
  if (!limit_) {
    budget_ = 0;
    refill_time_ = now;
  } else if (factor >= 1) {
    // The link may have had little to send, and the received rate lags behind the limit.
    const double growth = (factor - 1) / 2 + std::max(short_delay_count_ - 2, 0) * kGrowthStep;
    const double max_rate = short_delay_count_ < kMinLastingEmptyCount
                                ? std::max(limit_->bytes_per_second(),
                                           kMaxUnusedFactor * GetReceivedRate().bytes_per_second())
                                : HUGE_VAL;
    rate = std::max(rate, std::min(limit_->bytes_per_second() * (1 + growth), max_rate));
  } else if (queue_delay < period() && rate < kMinUsedFraction * limit_->bytes_per_second()) {
    // Such a delay would begin no limit, and must not cut one to what the link happened to send.
    rate = std::max(rate, factor * limit_->bytes_per_second());
  }
  SetLimit(Rate::FromBitsPerSecond(8 * std::max(rate, kMinBytesPerPeriod / ToSeconds(period()))));
}

void SendRate::SetLimit(Rate rate) {
  limit_ = rate;
  if (*limit_ >= link_rate_) {
    limit_.reset();
    are_probes_excessive_ = false;
    needs_full_datagrams_ = false;
    drain_.reset();
  }
}

}  // namespace suvi
