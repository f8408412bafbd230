// A priority queue of one host's flows by time.
//
// A host can have thousands of slow flows, and each pop from a heap of that size misses the cache
// at most of its levels. So timers wait unsorted until the earliest of them is popped, and the
// earliest eighth is then sorted at once. Only timers that precede the sorted ones' end enter a
// heap. Those belong to the few fast flows, so it fits in a few cache lines.
#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "lab/workload/flow_table.h"

namespace suvi {

class TimerQueue {
 public:
  using Timer = std::pair<Duration, FlowIndex>;

  void Reserve(size_t timer_count) { unsorted_.reserve(timer_count); }

  // Its time is Duration::max() if the queue is empty.
  [[nodiscard]] Timer GetEarliest() const {
    const Timer listed = sorted_.empty() ? earliest_unsorted_ : sorted_.back();
    return heap_.empty() ? listed : std::min(heap_.front(), listed);
  }

  void Push(Timer timer) {
    if (!sorted_.empty() && timer < sorted_.front()) {
      heap_.push_back(timer);
      std::ranges::push_heap(heap_, std::greater());
    } else {
      unsorted_.push_back(timer);
      earliest_unsorted_ = std::min(earliest_unsorted_, timer);
    }
  }

  // Removes the result of GetEarliest.
  void Pop() {
    if (!heap_.empty() && heap_.front() == GetEarliest()) {
      std::ranges::pop_heap(heap_, std::greater());
      return heap_.pop_back();
    }
    if (sorted_.empty()) SortEarliestTimers();
    sorted_.pop_back();
  }

  // Loads what VisitEarlyTimers reads.
  void Prefetch() const {
    PrefetchLine(heap_.data());
    if (!sorted_.empty()) PrefetchLine(&sorted_.back());
  }
  // Visits a few timers, among which are most of those that expire next.
  void VisitEarlyTimers(auto visit) const {
    std::ranges::for_each(std::span(heap_).first(std::min<size_t>(heap_.size(), 7)), visit);
    std::ranges::for_each(std::span(sorted_).last(std::min<size_t>(sorted_.size(), 4)), visit);
  }

 private:
  static constexpr Timer kNoTimer{Duration::max(), 0};
  static constexpr size_t kSortedFractionDivisor = 8;
  static constexpr size_t kMinSortedCount = 16;

  void SortEarliestTimers() {
    const size_t count = std::max(unsorted_.size() / kSortedFractionDivisor, kMinSortedCount);
    const auto begin = unsorted_.end() - static_cast<ptrdiff_t>(std::min(count, unsorted_.size()));
    if (begin == unsorted_.begin()) {
      earliest_unsorted_ = kNoTimer;
    } else {
      std::ranges::nth_element(unsorted_, begin - 1, std::greater());
      earliest_unsorted_ = *(begin - 1);
    }
    sorted_.assign(begin, unsorted_.end());
    unsorted_.erase(begin, unsorted_.end());
    std::ranges::sort(sorted_, std::greater());
  }

  std::vector<Timer> heap_;
  // Latest first. None is later than a timer of unsorted_.
  std::vector<Timer> sorted_;
  std::vector<Timer> unsorted_;
  Timer earliest_unsorted_ = kNoTimer;
};

}  // namespace suvi
