#pragma once

#include <algorithm>
#include <vector>

#include "base/pipeline.h"
#include "base/prefetch.h"
#include "base/units.h"

namespace suvi {

// One deadline for each index. A block of indexes keeps a lower bound of its deadlines, so a pass
// skips the blocks without a due one, and setting a deadline costs less than in a heap.
class DeadlineTable {
 public:
  void SetDeadline(size_t index, TimePoint deadline) {
    if (index >= deadlines_.size()) {
      block_deadlines_.resize(index / kBlockSize + 1, kNever);
      deadlines_.resize(block_deadlines_.size() * kBlockSize, kNever);
    }
    deadlines_[index] = deadline;
    TimePoint& block_deadline = block_deadlines_[index / kBlockSize];
    block_deadline = std::min(block_deadline, deadline);
  }

  void PrefetchDeadline(size_t index) const { PrefetchLine(deadlines_.data() + index); }

  // Clears each deadline up to `now`, and passes its index to the stages `prefetch` and then
  // to `handle`, which may set it again. Returns a lower bound of the deadlines that remain.
  template <typename Handler, typename... Prefetchers>
  TimePoint HandleDueDeadlines(TimePoint now, Handler handle, Prefetchers... prefetch) {
    size_t count = 0;
    for (size_t block = 0; block < block_deadlines_.size(); ++block) {
      if (block_deadlines_[block] > now) continue;
      if (due_indexes_.size() < count + kBlockSize) due_indexes_.resize(count + kBlockSize);
      // A branch would be mispredicted for most due deadlines.
      for (size_t index = block * kBlockSize; index < (block + 1) * kBlockSize; ++index) {
        due_indexes_[count] = index;
        count += deadlines_[index] <= now ? 1 : 0;
      }
    }
    const std::span indexes = std::span(due_indexes_).first(count);
    RunPipeline(indexes, prefetch..., [&](size_t index) {
      if (deadlines_[index] > now) return;
      deadlines_[index] = kNever;
      handle(index);
    });
    TimePoint earliest = kNever;
    for (size_t block = 0; block < block_deadlines_.size(); ++block) {
      TimePoint& deadline = block_deadlines_[block];
      if (deadline <= now) {
        deadline = std::ranges::min(std::span(deadlines_).subspan(block * kBlockSize, kBlockSize));
      }
      earliest = std::min(earliest, deadline);
    }
    return earliest;
  }

 private:
  static constexpr size_t kBlockSize = 16;

  std::vector<TimePoint> deadlines_;
  std::vector<TimePoint> block_deadlines_;
  // Scratch space of HandleDueDeadlines.
  std::vector<uint32_t> due_indexes_;
};

}  // namespace suvi
