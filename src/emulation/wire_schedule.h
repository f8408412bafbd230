#pragma once

#include <span>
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
    PrefetchElements(std::span(&gaps_[end_ - kBlockSize], kBlockSize + kBlockSize / 2));
  }

 private:
  // Beyond this count the older half counts as busy, which can only delay a packet.
  static constexpr size_t kMaxGapCount = 64;

  // Reserve examines and moves this many gaps at once. Ready times are nearly random within a
  // batch, so a loop that ended at the exact count would be mispredicted.
  static constexpr size_t kBlockSize = 8;

  struct Gap {
    TimePoint start = TimePoint::min();
    TimePoint end = TimePoint::min();
  };

  // Returns the index of the first gap that ends after `time`, or end_.
  [[nodiscard]] size_t FindGap(TimePoint time) const;
  // Moves the gaps from the index `source` on to `target`.
  void MoveGaps(size_t source, size_t target);

  // From kBlockSize to end_, the idle intervals before end_time(), in order. A block of padding
  // lies on each side.
  std::vector<Gap> gaps_ = std::vector<Gap>(kMaxGapCount + 2 * kBlockSize + 1);
  size_t end_ = kBlockSize;
  // The end of the latest reservation.
  SerializationClock clock_;
};

}  // namespace suvi
