#pragma once

#include <array>
#include <bit>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "base/traffic_class.h"

namespace suvi {

// An array for each class, which takes memory only for the chunks that have been used. A ToR has
// an element for each host of the fabric, and usually needs few of them.
template <typename T>
class ClassTable {
 public:
  explicit ClassTable(size_t size) : size_(size), chunks_(kTrafficClassCount * chunk_count_) {}

  [[nodiscard]] size_t size() const { return size_; }

  // The reference stays valid.
  T& GetElement(TrafficClass traffic_class, size_t index) {
    std::unique_ptr<Chunk>& chunk = GetChunk(traffic_class, index);
    if (chunk == nullptr) [[unlikely]] {
      chunk = std::make_unique<Chunk>();
      used_classes_ |= GetClassBit(traffic_class);
    }
    return (*chunk)[index % kChunkSize];
  }

  // Visits the elements with `index` by priority. Both skip some that have never been used.
  template <typename Visitor>
  void ForEachClass(size_t index, Visitor visit) {
    for (ClassSet rest = used_classes_; rest != 0; rest &= rest - 1) {
      const std::unique_ptr<Chunk>& chunk = GetChunk(std::countr_zero(rest), index);
      if (chunk != nullptr) visit((*chunk)[index % kChunkSize]);
    }
  }
  template <typename Visitor>
  void ForEachElement(Visitor visit) const {
    for (const std::unique_ptr<Chunk>& chunk : chunks_) {
      if (chunk != nullptr) std::ranges::for_each(std::as_const(*chunk), visit);
    }
  }

  // Loads the pointers that GetElement follows.
  void LoadChunkPointers() const {
    for (ClassSet rest = used_classes_; rest != 0; rest &= rest - 1)
      LoadElements(std::span(chunks_).subspan(std::countr_zero(rest) * chunk_count_, chunk_count_));
  }

 private:
  static constexpr size_t kChunkSize = 128;
  using Chunk = std::array<T, kChunkSize>;

  std::unique_ptr<Chunk>& GetChunk(TrafficClass traffic_class, size_t index) {
    return chunks_[traffic_class * chunk_count_ + index / kChunkSize];
  }

  size_t size_;
  // For each class.
  size_t chunk_count_ = (size_ + kChunkSize - 1) / kChunkSize;
  // Those that have a chunk.
  ClassSet used_classes_ = 0;
  // By class first, so that the pointers of the classes in use take few cache lines.
  std::vector<std::unique_ptr<Chunk>> chunks_;
};

}  // namespace suvi
