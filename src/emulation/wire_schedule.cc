#include "emulation/wire_schedule.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace suvi {

inline size_t WireSchedule::FindGap(TimePoint time) const {
  for (size_t index = end_;;) {
    size_t count = 0;
#pragma GCC unroll 8
    for (const Gap& gap : std::span(&gaps_[index - kBlockSize], kBlockSize))
      count += gap.end > time ? 1 : 0;
    index -= count;
    if (count < kBlockSize) return index;
  }
}

inline void WireSchedule::MoveGaps(size_t source, size_t target) {
  const size_t count = end_ - source;
  if (count <= kBlockSize) {
    std::array<uint8_t, kBlockSize * sizeof(Gap)> block;
    std::memcpy(block.data(), &gaps_[source], block.size());
    std::memcpy(&gaps_[target], block.data(), block.size());
  } else {
    std::memmove(&gaps_[target], &gaps_[source], count * sizeof(Gap));
  }
  end_ = target + count;
}

TimePoint WireSchedule::Reserve(TimePoint ready_time, ExactDuration duration) {
  if (end_ >= kBlockSize + kMaxGapCount) MoveGaps(kBlockSize + kMaxGapCount / 2, kBlockSize);
  // The time after the reservations is a gap that takes any duration.
  gaps_[end_].start = end_time();
  size_t index = FindGap(ready_time);
  const Gap idle_before{gaps_[index].start, ready_time};
  const size_t first = index;
  const size_t target = first + (idle_before.start < ready_time ? 1 : 0);
  TimePoint start = std::max(idle_before.start, ready_time);
  for (; index < end_ && gaps_[index].end - start < duration; start = gaps_[++index].start)
    duration -= gaps_[index].end - start;
  if (index == end_) {
    gaps_[first] = idle_before;
    end_ = target;
    clock_.AdvanceTo(ready_time);
    return clock_.Append(duration);
  }
  const Gap idle_after{start + std::chrono::ceil<Duration>(duration), gaps_[index].end};
  const bool has_idle_after = idle_after.start < idle_after.end;
  MoveGaps(index + 1, target + (has_idle_after ? 1 : 0));
  if (has_idle_after) [[likely]] {
    gaps_[first] = idle_before;
    gaps_[target] = idle_after;
  } else if (target > first) {
    gaps_[first] = idle_before;
  }
  return idle_after.start;
}

void WireSchedule::DiscardIdleTime(TimePoint time) {
  MoveGaps(FindGap(time), kBlockSize);
  gaps_[kBlockSize].start = std::max(gaps_[kBlockSize].start, time);
  clock_.AdvanceTo(time);
}

void WireSchedule::ScaleRemainingTime(TimePoint now, double factor) {
  if (end_time() <= now) return;
  end_ = FindGap(now);
  clock_ = SerializationClock(now + std::chrono::ceil<Duration>((end_time() - now) * factor));
}

}  // namespace suvi
