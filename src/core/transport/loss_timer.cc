#include "core/transport/loss_timer.h"

namespace suvi {
namespace {

// Requests are 1 / kBackoffDivisor of the wait so far apart, and within a factor of kBackoffRange
// of the probe timeout. That is far gentler than doubling: a request has 3% of a full packet's
// size, and the failure that took a copy often takes the first request or its answer too.
constexpr int kBackoffDivisor = 8;
constexpr int kBackoffRange = 4;
// An interval is longer by up to 1 / kJitterDivisor, so that channels which failed together do not
// recover together.
constexpr int kJitterDivisor = 4;
// This many retries in a row rarely fail by random loss.
constexpr int kRetryCountWithoutJitter = 3;

}  // namespace

void LossTimer::RecordArrival(TimePoint send_time) {
  if (send_time < arrived_send_time_) return;
  arrived_send_time_ = send_time;
  arrived_round_trip_ = context_.now - send_time;
}

// A failed retry shows that the earlier copy was lost and not late, so each halves the window. Else
// a packet that several links lose in turn, as they learn of a size limit, waits for it each time.
Duration LossTimer::GetReorderWindow() const {
  return std::max(reorder_window_.GetSize(delay_, context_.now) / (1 << failed_retry_count_),
                  reorder_window_.GetMinSize(delay_));
}

void LossTimer::BeginLossDetection() {
  loss_time_ = kNever;
  // If even the record that overtook a copy was late, the paths can differ by as much again.
  const Duration lateness = std::max(arrived_round_trip_ - delay_.round_trip(), Duration());
  loss_delay_ =
      delay_.round_trip() + lateness + std::max({GetReorderWindow(), delay_.GetSpread(), lateness});
  // Among late switches, the report of a copy that has arrived can outlast any timer.
  min_lead_ = context_.overload.is_fabric_overloaded() ? context_.limits.dead_interval : Duration();
  if (!context_.overload.is_losing_copies()) return;
  // The lead then replaces the spread and the measured lags. Without an overflow, that would only
  // resend the copies of slower paths; see journal/overload-stragglers.md.
  loss_delay_ = std::min(
      loss_delay_, arrived_round_trip_ + std::max(min_lead_, reorder_window_.GetMinSize(delay_)));
}

bool LossTimer::CheckLoss(TimePoint send_time) {
  const TimePoint loss_time = send_time + loss_delay_;
  if (loss_time <= context_.now) return true;
  loss_time_ = std::min(loss_time_, loss_time);
  return false;
}

// A slow switch clocks the reports, and so the retries, and also the changes of routes around it.
// Without a random delay, every retry could meet the same transient route.
void LossTimer::RecordFailedRetry() {
  if (failed_retry_count_ < kRetryCountWithoutJitter) {
    ++failed_retry_count_;
    return;
  }
  const Duration limit = std::min(loss_delay_, context_.limits.queue_timeout);
  resend_time_ =
      context_.now + std::chrono::duration_cast<Duration>(limit * context_.random.DrawFraction());
}

// The round trips include the delay of the acknowledgments. Only an answer can show that a very
// long one is over.
Duration LossTimer::GetProbeTimeout() const {
  const SwitchLimits& limits = context_.limits;
  const OverloadControl& overload = context_.overload;
  const Duration round_trip = delay_.round_trip() + delay_.GetSpread() / 2;
  // Under overload, an earlier request would lack the lead that proves a loss.
  const Duration lead = overload.is_fabric_overloaded() ? limits.dead_interval : Duration();
  const Duration timeout =
      overload.is_losing_copies() ? std::max(round_trip, lead) : round_trip + lead;
  return std::max(std::min(timeout, limits.queue_timeout), limits.round_trip);
}

// In a long outage, the route's return resets the backoff, and routes follow the probes.
Duration LossTimer::GetMaxRequestInterval() const {
  return kBackoffRange * std::max(GetProbeTimeout(), context_.limits.probe_period);
}

void LossTimer::RestartProbeTimer(TimePoint latest_time) {
  wait_start_ = context_.now;
  // The answer to an earlier request would arrive before any copy can count as lost.
  probe_time_ =
      std::min(context_.now + std::max(GetProbeTimeout(), GetReorderWindow()), latest_time);
}

void LossTimer::ResetBackoff() {
  wait_start_ = context_.now;
  const auto wait = std::min(delay_.GetBaseRoundTrip(), context_.limits.probe_period) *
                    context_.random.DrawFraction();
  probe_time_ = std::min(probe_time_, context_.now + std::chrono::duration_cast<Duration>(wait));
}

void LossTimer::BackOffProbeTimer() {
  const Duration timeout = GetProbeTimeout();
  // A request takes as much CPU time as a packet, so an overloaded switch doubles the wait.
  const int divisor = context_.overload.is_fabric_overloaded() ? 1 : kBackoffDivisor;
  const Duration min_interval = std::max(
      timeout / kBackoffRange, std::min(context_.limits.round_trip, context_.limits.probe_period));
  const Duration interval =
      std::clamp((context_.now - wait_start_) / divisor, min_interval, GetMaxRequestInterval());
  const double jitter = context_.random.DrawFraction() / kJitterDivisor;
  probe_time_ = context_.now + std::chrono::duration_cast<Duration>(interval * (1 + jitter));
}

// The channel that asks may end without an answer, so the timer keeps its longest interval.
void LossTimer::DeferRequest() {
  probe_time_ = std::max(probe_time_, context_.now + GetMaxRequestInterval());
}

}  // namespace suvi
