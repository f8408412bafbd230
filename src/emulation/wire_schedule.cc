#include "emulation/wire_schedule.h"

#include <algorithm>

namespace suvi {

// Ready times are nearly random within a batch, so a loop that ends at the result is mispredicted.
inline std::vector<WireSchedule::Gap>::iterator WireSchedule::FindGap(TimePoint time) {
  constexpr ptrdiff_t kBlockSize = 8;
  auto end = gaps_.end();
  while (end - gaps_.begin() >= kBlockSize) {
    ptrdiff_t count = 0;
#pragma GCC unroll 8
    for (ptrdiff_t index = 1; index <= kBlockSize; ++index) count += end[-index].end > time ? 1 : 0;
    end -= count;
    if (count < kBlockSize) return end;
  }
  return end - std::count_if(gaps_.begin(), end, [&](const Gap& gap) { return gap.end > time; });
}

TimePoint WireSchedule::Reserve(TimePoint ready_time, ExactDuration duration) {
  if (gaps_.size() >= kMaxGapCount) gaps_.erase(gaps_.begin(), gaps_.begin() + kMaxGapCount / 2);
  if (ready_time >= end_time()) {
    if (ready_time > end_time()) gaps_.push_back({end_time(), ready_time});
    clock_.AdvanceTo(ready_time);
    return clock_.Append(duration);
  }

  auto first = FindGap(ready_time);
  if (first != gaps_.end() && first->start < ready_time) {
    const Gap rest{ready_time, first->end};
    first->end = ready_time;
    first = gaps_.insert(std::next(first), rest);
  }
  auto last = first;
  for (; last != gaps_.end() && last->end - last->start < duration; ++last) {
    duration -= last->end - last->start;
  }
  if (last == gaps_.end()) {
    gaps_.erase(first, last);
    return clock_.Append(duration);
  }
  const TimePoint finish_time = last->start += std::chrono::ceil<Duration>(duration);
  gaps_.erase(first, finish_time == last->end ? std::next(last) : last);
  return finish_time;
}

void WireSchedule::DiscardIdleTime(TimePoint time) {
  std::erase_if(gaps_, [time](const Gap& gap) { return gap.end <= time; });
  if (!gaps_.empty()) gaps_.front().start = std::max(gaps_.front().start, time);
  clock_.AdvanceTo(time);
}

void WireSchedule::ScaleRemainingTime(TimePoint now, double factor) {
  if (end_time() <= now) return;
  std::erase_if(gaps_, [now](const Gap& gap) { return gap.end > now; });
  clock_ = SerializationClock(now + std::chrono::ceil<Duration>((end_time() - now) * factor));
}

}  // namespace suvi
