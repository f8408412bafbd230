#pragma once

#include <queue>
#include <utility>
#include <vector>

#include "base/units.h"

namespace suvi {

// The next wake-up time of each of a fixed set of actors. Equal times are ordered by actor index,
// so the order of wake-ups depends on nothing else.
class WakeQueue {
 public:
  explicit WakeQueue(size_t actor_count) : wake_times_(actor_count, kNever) {}

  // Has no effect if `actor` is already scheduled at or before `time`.
  void Schedule(uint32_t actor, TimePoint time) {
    if (time >= wake_times_[actor]) return;
    wake_times_[actor] = time;
    entries_.emplace(time, actor);
  }

  void Cancel(uint32_t actor) { wake_times_[actor] = kNever; }

  // Returns kNever if no actor is scheduled.
  TimePoint GetNextTime() {
    while (!entries_.empty() && wake_times_[entries_.top().second] != entries_.top().first) {
      entries_.pop();
    }
    return entries_.empty() ? kNever : entries_.top().first;
  }

  // Unschedules and returns the actor whose time GetNextTime has just returned.
  uint32_t PopActor() {
    const uint32_t actor = entries_.top().second;
    entries_.pop();
    Cancel(actor);
    return actor;
  }

 private:
  using Entry = std::pair<TimePoint, uint32_t>;

  std::vector<TimePoint> wake_times_;
  // An entry whose time differs from wake_times_ is obsolete.
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
};

}  // namespace suvi
