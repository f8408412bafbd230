#include "core/transport/give_up_timer.h"

namespace suvi {

// Without a route, a packet still waits for stall_timeout: its rack may just have returned.
TimePoint GiveUpTimer::GetCutoffTime(TimePoint now) const {
  return IsRouteExpired(now) ? now - limits_.stall_timeout : host_failure_end_;
}

void GiveUpTimer::Reset(TimePoint now) {
  state_ = State::kFlowing;
  route_ = RouteStatus::kTrusted;
  is_host_connected_ = true;
  check_time_ = now + limits_.stall_timeout;
  outage_start_ = host_failure_start_ = kNever;
}

void GiveUpTimer::RecordReport(const Ack& report, TimePoint echoed_send_time, TimePoint now) {
  if (report.is_host_ready()) return Reset(now);
  if (host_failure_start_ == kNever || report.progress_count != progress_count_) {
    Reset(now);
    progress_count_ = report.progress_count;
    host_failure_start_ = host_failure_end_ = now;
  }
  is_host_connected_ = report.is_host_connected;
  host_failure_end_ = std::max(host_failure_end_, echoed_send_time);
  outage_start_ = kNever;
}

void GiveUpTimer::RecordRoute(RouteStatus route, TimePoint now) {
  route_ = route;
  outage_start_ = route == RouteStatus::kTrusted ? kNever : std::min(outage_start_, now);
}

void GiveUpTimer::Check(RouteStatus route, TimePoint now) {
  RecordRoute(route, now);
  check_time_ = now + limits_.probe_period;
  if (IsHostExpired() || IsRouteExpired(now)) {
    state_ = State::kExpired;
  } else if (host_failure_start_ != kNever || outage_start_ != kNever) {
    state_ = State::kStalled;
  } else {
    state_ = State::kFlowing;
  }
}

}  // namespace suvi
