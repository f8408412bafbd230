#include "daemon/io/tap_frame_store.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "core/custody/custody_checksum.h"

namespace suvi {

TapFrameStore::TapFrameStore(const PortStorage& storage, size_t max_frame_size,
                             size_t max_frame_count)
    : storage_(storage),
      max_frame_size_(max_frame_size),
      slot_size_((sizeof(Slot) + max_frame_size + kCacheLineSize - 1) & -kCacheLineSize),
      file_(storage.input_path, sizeof(KeptRead) + (max_frame_count + 1) * slot_size_) {
  // A kill ends a page fault in the middle of a read, whose frame is then incomplete.
  const auto address = reinterpret_cast<uintptr_t>(storage.commits.read_buffer.data());
  const size_t page_offset = address % getpagesize();
  madvise(storage.commits.read_buffer.data() - page_offset, page_offset + kMaxFrameSize,
          MADV_POPULATE_WRITE);
}

TapFrameStore::Slot& TapFrameStore::GetSlot(size_t index) const {
  return *reinterpret_cast<Slot*>(&file_.bytes()[sizeof(KeptRead) + index * slot_size_]);
}

uint64_t TapFrameStore::HashSlot(const Slot& slot) const {
  return HashStoredBytes(&slot.serial, sizeof slot - sizeof slot.checksum +
                                           GetStoredSize(slot.frame_size, slot.packet_count));
}

uint64_t TapFrameStore::HashKeptRead(size_t read_size) const {
  return HashStoredBytes(&kept_read().read_number,
                         sizeof kept_read().read_number + std::min(read_size, kMaxFrameSize));
}

std::vector<TapFrameStore::Slot*> TapFrameStore::Recover() {
  storage_.DiscardStreamInput();
  const TapInputCommit last = storage_.RecoverTapCommit();
  std::vector<Slot*> slots;
  uint64_t checksum = 0;
  const size_t slot_count = (file_.bytes().size() - sizeof(KeptRead)) / slot_size_;
  for (size_t index = 0; index < slot_count;) {
    Slot& slot = GetSlot(index);
    const size_t count = CountSlots(slot.frame_size, slot.packet_count);
    const bool is_queued = slot.serial != 0 && slot.serial < last.next_serial &&
                           slot.serial != last.removed_serial && index + count <= slot_count &&
                           index % SlotAllocator::kGroupSize + count <= SlotAllocator::kGroupSize &&
                           count < SlotAllocator::kGroupSize && slot.checksum == HashSlot(slot);
    if (!is_queued) {
      slot.serial = 0;
      ++index;
      continue;
    }
    slots.push_back(&slot);
    checksum += slot.checksum;
    indexes_.MarkUsed(index, count);
    index += count;
  }
  if (checksum != last.checksum) {
    PrintWarning("discarding " + storage_.input_path.string() + ": it is not as last committed");
    slots.clear();
    checksum = 0;
  }
  TapInputCommit next = last;
  next.rx_frames = next.removed_serial = 0;
  next.checksum = checksum;
  ++next.next_serial;
  is_read_kept_ = last.unqueued_count > 0 && kept_read().read_number == last.read_number &&
                  kept_read().checksum == HashKeptRead(last.read_size);
  if (!is_read_kept_ && last.read_number != storage_.commits.read_count.Get()) {
    next.unqueued_count = 0;
  }
  next.frame_count = next.unqueued_count;
  for (const Slot* slot : slots) next.frame_count += slot->packet_count;
  storage_.CommitRefusals(commit(), next, RefusalReason::kInputLost,
                          last.frame_count - next.frame_count);
  if (slots.empty()) ReleaseMemory();
  std::ranges::sort(slots, {}, &Slot::serial);
  return slots;
}

std::optional<std::pair<FrameSegmenter, size_t>> TapFrameStore::GetInterruptedRead() const {
  const TapInputCommit& last = commit().Get();
  if (last.unqueued_count == 0) return std::nullopt;
  const Bytes buffer = is_read_kept_ ? Bytes(kept_read().buffer) : storage_.commits.read_buffer;
  return {
      {FrameSegmenter(std::bit_cast<VirtioHeader>(last.read_header), buffer.first(last.read_size)),
       last.read_queue_index}};
}

bool TapFrameStore::ReserveRead() {
  // Each frame of a large segment repeats the headers, and removed_slot_ is not yet free.
  const size_t slot_count = kMaxFrameSize / (max_frame_size_ - kMaxTcpFrameHeaderSize) + 1 +
                            (removed_slot_ != nullptr ? removed_slot_->packet_count : 1);
  return ReserveSlots(commit().Get().frame_count + slot_count);
}

TapFrameStore::ReadBuffers TapFrameStore::BeginRead(size_t queue_index) {
  TapInputCommit next = commit().Get();
  next.read_number = storage_.commits.BeginRead();
  next.read_queue_index = queue_index;
  next.read_header[0] = TapInputCommit::kUnreadFlags;
  next.is_reading = true;
  return {commit().Set(next).read_header,
          MutableBytes(storage_.commits.read_buffer).first(kMaxFrameSize)};
}

void TapFrameStore::FinishRead(const FrameSegmenter& read, size_t read_size) {
  TapInputCommit next = commit().Get();
  ++next.read_totals.count;
  next.read_totals.size += read_size;
  next.unqueued_count = read.frame_count();
  next.frame_count += next.unqueued_count;
  next.read_size = read.buffer().size();
  next.is_reading = false;
  commit().Set(next);
  is_read_kept_ = false;
}

void TapFrameStore::KeepRead(const FrameSegmenter& read) {
  if (std::exchange(is_read_kept_, true)) return;
  std::ranges::copy(read.buffer(), kept_read().buffer.begin());
  kept_read().read_number = commit().Get().read_number;
  kept_read().checksum = HashKeptRead(read.buffer().size());
}

TapFrameStore::Slot* TapFrameStore::Add(const FrameSegmenter& read, size_t queue_index,
                                        TimePoint now, const FlowKey& flow, size_t count) {
  const size_t size = GetNextFrameSize(read, count);
  const size_t slot_count = CountSlots(size, count);
  const size_t slot_index = indexes_.FindRange(slot_count);
  if (!ReserveSlots(slot_index + slot_count)) {
    return count > 1 ? Add(read, queue_index, now, flow) : nullptr;
  }
  TapInputCommit next = commit().Get();
  const size_t index = read.frame_count() - next.unqueued_count;
  next.unqueued_count -= count;
  indexes_.MarkUsed(slot_index, slot_count);
  Slot& slot = GetSlot(slot_index);
  slot = {.serial = next.next_serial++,
          .push_time = now,
          .frame_size = static_cast<uint32_t>(size),
          .packet_count = static_cast<uint32_t>(count),
          .queue_index = static_cast<uint32_t>(queue_index),
          .source_port = flow.source_port,
          .destination_port = flow.destination_port};
  auto* data = reinterpret_cast<uint8_t*>(&slot + 1);
  if (GetStoredSize(size, count) == size) {
    read.CopyFrame(index, {data, size}, count);
  } else {
    std::vector<uint8_t>& tail = frame_tails_[&slot];
    tail.resize(size);
    read.CopyFrame(index, tail);
    std::copy_n(tail.begin(), max_frame_size_, data);
    tail.erase(tail.begin(), tail.begin() + max_frame_size_);
  }
  slot.checksum = HashSlot(slot);
  next.checksum += slot.checksum;
  commit().Set(next);
  return &slot;
}

void TapFrameStore::Refuse(const FrameSegmenter& read) {
  TapInputCommit next = commit().Get();
  --next.frame_count;
  --next.unqueued_count;
  storage_.CommitRefusals(commit(), next, RefusalReason::kTapOverflow, 1, GetNextFrameSize(read));
}

Bytes TapFrameStore::GetFrame(const Slot& slot) {
  const auto* data = reinterpret_cast<const uint8_t*>(&slot + 1);
  if (slot.frame_size <= max_frame_size_ || slot.packet_count > 1) return {data, slot.frame_size};
  oversized_frame_.assign(data, data + max_frame_size_);
  if (const auto tail = frame_tails_.find(&slot); tail != frame_tails_.end()) {
    oversized_frame_.insert(oversized_frame_.end(), tail->second.begin(), tail->second.end());
  }
  oversized_frame_.resize(slot.frame_size);
  return oversized_frame_;
}

void TapFrameStore::Remove(Slot& slot, bool is_taken) {
  if (removed_slot_ != nullptr) FreeSlot(*removed_slot_);
  removed_slot_ = &slot;
  TapInputCommit next = commit().Get();
  next.rx_frames = is_taken ? storage_.rx_frames() + slot.packet_count : 0;
  next.checksum -= slot.checksum;
  next.removed_serial = slot.serial;
  next.frame_count -= slot.packet_count;
  const size_t size = slot.frame_size + (slot.packet_count - 1) * kEthernetHeaderSize;
  storage_.CommitRefusals(commit(), next, RefusalReason::kTapOverflow,
                          is_taken ? 0 : slot.packet_count, is_taken ? 0 : size);
}

void TapFrameStore::FreeSlot(Slot& slot) {
  const size_t index =
      (reinterpret_cast<uint8_t*>(&slot) - reinterpret_cast<uint8_t*>(&GetSlot(0))) / slot_size_;
  const size_t count = CountSlots(slot.frame_size, slot.packet_count);
  if (slot.frame_size > max_frame_size_) frame_tails_.erase(&slot);
  slot.serial = 0;
  indexes_.MarkFree(index, count);
}

void TapFrameStore::ReleaseMemory() {
  file_.Shrink();
  std::ranges::fill(file_.bytes().subspan(sizeof(KeptRead)), 0);
  indexes_ = {};
  frame_tails_.clear();
  removed_slot_ = nullptr;
}

}  // namespace suvi
