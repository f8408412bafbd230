#include "core/transport/loss_timer.h"

namespace suvi {
namespace {

// Requests are 1 / kBackoffDivisor of the wait so far apart, and between 1 and kMaxBackoffFactor
// probe timeouts. That is gentler than doubling: a request has 3% of a full packet's size, and on a
// lossy path several are needed for one answer.
constexpr int kBackoffDivisor = 8;
constexpr int kMaxBackoffFactor = 4;
// A timeout is longer by up to 1 / kJitterDivisor, so that channels which failed together do not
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

void LossTimer::BeginLossDetection() {
  loss_time_ = kNever;
  loss_delay_ = std::max(delay_.round_trip(), arrived_round_trip_) +
                std::max(reorder_window_.size(), delay_.GetSpread());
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

Duration LossTimer::GetProbeTimeout() const {
  return std::max(delay_.round_trip() + delay_.GetSpread() + context_.limits.ack_delay,
                  context_.limits.probe_period);
}

void LossTimer::SetProbeTime(Duration timeout) {
  const double jitter = context_.random.DrawFraction() / kJitterDivisor;
  probe_time_ = context_.now + std::chrono::duration_cast<Duration>(timeout * (1 + jitter));
}

void LossTimer::RestartProbeTimer() {
  wait_start_ = context_.now;
  // The answer to an earlier request would arrive before any copy can count as lost.
  SetProbeTime(std::max(GetProbeTimeout(), reorder_window_.size()));
}

void LossTimer::BackOffProbeTimer() {
  const Duration timeout = GetProbeTimeout();
  SetProbeTime(std::clamp((context_.now - wait_start_) / kBackoffDivisor, timeout,
                          kMaxBackoffFactor * timeout));
}

}  // namespace suvi
