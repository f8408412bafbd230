#pragma once

#include <algorithm>
#include <vector>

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

  // Clears each deadline up to `now`, and passes its index to `handle`, which may set it again.
  // Returns a lower bound of the deadlines that remain.
  template <typename Handler>
  TimePoint HandleDueDeadlines(TimePoint now, Handler handle) {
    TimePoint earliest = kNever;
    for (size_t block = 0; block < block_deadlines_.size(); ++block) {
      if (block_deadlines_[block] <= now) {
        TimePoint block_deadline = kNever;
        for (size_t index = block * kBlockSize; index < (block + 1) * kBlockSize; ++index) {
          if (deadlines_[index] <= now) {
            deadlines_[index] = kNever;
            handle(index);
          }
          block_deadline = std::min(block_deadline, deadlines_[index]);
        }
        block_deadlines_[block] = block_deadline;
      }
      earliest = std::min(earliest, block_deadlines_[block]);
    }
    return earliest;
  }

 private:
  static constexpr size_t kBlockSize = 16;

  std::vector<TimePoint> deadlines_;
  std::vector<TimePoint> block_deadlines_;
};

}  // namespace suvi
