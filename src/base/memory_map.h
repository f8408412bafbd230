#pragma once

#include <filesystem>
#include <memory>

#include "base/units.h"

namespace suvi {

inline constexpr size_t kHugePageSize = 2 << 20;

// Owns a memory mapping. New memory is zero, and occupies no RAM until it is touched.
class MemoryMap {
 public:
  static MemoryMap CreateAnonymous(size_t size);
  // Cache-aligned memory from malloc's heap, for what most batches touch. It may occupy RAM at
  // once, and its pages must not be released.
  static MemoryMap CreateOnHeap(size_t size, bool is_zeroed = true);
  // For a table of which most parts may stay unused: on the heap only if it is small.
  static MemoryMap CreateSparse(size_t size);
  // Anonymous memory that child processes share.
  static MemoryMap CreateShared(size_t size);
  // Creates or replaces the file at `path`, and maps it shared.
  static MemoryMap CreateFile(const std::filesystem::path& path, size_t size);
  // Maps the whole existing file at `path`, shared and writable. If the file grows later, up to
  // `max_size` bytes of it are mapped too, although bytes() keeps its size. A mapping of
  // kHugePageSize or more is aligned to that if possible.
  static MemoryMap OpenFile(const std::filesystem::path& path, size_t max_size = 0);
  // Allocates the first `size` bytes of the file at `path`, which it creates if it is missing. The
  // first `allocated_size` bytes are skipped.
  static void GrowFile(const std::filesystem::path& path, size_t size, size_t allocated_size = 0);

  [[nodiscard]] MutableBytes bytes() const { return {data_.get(), size_}; }
  // Returns the RAM of the whole pages from `offset` on to the system. Anonymous ones become zero.
  void ReleasePagesFrom(size_t offset);
  // The same for `size` bytes at `offset`, which is page-aligned.
  void ReleasePages(size_t offset, size_t size);

 private:
  struct Unmapper {
    size_t size;
    // Null unless the memory is on the heap.
    void* heap_block;
    void operator()(uint8_t* data) const;
  };

  MemoryMap(size_t size, int flags, int descriptor, void* address_hint = nullptr);
  MemoryMap(uint8_t* data, Unmapper unmapper) : data_(data, unmapper), size_(unmapper.size) {}

  std::unique_ptr<uint8_t, Unmapper> data_;
  size_t size_;
};

}  // namespace suvi
