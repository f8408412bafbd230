#pragma once

#include <memory>
#include <vector>

#include "core/runtime/route_status.h"
#include "core/transport/path_delay.h"
#include "core/transport/rack_window.h"
#include "core/transport/reorder_window.h"
#include "core/transport/request_budget.h"
#include "core/transport/run_limit.h"

namespace suvi {

// One class's view of the paths to a rack. It waits in other queues than the other classes, so it
// shares no estimate, window or timer with them.
struct ClassPath {
  [[nodiscard]] bool HasCapacity(TimePoint now) const {
    return window.HasCapacity(now, delay.GetTargetRoundTrip());
  }

  RackWindow window;
  PathDelay delay;
  RequestBudget request_budget;
  ReorderWindow reorder_window;
};

// What an ingress ToR has learned about the paths to one rack, and about the ToR at their end.
//
// A first transmission is irrevocable: if its target is dead, the packet must be given up when the
// rack starts empty. Routing cannot tell, since a restarted rack's flags can arrive before its new
// incarnation, and a healed partition floods the old one. So after anything that can hide a
// restart, first transmissions need an answer, and go to the incarnation that sent it.
struct RackPath {
  RackPath(const SwitchLimits& limits, RackWindow::Common& common_window,
           PerClass<ReorderWindow::Common>& common_reorder_windows)
      : default_path_{RackWindow(common_window),
                      PathDelay(limits),
                      {},
                      {limits, common_reorder_windows[kDefaultClass]}},
        limits_(limits),
        common_window_(common_window),
        common_reorder_windows_(common_reorder_windows) {}

  // The bytes at the start of the object that traffic of the default class uses.
  static constexpr size_t GetFootprint() {
    return sizeof(RackPath) - sizeof(other_paths_) - sizeof(request_time_) -
           sizeof(request_delay_) - sizeof(removal_time_) - 3 * sizeof(void*);
  }

  // Creates it at the class's first use.
  ClassPath& GetClassPath(TrafficClass traffic_class) {
    if (traffic_class == kDefaultClass) return default_path_;
    if (other_paths_[traffic_class] == nullptr) CreateClassPath(traffic_class);
    return *other_paths_[traffic_class];
  }
  // Of the class that has answered last.
  [[nodiscard]] const PathDelay& GetLatestDelay() const {
    return (latest_class_ == kDefaultClass ? default_path_ : *other_paths_[latest_class_]).delay;
  }

  // Call whenever either argument may have changed; they are as RecordRouter returns them. Returns
  // true once for each new incarnation that has a trusted route and has not answered.
  bool RecordRoute(RouteStatus route, Incarnation advertised, TimePoint now);
  // Call it when RecordRoute has returned true. The advertised incarnation ran at `alive_time`.
  // Returns true if that stands in for its answer: only for the first trusted route, and only if
  // it is recent. Otherwise each ToR of a new fabric would ask every other one.
  bool AcceptAliveTime(TimePoint alive_time, const SwitchContext& context);
  // The ToR may have restarted unnoticed before `now`.
  void RequireAnswer(TimePoint now) {
    is_silent = is_request_due = true;
    required_echo_time = now;
  }
  // Returns true at most once after each RequireAnswer: when to ask without waiting for a packet.
  bool PollRequest(TimePoint now, const SwitchLimits& limits);
  // The map or a refusal names another incarnation than the one that has answered.
  void ForgetIncarnation(TimePoint now);
  // `incarnation` has answered a record that was sent at `send_time`.
  void RecordAnswer(Incarnation incarnation, TrafficClass traffic_class, TimePoint send_time,
                    const SwitchContext& context);

  // Returns `route`, or kNone if the rack has been silent for retention_timeout. Its links took
  // give_up_timeout of that to be removed.
  [[nodiscard]] RouteStatus GetRoute(RouteStatus route, TimePoint now) const {
    const bool is_gone = route == RouteStatus::kSilent &&
                         removal_time_ <= now - limits_.retention_timeout + limits_.give_up_timeout;
    return is_gone ? RouteStatus::kNone : route;
  }
  // This ToR has not run for `duration`, and so may have missed the rack's return.
  void HandleStall(Duration duration, TimePoint now) {
    RequireAnswer(now);
    if (removal_time_ != kNever) removal_time_ += duration;
  }
  [[nodiscard]] bool is_trusted() const { return route_status == RouteStatus::kTrusted; }

  // Until then, the latest answer allows first transmissions whatever the route and `is_silent`.
  TimePoint answer_deadline = TimePoint::min();
  // Until then, it allows those of packets that were accepted by answer_deadline. The two differ if
  // the answer was late: it may have waited out a pause, or the path may be that slow from now on.
  TimePoint late_answer_deadline = TimePoint::min();
  // Until then, packets for the rack go to the hold buffer.
  TimePoint hold_end_time = TimePoint::min();
  // Only an answer to a record from this time on clears `is_silent`.
  TimePoint required_echo_time = TimePoint::min();
  // Answers to earlier records are ignored.
  TimePoint min_echo_time = TimePoint::min();
  // Zero until the first answer after ForgetIncarnation.
  Incarnation answered_incarnation = 0;
  // The latest from RecordRoute that was not zero.
  Incarnation advertised_incarnation = 0;
  RunLimit run_limit;
  bool is_silent = false;
  // The latest from RecordRoute.
  RouteStatus route_status = RouteStatus::kNone;
  // Some channel may have an unused answer; see IngressChannel::HandleBlockedSend.
  bool has_unused_answer = false;
  // PollRequest has not returned true since RequireAnswer.
  bool is_request_due = false;
  // The route has not been trusted since advertised_incarnation changed.
  bool is_incarnation_new = false;
  // AcceptAliveTime has been called.
  bool has_had_incarnation = false;
  // The host ports with a channel that its RequestBudget has refused.
  std::vector<HostPortIndex> deferred_ports;

 private:
  void CreateClassPath(TrafficClass traffic_class);

  TrafficClass latest_class_ = kDefaultClass;
  // The ToR asks every rack in this class.
  ClassPath default_path_;
  PerClass<std::unique_ptr<ClassPath>> other_paths_;
  // When PollRequest last returned true, and how long after RequireAnswer it does so next.
  TimePoint request_time_ = TimePoint::min();
  Duration request_delay_{};
  // Since when the route has been kSilent or kNone, or kNever.
  TimePoint removal_time_ = kNever;
  const SwitchLimits& limits_;
  RackWindow::Common& common_window_;
  PerClass<ReorderWindow::Common>& common_reorder_windows_;
};

}  // namespace suvi
