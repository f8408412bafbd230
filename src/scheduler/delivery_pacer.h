#pragma once

#include <algorithm>

#include "base/units.h"

namespace suvi {

// Decides whether a loaded ToR writes to one host outside its delivery phase; see
// journal/edge-work.md.
//
// Such a write takes up to a batch interval off a packet's delay, and costs both ends as much CPU
// time as several packets. It gains nothing if the host runs in batches too, and reads it only
// after the next delivery phase. So the ToR periodically samples whether one of these writes is
// still unread at that phase. If several in a row are, it omits them between samples.
//
// `phase_wait` is always the result of SwitchScheduler::GetDeliveryWait.
class DeliveryPacer {
 public:
  // A sample costs one write and one query.
  static constexpr int kIntervalsPerSample = 16;
  // A host that only sometimes reads late must not have its packets delayed.
  static constexpr int kMinUnreadCount = 4;

  // Returns zero if the port may write at `now`, and otherwise the time that it must wait.
  [[nodiscard]] Duration GetWriteWait(TimePoint now, Duration phase_wait) const {
    return unread_count_ == kMinUnreadCount && now < expiry_time_ ? phase_wait : Duration();
  }
  // With `is_blocked`, the socket took only a part, so one write in each interval is too few.
  void RecordWrite(TimePoint now, Duration phase_wait, bool is_blocked) {
    if (is_blocked) unread_count_ = 0;
    if (phase_wait > Duration::zero() && now >= expiry_time_)
      sample_time_ = std::min(sample_time_, now + phase_wait);
  }

  // Call it at the start of each batch, and RecordSample if it returns true.
  [[nodiscard]] bool IsSampleDue(TimePoint now) const { return now >= sample_time_; }
  void RecordSample(TimePoint now, bool has_unread_frames, Duration batch_interval) {
    unread_count_ = has_unread_frames ? std::min(unread_count_ + 1, kMinUnreadCount) : 0;
    sample_time_ = kNever;
    if (unread_count_ == 0 || unread_count_ == kMinUnreadCount)
      expiry_time_ = now + kIntervalsPerSample * batch_interval;
  }

 private:
  // The consecutive samples that have found unread frames, and when the next one may begin.
  int unread_count_ = 0;
  TimePoint expiry_time_ = TimePoint::min();
  TimePoint sample_time_ = kNever;
};

}  // namespace suvi
