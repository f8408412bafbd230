#pragma once

#include <vector>

#include "core/runtime/route_status.h"
#include "core/transport/path_delay.h"
#include "core/transport/rack_window.h"
#include "core/transport/reorder_window.h"
#include "core/transport/request_budget.h"

namespace suvi {

// What an ingress ToR has learned about the paths to one rack, and about the ToR at their end.
//
// A first transmission is irrevocable: if its target is dead, the packet must be given up when the
// rack starts empty. Routing cannot tell, since a restarted rack's flags can arrive before its new
// incarnation, and a healed partition floods the old one. So after anything that can hide a
// restart, first transmissions need an answer, and go to the incarnation that sent it.
struct RackPath {
  RackPath(const SwitchLimits& limits, RackWindow::Common& common_window,
           ReorderWindow::Common& common_reorder_window)
      : delay(limits), window(common_window), reorder_window(limits, common_reorder_window) {}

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
  void RecordAnswer(Incarnation incarnation, TimePoint send_time, const SwitchContext& context);

  [[nodiscard]] bool HasCapacity(TimePoint now) const {
    return window.HasCapacity(now, delay.GetTargetRoundTrip());
  }
  [[nodiscard]] bool is_trusted() const { return route_status == RouteStatus::kTrusted; }

  PathDelay delay;
  RackWindow window;
  // Until then, the latest answer allows first transmissions whatever the route and `is_silent`.
  TimePoint answer_deadline = TimePoint::min();
  // Until then, it allows those of packets that were accepted by answer_deadline. The two differ if
  // the answer was late: it may have waited out a pause, or the path may be that slow from now on.
  TimePoint late_answer_deadline = TimePoint::min();
  // Until then, packets for the rack go to the hold buffer.
  TimePoint hold_end_time = TimePoint::min();
  // Only an answer to a record from this time on clears `is_silent`.
  TimePoint required_echo_time = TimePoint::min();
  // When PollRequest last returned true, and how long after RequireAnswer it does so next.
  TimePoint request_time = TimePoint::min();
  Duration request_delay{};
  // Answers to earlier records are ignored.
  TimePoint min_echo_time = TimePoint::min();
  // Zero until the first answer after ForgetIncarnation.
  Incarnation answered_incarnation = 0;
  // The latest from RecordRoute that was not zero.
  Incarnation advertised_incarnation = 0;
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
  ReorderWindow reorder_window;
  RequestBudget request_budget;
  // The host ports whose channels `request_budget` has refused.
  std::vector<HostPortIndex> deferred_ports;
};

}  // namespace suvi
