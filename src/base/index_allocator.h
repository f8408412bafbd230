#pragma once

#include <bit>
#include <cstdint>
#include <vector>

namespace suvi {

// Hands out the lowest free index, so that the indexes in use stay dense and consecutive
// allocations ascend. It allocates memory only while it grows.
class IndexAllocator {
 public:
  size_t Allocate() {
    const size_t index = GetLowestFreeIndex();
    const size_t word = index / kWordSize;
    if (word == used_.size()) used_.push_back(0);
    if (word / kWordSize == full_words_.size()) full_words_.push_back(0);
    used_[word] |= GetBit(index);
    if (used_[word] == UINT64_MAX) full_words_[word / kWordSize] |= GetBit(word);
    return index;
  }

  void Free(size_t index) {
    const size_t word = index / kWordSize;
    used_[word] &= ~GetBit(index);
    full_words_[word / kWordSize] &= ~GetBit(word);
  }

  [[nodiscard]] size_t GetLowestFreeIndex() const {
    size_t group = 0;
    while (group < full_words_.size() && full_words_[group] == UINT64_MAX) ++group;
    const size_t word = group * kWordSize + CountUsed(full_words_, group);
    return word * kWordSize + CountUsed(used_, word);
  }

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
  // Returns the number of set bits below the lowest clear one.
  static size_t CountUsed(const std::vector<uint64_t>& words, size_t word) {
    return word < words.size() ? std::countr_one(words[word]) : 0;
  }

  std::vector<uint64_t> used_;
  // One bit for each word of used_.
  std::vector<uint64_t> full_words_;
};

}  // namespace suvi
