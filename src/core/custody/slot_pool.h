#pragma once

#include "base/index_allocator.h"
#include "core/custody/custody_scan.h"
#include "core/custody/transaction.h"

namespace suvi {

// Hands out the slots of custody memory, lowest index first, so that the chunks of higher ones
// become empty and can leave their stack. Which slots are free is not stored: it follows from their
// records. Growing can fail, so callers reserve before they allocate.
//
// Reserve and ReleaseUnusedMemory commit, and must not be called in a transaction.
class SlotPool {
 public:
  SlotPool(CustodyMemory& memory, Transaction& transaction)
      : memory_(memory), base_(memory.bytes().data()), transaction_(transaction) {}

  // Replaces the whole state. Call it first.
  void Restore(const CustodyContents& contents);

  // Grows the class to `slot_count` slots, and keeps that many until the next call. Returns false
  // if the memory is exhausted.
  bool Reserve(size_t size_class, size_t slot_count) {
    classes_[size_class].reserved_count = slot_count;
    return slot_count <= classes_[size_class].capacity || Grow(size_class);
  }
  // Is a part of the open transaction. Returns false if the memory is exhausted.
  bool AddChunk(size_t size_class);
  [[nodiscard]] bool HasFreeSlot(size_t size_class) const {
    return classes_[size_class].indexes.lowest_free_index() < classes_[size_class].capacity;
  }
  [[nodiscard]] size_t GetUsedCount(size_t size_class) const {
    return classes_[size_class].used_count;
  }
  // Includes those above a released chunk, which HasFreeSlot does not count.
  [[nodiscard]] size_t GetFreeCount(size_t size_class) const {
    return classes_[size_class].slot_count - classes_[size_class].used_count;
  }
  // HasFreeSlot must be true.
  [[nodiscard]] Slot GetNextSlot(uint32_t size_class) const {
    return {size_class, static_cast<uint32_t>(classes_[size_class].indexes.lowest_free_index())};
  }
  Slot Allocate(uint32_t size_class) {
    if (!HasFreeSlot(size_class)) throw std::logic_error("no custody slot was reserved");
    SizeClass& slots = classes_[size_class];
    const size_t index = slots.indexes.Allocate();
    slots.used_end = std::max(slots.used_end, index + 1);
    ++slots.used_count;
    return {size_class, static_cast<uint32_t>(index)};
  }
  // The erasure of the slot's record must be committed.
  void Free(Slot slot) {
    classes_[slot.size_class].indexes.Free(slot.index);
    --classes_[slot.size_class].used_count;
  }

  [[nodiscard]] uint8_t* GetRecord(Slot slot) const {
    return GetChunk(slot) + GetRecordOffset(slot.index % kSlotsPerChunk[slot.size_class]);
  }
  [[nodiscard]] uint8_t* GetPacket(Slot slot) const {
    return GetChunk(slot) +
           GetPacketOffset(slot.size_class, slot.index % kSlotsPerChunk[slot.size_class]);
  }

  void EndUsageInterval();
  // Returns some of the chunks that are empty, and above all allocations of this usage interval and
  // the previous one, and lets Reserve try again after a failure.
  void ReleaseUnusedMemory();

 private:
  struct SizeClass {
    IndexAllocator indexes;
    // By position in the stack. Zero where a chunk has been released.
    std::vector<uint32_t> chunk_indexes;
    // Of the chunks that were empty at the end of the last usage interval, ascending.
    std::vector<size_t> empty_positions;
    // The slots below the first position without a chunk.
    size_t capacity = 0;
    // Of all chunks.
    size_t slot_count = 0;
    size_t used_count = 0;
    size_t reserved_count = 0;
    // No slot with this index or a higher one was allocated in the current usage interval.
    size_t used_end = 0;
    size_t previous_used_end = 0;
  };

  [[nodiscard]] uint8_t* GetChunk(Slot slot) const {
    const size_t position = slot.index / kSlotsPerChunk[slot.size_class];
    return base_ + classes_[slot.size_class].chunk_indexes[position] * kChunkSize;
  }
  // The record that links to the highest chunk at or below `position`.
  [[nodiscard]] ChunkRecord* FindLink(size_t size_class, size_t position) const;
  bool Grow(size_t size_class);
  void RemoveChunk(size_t size_class, size_t position);

  CustodyMemory& memory_;
  uint8_t* base_;
  Transaction& transaction_;
  IndexAllocator chunks_;
  // Both save a system call for each packet.
  bool is_exhausted_ = false;
  bool is_low_on_space_ = false;
  std::array<SizeClass, kSizeClassCount> classes_;
};

}  // namespace suvi
