#include "core/link/link_expiry.h"

#include <utility>

namespace suvi {
namespace {

// A handshake takes six messages in turn, and each may be all that a slow neighbor sends in a run.
constexpr uint64_t kMaxUnansweredPeriods = 8;
// Meanwhile its hellos cannot be answers. Another restart of either end begins the handshake again.
constexpr int kMaxUnansweredRoundTrips = 2;
// Checks begin after this silence, so that the removal of a dead link is flooded only once.
constexpr int kClosureCheckPeriods = kDeadIntervalPeriods - 2;
constexpr int kClosureChecksPerHoldTimeout = 8;
// Keeps any value from the wire from overflowing a Duration.
constexpr Duration kMaxNeighborPeriod = std::chrono::hours(24);

}  // namespace

LinkExpiry::LinkExpiry(SwitchContext& context, PortIndex port)
    : context_(context),
      counters_(context.counters.links[port]),
      port_(port),
      arp_margin_(context.config.IsRemote(port) ? context.config.arp_retry_interval : Duration()),
      input_time_(context.now - counters_.silence.Get()),
      session_time_(context.now),
      next_check_time_(input_time_ + kClosureCheckPeriods * context.limits.probe_period),
      unanswered_period_count_(counters_.unanswered_period_count.Get()) {}

bool LinkExpiry::IsRemoved() const {
  const SwitchLimits& limits = context_.limits;
  const Duration timeout = GetTimeout();
  // The limits are those of the configured probe period.
  const Duration restart_timeout =
      limits.restart_timeout / limits.give_up_timeout * std::max(limits.give_up_timeout, timeout);
  return is_session_closed_ || context_.now - input_time_ > timeout ||
         context_.now - session_time_ > restart_timeout;
}

void LinkExpiry::RecordInput() {
  if (context_.now - std::exchange(arrival_time_, context_.now) > GetTimeout() &&
      context_.now - input_time_ > GetTimeout()) {
    RestartHandshakeTimers();
  }
  has_unanswered_input_ = true;
  const uint64_t transit_periods =
      kMaxUnansweredRoundTrips * counters_.round_trip.Get() / context_.limits.probe_period;
  if (unanswered_period_count_ < kMaxUnansweredPeriods + transit_periods)
    input_time_ = context_.now;
}

void LinkExpiry::RecordAnswer(TimePoint send_time) {
  if (send_time <= answer_time_ || context_.now - send_time > GetTimeout()) return;
  // Later answers must not prolong a handshake that cannot end.
  if (send_time - std::exchange(answer_time_, send_time) > GetTimeout()) RestartHandshakeTimers();
  input_time_ = std::max(input_time_, std::min(send_time, context_.now));
}

void LinkExpiry::RestartHandshakeTimers() {
  if (IsRemoved()) session_time_ = context_.now;
  unanswered_period_count_ = 0;
  is_session_closed_ = false;
}

void LinkExpiry::RecordSessionChange(bool has_session) {
  if (has_session) RestartHandshakeTimers();
  is_session_closed_ = !has_session;
}

void LinkExpiry::RecordNeighborScale(uint64_t period_scale) {
  const Duration period = context_.config.probe_period();
  const auto scale =
      static_cast<int64_t>(std::min<uint64_t>(period_scale, kMaxNeighborPeriod / period));
  neighbor_dead_interval_ = kDeadIntervalPeriods * scale * period;
}

void LinkExpiry::HandleStall(Duration duration) {
  stall_durations_ = {stall_durations_[1], duration};
  session_time_ += duration;
  const TimePoint min_time =
      context_.now - std::max(GetTimeout() - 2 * context_.limits.dead_interval, Duration::zero());
  for (TimePoint* time : {&receive_time_, &input_time_, &arrival_time_}) {
    *time = std::clamp(min_time, *time, *time + duration);
  }
}

void LinkExpiry::DiscountStallsAfterOverflow() {
  const uint64_t count = context_.counters.ignored_datagrams[IgnoreReason::kSocketOverflow].Get();
  if (std::exchange(overflow_count_, count) == count) return;
  const auto [first, second] = std::exchange(stall_durations_, {});
  for (TimePoint* time : {&receive_time_, &input_time_}) {
    *time = std::min(*time + first + second, context_.now);
  }
}

void LinkExpiry::EndPeriod() {
  DiscountStallsAfterOverflow();
  if (std::exchange(has_unanswered_input_, false)) ++unanswered_period_count_;
  counters_.silence.Set(context_.now - input_time_);
  counters_.unanswered_period_count.Set(unanswered_period_count_);
}

void LinkExpiry::CheckClosure(bool is_up, LinkPorts& ports) {
  const bool is_heard =
      is_up && context_.now - input_time_ <= kClosureCheckPeriods * context_.limits.probe_period;
  if (!is_heard && context_.now < next_check_time_) return;
  const Duration timeout = context_.config.settings.hold_timeout;
  closure_time_ =
      !is_heard && ports.IsLinkClosed(port_) ? std::min(closure_time_, context_.now) : kNever;
  is_closed_ = closure_time_ <= context_.now - timeout;
  if (is_heard) return;
  next_check_time_ = context_.now + timeout / kClosureChecksPerHoldTimeout;
  if (closure_time_ != kNever && !is_closed_)
    next_check_time_ = std::min(next_check_time_, closure_time_ + timeout);
}

}  // namespace suvi
