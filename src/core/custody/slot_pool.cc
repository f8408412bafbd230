#include "core/custody/slot_pool.h"

namespace suvi {
namespace {

// The kernel takes 0.2 ms to free this many, during which the switch sends no probe.
constexpr size_t kMaxReleasedChunkCount = 16;

IndexAllocator RestoreAllocator(const std::vector<bool>& is_used) {
  IndexAllocator allocator;
  for (size_t index = 0; index < is_used.size(); ++index) allocator.Allocate();
  for (size_t index = 0; index < is_used.size(); ++index) {
    if (!is_used[index]) allocator.Free(index);
  }
  return allocator;
}

}  // namespace

void SlotPool::Restore(const CustodyContents& contents) {
  std::vector<bool> is_chunk_used{true};
  for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
    SizeClass& slots = classes_[size_class];
    slots.chunk_indexes = contents.chunk_indexes[size_class];
    slots.used_end = slots.capacity = slots.chunk_indexes.size() * kSlotsPerChunk[size_class];
    for (const size_t index : slots.chunk_indexes) {
      is_chunk_used.resize(std::max(is_chunk_used.size(), index + 1));
      is_chunk_used[index] = true;
    }
    std::vector<bool> is_slot_used(slots.capacity);
    for (const Slot slot :
         size_class == kDeliverySizeClass ? contents.delivery_slots : contents.packet_slots) {
      if (slot.size_class == size_class) is_slot_used[slot.index] = true;
    }
    slots.indexes = RestoreAllocator(is_slot_used);
    slots.slot_count = slots.capacity;
    slots.used_count = std::count(is_slot_used.begin(), is_slot_used.end(), true);
  }
  chunks_ = RestoreAllocator(is_chunk_used);
}

bool SlotPool::Grow(size_t size_class) {
  while (classes_[size_class].capacity < classes_[size_class].reserved_count) {
    if (!AddChunk(size_class)) return false;
    transaction_.Commit();
  }
  return true;
}

bool SlotPool::AddChunk(size_t size_class) {
  SizeClass& slots = classes_[size_class];
  // A ToR needs its delivery records, and one chunk of packets.
  if (size_class != kDeliverySizeClass && (slots.capacity > 0 || slots.reserved_count == 0)) {
    is_low_on_space_ = is_low_on_space_ || !memory_.HasSpareSpace();
    if (is_low_on_space_) return false;
  }
  const size_t offset = chunks_.lowest_free_index() * kChunkSize;
  is_exhausted_ =
      is_exhausted_ || offset + kChunkSize > memory_.bytes().size() || !memory_.Allocate(offset);
  if (is_exhausted_) return false;
  // No digest has covered the chunk so far.
  std::fill_n(base_ + offset, GetRecordOffset(kSlotsPerChunk[size_class]), 0);
  std::vector<uint32_t>& indexes = slots.chunk_indexes;
  const size_t position = slots.capacity / kSlotsPerChunk[size_class];
  indexes.resize(std::max(indexes.size(), position + 1));
  indexes[position] = chunks_.Allocate();
  slots.slot_count += kSlotsPerChunk[size_class];
  // The chunk counts as used, or a reserve that comes and goes would cost system calls each time.
  slots.used_end = slots.capacity + kSlotsPerChunk[size_class];
  for (size_t next = position; next < indexes.size() && indexes[next] != 0; ++next) {
    slots.capacity += kSlotsPerChunk[size_class];
  }
  ChunkRecord* link = FindLink(size_class, position);
  transaction_.Write(base_ + offset, *link);
  transaction_.Write(link, ChunkRecord{indexes[position]});
  return true;
}

ChunkRecord* SlotPool::FindLink(size_t size_class, size_t position) const {
  for (const size_t index : std::span(classes_[size_class].chunk_indexes).subspan(position + 1)) {
    if (index != 0) return reinterpret_cast<ChunkRecord*>(base_ + index * kChunkSize);
  }
  return &reinterpret_cast<CustodyHeader*>(base_)->top_chunks[size_class];
}

void SlotPool::RemoveChunk(size_t size_class, size_t position) {
  SizeClass& slots = classes_[size_class];
  const size_t index = std::exchange(slots.chunk_indexes[position], 0);
  uint8_t* chunk = base_ + index * kChunkSize;
  transaction_.Write(FindLink(size_class, position), LoadRecord<ChunkRecord>(chunk));
  transaction_.Erase(chunk);
  transaction_.Commit();
  memory_.Release(index * kChunkSize, kChunkSize);
  chunks_.Free(index);
  slots.slot_count -= kSlotsPerChunk[size_class];
  while (!slots.chunk_indexes.empty() && slots.chunk_indexes.back() == 0) {
    slots.chunk_indexes.pop_back();
  }
  slots.capacity = std::min(slots.capacity, position * kSlotsPerChunk[size_class]);
}

void SlotPool::EndUsageInterval() {
  for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
    SizeClass& slots = classes_[size_class];
    slots.previous_used_end = std::exchange(slots.used_end, 0);
    const uint32_t slot_count = kSlotsPerChunk[size_class];
    std::vector<bool> is_used(slots.chunk_indexes.size());
    slots.indexes.ForEachBelow(is_used.size() * slot_count,
                               [&](uint32_t index) { is_used[index / slot_count] = true; });
    slots.empty_positions.clear();
    for (size_t position = 0; position < is_used.size(); ++position) {
      if (!is_used[position] && slots.chunk_indexes[position] != 0) {
        slots.empty_positions.push_back(position);
      }
    }
  }
}

void SlotPool::ReleaseUnusedMemory() {
  is_exhausted_ = is_low_on_space_ = false;
  size_t released_count = 0;
  for (size_t size_class = 0; size_class < kSizeClassCount; ++size_class) {
    SizeClass& slots = classes_[size_class];
    const size_t kept_count =
        std::max({slots.used_end, slots.previous_used_end, slots.reserved_count});
    std::vector<size_t>& positions = slots.empty_positions;
    while (!positions.empty() && positions.back() * kSlotsPerChunk[size_class] >= kept_count &&
           released_count++ < kMaxReleasedChunkCount) {
      RemoveChunk(size_class, positions.back());
      positions.pop_back();
    }
  }
}

}  // namespace suvi
