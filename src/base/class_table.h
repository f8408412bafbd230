#pragma once

#include <array>
#include <memory>
#include <utility>
#include <vector>

#include "base/traffic_class.h"

namespace suvi {

// An array for each class, which takes memory only for the chunks that have been used. A ToR has
// an element for each host of the fabric, and usually needs few of them.
template <typename T>
class ClassTable {
 public:
  explicit ClassTable(size_t size) : size_(size), chunks_((size + kChunkSize - 1) / kChunkSize) {}

  [[nodiscard]] size_t size() const { return size_; }

  // The reference stays valid.
  T& GetElement(TrafficClass traffic_class, size_t index) {
    std::unique_ptr<Chunk>& chunk = chunks_[index / kChunkSize][traffic_class];
    if (chunk == nullptr) [[unlikely]] {
      chunk = std::make_unique<Chunk>();
    }
    return (*chunk)[index % kChunkSize];
  }

  // Visits the elements with `index` by priority. Both skip some that have never been used.
  template <typename Visitor>
  void ForEachClass(size_t index, Visitor visit) {
    for (const std::unique_ptr<Chunk>& chunk : chunks_[index / kChunkSize]) {
      if (chunk != nullptr) visit((*chunk)[index % kChunkSize]);
    }
  }
  template <typename Visitor>
  void ForEachElement(Visitor visit) const {
    for (const auto& class_chunks : chunks_) {
      for (const std::unique_ptr<Chunk>& chunk : class_chunks) {
        if (chunk != nullptr) std::ranges::for_each(std::as_const(*chunk), visit);
      }
    }
  }

 private:
  static constexpr size_t kChunkSize = 128;
  using Chunk = std::array<T, kChunkSize>;

  size_t size_;
  std::vector<PerClass<std::unique_ptr<Chunk>>> chunks_;
};

}  // namespace suvi
