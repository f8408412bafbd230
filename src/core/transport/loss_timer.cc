#include "core/transport/loss_timer.h"

namespace suvi {
namespace {

// A request has 3% of a full packet's size, so a low limit loads no link, and a channel soon finds
// a path or host that has returned.
constexpr int kMaxBackoffShift = 2;
// A timeout is longer by up to 1 / kJitterDivisor, so that channels which failed together do not
// recover together.
constexpr int kJitterDivisor = 4;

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

Duration LossTimer::GetProbeTimeout() const {
  return std::max(delay_.round_trip() + delay_.GetSpread() + context_.limits.ack_delay,
                  context_.limits.probe_period);
}

void LossTimer::SetProbeTime(Duration timeout) {
  const double jitter = context_.random.DrawFraction() / kJitterDivisor;
  probe_time_ = context_.now + std::chrono::duration_cast<Duration>(timeout * (1 + jitter));
}

void LossTimer::RestartProbeTimer() {
  backoff_shift_ = 0;
  // The answer to an earlier request would arrive before any copy can count as lost.
  SetProbeTime(std::max(GetProbeTimeout(), reorder_window_.size()));
}

void LossTimer::BackOffProbeTimer() {
  SetProbeTime(GetProbeTimeout() * (1 << backoff_shift_));
  backoff_shift_ = std::min(backoff_shift_ + 1, kMaxBackoffShift);
}

}  // namespace suvi
