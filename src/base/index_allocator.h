#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace suvi {

// Hands out the lowest free index, so that the indexes in use stay dense and consecutive
// allocations ascend. It allocates memory only while it grows.
class IndexAllocator {
 public:
  size_t Allocate() {
    const size_t index = lowest_free_index_;
    const size_t word = index / kWordSize;
    used_[word] |= GetBit(index);
    lowest_free_index_ = GetLowestFreeIndex(used_[word] == UINT64_MAX ? SkipFullWord(word) : word);
    return index;
  }

  void Free(size_t index) {
    const size_t word = index / kWordSize;
    used_[word] &= ~GetBit(index);
    full_words_[word / kWordSize] &= ~GetBit(word);
    lowest_free_index_ = std::min(lowest_free_index_, index);
  }

  [[nodiscard]] size_t lowest_free_index() const { return lowest_free_index_; }

  // Calls `visit` for each index in use that is below `end`, in ascending order.
  template <typename Visitor>
  void ForEachBelow(size_t end, Visitor visit) const {
    for (size_t word = 0; word < used_.size() && word * kWordSize < end; ++word) {
      for (uint64_t bits = used_[word]; bits != 0; bits &= bits - 1) {
        const size_t index = word * kWordSize + std::countr_zero(bits);
        if (index < end) visit(index);
      }
    }
  }

 private:
  static constexpr size_t kWordSize = 64;

  static uint64_t GetBit(size_t index) { return uint64_t{1} << index % kWordSize; }
  [[nodiscard]] size_t GetLowestFreeIndex(size_t word) const {
    return word * kWordSize + std::countr_one(used_[word]);
  }

  // Marks `word` as full, and returns the first word that is not, which it adds if necessary.
  [[gnu::noinline]] size_t SkipFullWord(size_t word) {
    size_t group = word / kWordSize;
    full_words_[group] |= GetBit(word);
    while (group < full_words_.size() && full_words_[group] == UINT64_MAX) ++group;
    if (group == full_words_.size()) full_words_.push_back(0);
    word = group * kWordSize + std::countr_one(full_words_[group]);
    if (word == used_.size()) used_.push_back(0);
    return word;
  }

  size_t lowest_free_index_ = 0;
  std::vector<uint64_t> used_{0};
  // One bit for each word of used_.
  std::vector<uint64_t> full_words_{0};
};

}  // namespace suvi
