#pragma once

#include <algorithm>

#include "base/memory_map.h"

namespace suvi {

// The memory of a pool that fills its lowest slots first. Those are on the heap, beside the rest of
// the process's working set. The others occupy RAM only from their first use until ReleaseFrom.
// Slots are not initialized.
class SlotMemory {
 public:
  static constexpr size_t kMaxHeapSize = 512 << 10;

  SlotMemory(size_t slot_count, size_t slot_size, size_t max_heap_size = kMaxHeapSize)
      : heap_(MemoryMap::CreateOnHeap(
            slot_size * std::min({slot_count, kMaxHeapSlotCount,
                                  max_heap_size / std::max<size_t>(slot_size, 1)}),
            /*is_zeroed=*/false)),
        overflow_(
            MemoryMap::CreateAnonymous(std::max<size_t>(slot_count * slot_size - heap_size(), 1))) {
  }

  // An offset is a slot's index times the slot size.
  [[nodiscard]] uint8_t* GetAddress(size_t offset) const {
    return offset < heap_size() ? heap_.bytes().data() + offset
                                : overflow_.bytes().data() + (offset - heap_size());
  }
  [[nodiscard]] size_t GetOffset(const void* address) const {
    const size_t offset = GetDistance(heap_, address);
    return offset < heap_size() ? offset : heap_size() + GetDistance(overflow_, address);
  }

  // Returns RAM of the slots from `offset` on, which must be free, to the system.
  void ReleaseFrom(size_t offset) {
    overflow_.ReleasePagesFrom(offset - std::min(offset, heap_size()));
  }

 private:
  // More than the packets of one batch on the reference preset.
  static constexpr size_t kMaxHeapSlotCount = 512;

  static size_t GetDistance(const MemoryMap& map, const void* address) {
    return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(map.bytes().data());
  }
  [[nodiscard]] size_t heap_size() const { return heap_.bytes().size(); }

  MemoryMap heap_;
  MemoryMap overflow_;
};

}  // namespace suvi
