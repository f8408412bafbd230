// The memory that a switch receives its datagrams into. A record can stay there until it is sent or
// delivered, so that only the kernel copies it.
//
// The arena has a fixed number of chunks. Each receive slot appends to an open chunk, and keeps
// only what has been retained. A chunk is reused once all its records are released, the lowest
// first. Records that wait for long can pin all chunks; Retain then refuses, and its caller copies.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/index_allocator.h"
#include "base/slot_memory.h"

namespace suvi {

class ReceiveArena {
 public:
  using ChunkIndex = uint8_t;

  // One receive call fills up to this many buffers.
  static constexpr size_t kSlotCount = 2;
  static constexpr size_t kBufferSize = 64 << 10;

  // It can retain about `retained_size` bytes. With zero, it is only one buffer for each slot.
  explicit ReceiveArena(size_t retained_size = 0);

  // Returns kBufferSize bytes. What the slot's previous buffer held is lost unless it is retained.
  MutableBytes GetBuffer(size_t slot);

  // Keeps `bytes` valid until Release, and lets the caller change them. Returns nothing if they are
  // not in a slot's buffer, or if the arena is full.
  std::optional<ChunkIndex> Retain(Bytes bytes) {
    for (Slot& slot : slots_) {
      const uintptr_t offset =
          reinterpret_cast<uintptr_t>(bytes.data()) - reinterpret_cast<uintptr_t>(slot.chunk_data);
      if (offset >= chunk_size_ || !slot.can_retain) continue;
      slot.used_size = std::max(slot.used_size, offset + bytes.size());
      ++reference_counts_[slot.chunk];
      return slot.chunk;
    }
    return std::nullopt;
  }
  void Release(ChunkIndex chunk) {
    if (--reference_counts_[chunk] > 0) return;
    chunks_.Free(chunk);
    ++free_count_;
  }

  // As in PacketPool. The second returns the RAM of one chunk at most.
  void EndUsageInterval();
  void ReleaseUnusedMemory();

 private:
  struct Slot {
    uint8_t* chunk_data = nullptr;
    size_t used_size = 0;
    ChunkIndex chunk = 0;
    // A free chunk is reserved to replace this one.
    bool can_retain = false;
  };

  void OpenChunk(Slot& slot);

  size_t chunk_size_;
  std::array<Slot, kSlotCount> slots_;
  // An open chunk has one reference from its slot.
  std::vector<uint32_t> reference_counts_;
  // Without the reserved ones.
  size_t free_count_;
  // No chunk with this index or a higher one has been used in the current usage interval.
  size_t used_end_ = 0;
  size_t previous_used_end_ = 0;
  // Only lower indexes may occupy RAM.
  size_t resident_end_ = 0;
  IndexAllocator chunks_;
  SlotMemory memory_;
};

}  // namespace suvi
