#include "emulation/wire_schedule.h"

#include <algorithm>

namespace suvi {

TimePoint WireSchedule::Reserve(TimePoint ready_time, ExactDuration duration) {
  if (gaps_.size() >= kMaxGapCount) gaps_.erase(gaps_.begin(), gaps_.begin() + kMaxGapCount / 2);
  if (ready_time >= end_time()) {
    if (ready_time > end_time()) gaps_.push_back({end_time(), ready_time});
    clock_.AdvanceTo(ready_time);
    return clock_.Append(duration);
  }

  auto first = gaps_.begin() + static_cast<ptrdiff_t>(std::min(search_index_, gaps_.size()));
  while (first != gaps_.end() && first->end <= ready_time) ++first;
  while (first != gaps_.begin() && std::prev(first)->end > ready_time) --first;
  if (first != gaps_.end() && first->start < ready_time) {
    const Gap rest{ready_time, first->end};
    first->end = ready_time;
    first = gaps_.insert(std::next(first), rest);
  }
  search_index_ = first - gaps_.begin();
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
