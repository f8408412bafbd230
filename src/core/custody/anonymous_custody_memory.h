#pragma once

#include "base/memory_map.h"
#include "core/custody/custody_interface.h"

namespace suvi {

// Outlives a switch object, but not its process.
class AnonymousCustodyMemory : public CustodyMemory {
 public:
  explicit AnonymousCustodyMemory(size_t size) : map_(MemoryMap::CreateAnonymous(size)) {}

  [[nodiscard]] MutableBytes bytes() const override { return map_.bytes(); }
  // What a file would hold: everything up to the last chunk that was ever allocated.
  [[nodiscard]] MutableBytes GetUsedBytes() const { return bytes().first(used_size_); }
  bool Allocate(size_t offset) override {
    used_size_ = std::max(used_size_, offset + kChunkSize);
    return true;
  }
  void Release(size_t offset, size_t size) override { map_.ReleasePages(offset, size); }

 private:
  MemoryMap map_;
  size_t used_size_ = 0;
};

}  // namespace suvi
