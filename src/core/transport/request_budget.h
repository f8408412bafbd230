#pragma once

#include <algorithm>

#include "base/units.h"

namespace suvi {

// Makes the requests to one rack follow that rack's answers, and not the number of its channels.
//
// A channel may always ask once the rack has answered a record that is no older than the channel's
// last: that one was probably lost, and each such request needs another answer. Any other request
// probably waits behind the copies that it asks about. A few of those may be unanswered, so that
// channels which lost their last copies together recover together. Beyond them, the channels share
// one timer.
class RequestBudget {
 public:
  // The rack has answered a record that was sent at `send_time`.
  void RecordEcho(TimePoint send_time) {
    if (send_time <= echo_time_) return;
    echo_time_ = send_time;
    if (send_time >= request_time_) Reset();
  }
  // The unanswered requests took a route that did not work.
  void Reset() { unanswered_count_ = 0; }

  [[nodiscard]] bool IsOvertaken(TimePoint send_time) const { return send_time <= echo_time_; }

  // Returns whether a channel may send a request, and if so counts it. The channel sent its last
  // record at `last_send_time`, and will ask again at `retry_time`.
  bool TryRequest(TimePoint last_send_time, TimePoint retry_time, bool is_overloaded,
                  TimePoint now) {
    if (IsOvertaken(last_send_time)) return true;
    const int max_count = is_overloaded ? 1 : kMaxUnansweredCount;
    if (unanswered_count_ >= max_count && now < retry_time_) return false;
    if (unanswered_count_ == 0) request_time_ = now;
    unanswered_count_ = std::min(unanswered_count_ + 1, kMaxUnansweredCount);
    retry_time_ = retry_time;
    return true;
  }

 private:
  static constexpr int kMaxUnansweredCount = 8;

  // Of the most recently sent record that the rack has answered.
  TimePoint echo_time_ = TimePoint::min();
  // Of the first unanswered request, and of the next one beyond the budget.
  TimePoint request_time_;
  TimePoint retry_time_;
  int unanswered_count_ = 0;
};

}  // namespace suvi
