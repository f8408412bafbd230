#include "daemon/huge_page_heap.h"

#include <malloc.h>
#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>

namespace suvi {
namespace {

// Leaks the free chunks below `address`, which malloc would otherwise use first.
void ExhaustHeapBelow(uintptr_t address) {
  // Up to this size, malloc has a free list for each multiple of its alignment.
  constexpr size_t kMaxCachedSize = 1024;
  for (size_t size = kHugePageSize; size > 0;
       size -= size > kMaxCachedSize ? size / 2 : alignof(std::max_align_t)) {
    void* chunk = std::malloc(size);
    while (chunk != nullptr && reinterpret_cast<uintptr_t>(chunk) + size <= address) {
      chunk = std::malloc(size);
    }
    std::free(chunk);
  }
}

}  // namespace

size_t ChooseHugePageHeapSize(bool is_tor, size_t rack_count, size_t transit_count,
                              size_t memory_size) {
  constexpr size_t kTorSize = 3 * kHugePageSize;
  constexpr size_t kTransitSize = 2 * kHugePageSize;
  if (rack_count * kTorSize + transit_count * kTransitSize > memory_size / 3) return 0;
  return is_tor ? kTorSize : kTransitSize;
}

void ReserveHugePageHeap(size_t size) {
  // The block must come from the heap, and stay in it after it is freed.
  const auto threshold = static_cast<int>(size + 2 * kHugePageSize);
  if (size == 0 || mallopt(M_MMAP_THRESHOLD, threshold) == 0) return;
  mallopt(M_TRIM_THRESHOLD, threshold);
  void* block = std::aligned_alloc(kHugePageSize, size);
  if (block != nullptr && madvise(block, size, MADV_HUGEPAGE) == 0) {
    for (size_t offset = 0; offset < size; offset += kHugePageSize) {
      static_cast<volatile uint8_t*>(block)[offset] = 0;
    }
  }
  const auto address = reinterpret_cast<uintptr_t>(block);
  std::free(block);
  ExhaustHeapBelow(address);
}

}  // namespace suvi
