#include "core/transport/rack_path.h"

#include <algorithm>
#include <utility>

namespace suvi {
namespace {

// An answer that is later than usual thus covers at most 45 periods. A packet that is sent 50 after
// its destination's death must arrive, even after a wipe.
constexpr int kMaxLateRoundTripPeriods = 20;
// The same promise bounds the age of the evidence that replaces a first answer. The remainder is
// for the map to report a later incarnation.
constexpr int kMaxAliveAgePeriods = 30;
// After this long without a request, the next one has no delay.
constexpr int kRequestBackoffPeriods = 256;

}  // namespace

void RackPath::CreateClassPath(TrafficClass traffic_class) {
  other_paths_[traffic_class] =
      std::make_unique<ClassPath>(ClassPath{RackWindow(common_window_),
                                            PathDelay(limits_),
                                            {},
                                            {limits_, common_reorder_windows_[traffic_class]}});
  if (answered_incarnation != 0)
    other_paths_[traffic_class]->delay.RecordAnswer(GetLatestDelay().GetNominalRoundTrip());
}

bool RackPath::RecordRoute(RouteStatus route, Incarnation advertised, TimePoint now) {
  removal_time_ = route <= RouteStatus::kSilent ? std::min(removal_time_, now) : kNever;
  if (route > std::exchange(route_status, route)) {
    default_path_.request_budget.Reset();
    for (const auto& path : other_paths_) {
      if (path != nullptr) path->request_budget.Reset();
    }
    if (is_trusted()) RequireAnswer(now);
  }
  if (advertised != 0 && advertised != advertised_incarnation) {
    advertised_incarnation = advertised;
    is_incarnation_new = true;
    if (advertised != answered_incarnation) ForgetIncarnation(now);
  }
  return is_trusted() && std::exchange(is_incarnation_new, false) && is_silent;
}

bool RackPath::AcceptAliveTime(TimePoint alive_time, const SwitchContext& context) {
  if (std::exchange(has_had_incarnation, true) || context.custody->is_recovered() ||
      alive_time < context.now - kMaxAliveAgePeriods * context.config.probe_period()) {
    return false;
  }
  is_silent = is_request_due = false;
  return true;
}

// A route that keeps flapping voids each answer, so the delay doubles until it outlasts the flaps.
bool RackPath::PollRequest(TimePoint now, const SwitchLimits& limits) {
  if (!is_silent || !is_trusted() || !is_request_due) return false;
  if (now >= request_time_ + kRequestBackoffPeriods * limits.probe_period) request_delay_ = {};
  if (now < required_echo_time + request_delay_) return false;
  is_request_due = false;
  request_time_ = now;
  request_delay_ = 2 * request_delay_ + limits.probe_period;
  return true;
}

void RackPath::ForgetIncarnation(TimePoint now) {
  RequireAnswer(now);
  answered_incarnation = 0;
  answer_deadline = TimePoint::min();
  min_echo_time = now;
}

void RackPath::RecordAnswer(Incarnation incarnation, TrafficClass traffic_class,
                            TimePoint send_time, const SwitchContext& context) {
  const Duration round_trip = context.now - send_time;
  ClassPath& path = GetClassPath(traffic_class);
  PathDelay& delay = path.delay;
  delay.RecordAnswer(round_trip);
  path.request_budget.RecordEcho(send_time);
  if (send_time < min_echo_time) return;
  latest_class_ = traffic_class;
  min_echo_time = send_time;
  answered_incarnation = incarnation;
  if (send_time >= required_echo_time) is_silent = false;
  const Duration max_round_trip =
      std::max(kMaxLateRoundTripPeriods * context.limits.probe_period, delay.GetUsualRoundTrip());
  answer_deadline = send_time + 2 * std::min(delay.LimitSample(round_trip), max_round_trip) +
                    context.limits.dead_interval;
  late_answer_deadline = send_time + 2 * round_trip + context.limits.dead_interval;
}

}  // namespace suvi
