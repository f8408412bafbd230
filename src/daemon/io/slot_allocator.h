#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace suvi {

// Allocates ranges of up to 63 adjacent slots, lowest first. No range crosses a multiple of 64.
class SlotAllocator {
 public:
  static constexpr size_t kGroupSize = 64;

  // Returns the first index of the lowest free range of `count` slots.
  size_t FindRange(size_t count) {
    while (first_group_ < used_.size() && used_[first_group_] == UINT64_MAX) ++first_group_;
    size_t group = first_group_;
    for (; group < used_.size(); ++group) {
      // The bits at which `length` free slots begin.
      uint64_t starts = ~used_[group];
      for (size_t length = 1; length < count && starts != 0;) {
        const size_t shift = std::min(length, count - length);
        starts &= starts >> shift;
        length += shift;
      }
      if (starts != 0) return group * kGroupSize + std::countr_zero(starts);
    }
    return group * kGroupSize;
  }

  void MarkUsed(size_t index, size_t count) {
    if (index / kGroupSize >= used_.size()) used_.resize(index / kGroupSize + 1);
    used_[index / kGroupSize] |= GetMask(index, count);
  }
  void MarkFree(size_t index, size_t count) {
    used_[index / kGroupSize] &= ~GetMask(index, count);
    first_group_ = std::min(first_group_, index / kGroupSize);
  }

 private:
  static uint64_t GetMask(size_t index, size_t count) {
    return ((uint64_t{1} << count) - 1) << index % kGroupSize;
  }

  std::vector<uint64_t> used_;
  // All lower groups are full.
  size_t first_group_ = 0;
};

}  // namespace suvi
