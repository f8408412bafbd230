#include "base/receive_arena.h"

#include "base/prefetch.h"

namespace suvi {
namespace {

// A chunk is closed when less than kBufferSize remains, so two thirds of it are used or more.
constexpr size_t kChunkSize = 3 * ReceiveArena::kBufferSize;
// A larger arena would exceed the cache by far, and a copy then costs little beside the misses.
constexpr size_t kMaxChunkCount = 32;
// On the heap, whose huge pages are resident anyway; see SlotMemory. The reference preset rarely
// needs more, also in the long cycle. The page faults of further chunks come when a load begins.
constexpr size_t kHeapChunkCount = 16;

// Each slot has an open chunk, and needs another in reserve before it retains anything.
size_t CountChunks(size_t retained_size) {
  if (retained_size == 0) return ReceiveArena::kSlotCount;
  const size_t count = retained_size / (kChunkSize - ReceiveArena::kBufferSize);
  return std::min(2 * ReceiveArena::kSlotCount + count, kMaxChunkCount);
}

}  // namespace

ReceiveArena::ReceiveArena(size_t retained_size)
    : chunk_size_(retained_size > 0 ? kChunkSize : kBufferSize),
      reference_counts_(CountChunks(retained_size)),
      free_count_(reference_counts_.size()),
      memory_(reference_counts_.size(), chunk_size_, kHeapChunkCount * kChunkSize) {
  for (Slot& slot : slots_) OpenChunk(slot);
}

void ReceiveArena::OpenChunk(Slot& slot) {
  --free_count_;
  slot.chunk = chunks_.Allocate();
  slot.chunk_data = memory_.GetAddress(slot.chunk * chunk_size_);
  slot.used_size = 0;
  reference_counts_[slot.chunk] = 1;
  used_end_ = std::max<size_t>(used_end_, slot.chunk + 1);
  resident_end_ = std::max(resident_end_, used_end_);
}

MutableBytes ReceiveArena::GetBuffer(size_t slot_index) {
  Slot& slot = slots_[slot_index];
  const bool is_unused = reference_counts_[slot.chunk] == 1;
  if (slot.used_size > 0 && (is_unused || slot.used_size + kBufferSize > chunk_size_)) {
    // A slot that has retained anything has a reserved chunk.
    Release(slot.chunk);
    ++free_count_;
    OpenChunk(slot);
    slot.can_retain = false;
  }
  if (!slot.can_retain && free_count_ > 0) {
    --free_count_;
    slot.can_retain = true;
  }
  // The kernel copies fastest to the start of a cache line.
  slot.used_size = (slot.used_size + kCacheLineSize - 1) / kCacheLineSize * kCacheLineSize;
  return {slot.chunk_data + slot.used_size, kBufferSize};
}

void ReceiveArena::EndUsageInterval() {
  previous_used_end_ = used_end_;
  chunks_.ForEachBelow(reference_counts_.size(), [&](size_t chunk) { used_end_ = chunk + 1; });
}

void ReceiveArena::ReleaseUnusedMemory() {
  if (resident_end_ > std::max(used_end_, previous_used_end_))
    memory_.ReleaseFrom(--resident_end_ * chunk_size_);
}

}  // namespace suvi
