#include "emulation/wire_schedule.h"

#include <algorithm>

namespace suvi {

TimePoint WireSchedule::Reserve(TimePoint ready_time, Duration duration) {
  if (gaps_.size() >= kMaxGapCount) gaps_.erase(gaps_.begin(), gaps_.begin() + kMaxGapCount / 2);
  if (ready_time >= end_time_) {
    if (ready_time > end_time_) gaps_.push_back({end_time_, ready_time});
    return end_time_ = ready_time + duration;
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
    return end_time_ += duration;
  }
  const TimePoint finish_time = last->start += duration;
  gaps_.erase(first, finish_time == last->end ? std::next(last) : last);
  return finish_time;
}

void WireSchedule::ScaleRemainingTime(TimePoint now, double factor) {
  if (end_time_ <= now) return;
  std::erase_if(gaps_, [now](const Gap& gap) { return gap.end > now; });
  end_time_ = now + std::chrono::ceil<Duration>((end_time_ - now) * factor);
}

}  // namespace suvi
