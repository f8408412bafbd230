#pragma once

#include <vector>

#include "base/prefetch.h"
#include "base/serialization_clock.h"

namespace suvi {

// The intervals in which one direction of a link is serializing.
//
// A batch presents its packets by input port, not by ready time, so a packet may use idle time that
// precedes earlier reservations. It may span several idle intervals, so none is too short to use.
// Invariant: reservations never overlap, and none starts before its ready time.
class WireSchedule {
 public:
  // Reserves the earliest `duration` of idle time from `ready_time` on, and returns its end,
  // rounded up.
  TimePoint Reserve(TimePoint ready_time, ExactDuration duration);
  // Makes all idle time before `time` unavailable.
  void DiscardIdleTime(TimePoint time);

  // For a change of rate: multiplies the time from `now` to end_time() by `factor`, and counts all
  // of it as busy.
  void ScaleRemainingTime(TimePoint now, double factor);

  [[nodiscard]] TimePoint end_time() const { return clock_.end_time(); }
  void PrefetchLatestGaps() const {
    PrefetchElements(std::span(gaps_).last(std::min<size_t>(gaps_.size(), 12)));
  }

 private:
  // Beyond this count the older half counts as busy, which can only delay a packet.
  static constexpr size_t kMaxGapCount = 64;

  struct Gap {
    TimePoint start;
    TimePoint end;
  };

  // Returns the first gap that ends after `time`.
  std::vector<Gap>::iterator FindGap(TimePoint time);

  // The idle intervals before end_time(), in order.
  std::vector<Gap> gaps_;
  // The end of the latest reservation.
  SerializationClock clock_;
};

}  // namespace suvi
