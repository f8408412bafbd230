#include "daemon/io/tap_frame_store.h"

#include <algorithm>

#include "base/errors.h"
#include "base/prefetch.h"
#include "core/custody/custody_checksum.h"
#include "daemon/io/host_port_io.h"

namespace suvi {

TapFrameStore::TapFrameStore(const PortStorage& storage, size_t max_frame_size,
                             size_t max_frame_count)
    : storage_(storage),
      max_frame_size_(max_frame_size),
      slot_size_((sizeof(Slot) + max_frame_size + kCacheLineSize - 1) & -kCacheLineSize),
      file_(storage.input_path, (max_frame_count + 1) * slot_size_) {}

TapFrameStore::Slot& TapFrameStore::GetSlot(size_t index) const {
  return *reinterpret_cast<Slot*>(&file_.bytes()[index * slot_size_]);
}

uint64_t TapFrameStore::HashSlot(const Slot& slot) const {
  return HashStoredBytes(&slot.serial, sizeof slot - sizeof slot.checksum +
                                           std::min<size_t>(slot.frame_size, max_frame_size_));
}

std::vector<TapFrameStore::Slot*> TapFrameStore::Recover() {
  storage_.DiscardStreamInput();
  const TapInputCommit last = storage_.RecoverTapCommit();
  std::vector<Slot*> slots;
  std::vector<Slot*> free_slots;
  uint64_t checksum = 0;
  for (size_t count = file_.bytes().size() / slot_size_; count > 0; --count) {
    Slot& slot = GetSlot(indexes_.Allocate());
    const bool is_queued = slot.serial != 0 && slot.serial < last.next_serial &&
                           slot.serial != last.removed_serial && slot.checksum == HashSlot(slot);
    (is_queued ? slots : free_slots).push_back(&slot);
    if (is_queued) checksum += slot.checksum;
  }
  for (Slot* slot : free_slots) FreeSlot(*slot);
  if (checksum != last.checksum) {
    PrintWarning("discarding " + storage_.input_path.string() + ": it is not as last committed");
    slots.clear();
    checksum = 0;
  }
  storage_.CommitRefusals(commit(),
                          {.checksum = checksum,
                           .next_serial = last.next_serial + 1,
                           .frame_count = static_cast<uint32_t>(slots.size())},
                          RefusalReason::kInputLost, last.frame_count - slots.size());
  if (slots.empty()) ReleaseMemory();
  std::ranges::sort(slots, {}, &Slot::serial);
  return slots;
}

TapFrameStore::ReadBuffers TapFrameStore::BeginRead() {
  storage_.commits.BeginRead();
  TapInputCommit next = commit().Get();
  next.read_header[0] = TapInputCommit::kUnreadFlags;
  next.is_reading = true;
  return {commit().Set(next).read_header,
          MutableBytes(storage_.commits.read_buffer).first(kMaxFrameSize)};
}

void TapFrameStore::FinishRead(size_t frame_count) {
  TapInputCommit next = commit().Get();
  next.frame_count += frame_count;
  next.is_reading = false;
  commit().Set(next);
}

TapFrameStore::Slot* TapFrameStore::Add(Bytes frame, TimePoint now, const FlowKey& flow) {
  if (!file_.Reserve((indexes_.lowest_free_index() + 1) * slot_size_)) {
    Refuse(1, frame.size());
    return nullptr;
  }
  TapInputCommit next = commit().Get();
  Slot& slot = GetSlot(indexes_.Allocate());
  slot = {.serial = next.next_serial++,
          .push_time = now,
          .frame_size = static_cast<uint32_t>(frame.size()),
          .source_port = flow.source_port,
          .destination_port = flow.destination_port};
  std::copy_n(frame.begin(), std::min(frame.size(), max_frame_size_),
              reinterpret_cast<uint8_t*>(&slot + 1));
  if (frame.size() > max_frame_size_) {
    const Bytes tail = frame.subspan(max_frame_size_);
    frame_tails_[&slot].assign(tail.begin(), tail.end());
  }
  slot.checksum = HashSlot(slot);
  next.checksum += slot.checksum;
  commit().Set(next);
  return &slot;
}

void TapFrameStore::Refuse(size_t frame_count, size_t byte_count) {
  TapInputCommit next = commit().Get();
  next.frame_count -= frame_count;
  storage_.CommitRefusals(commit(), next, RefusalReason::kTapOverflow, frame_count, byte_count);
}

Bytes TapFrameStore::GetFrame(const Slot& slot) {
  const auto* data = reinterpret_cast<const uint8_t*>(&slot + 1);
  if (slot.frame_size <= max_frame_size_) return {data, slot.frame_size};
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
  next.rx_frames = is_taken ? storage_.rx_frames() + 1 : 0;
  next.checksum -= slot.checksum;
  next.removed_serial = slot.serial;
  --next.frame_count;
  storage_.CommitRefusals(commit(), next, RefusalReason::kTapOverflow, is_taken ? 0 : 1,
                          is_taken ? 0 : slot.frame_size);
}

void TapFrameStore::FreeSlot(Slot& slot) {
  slot.serial = 0;
  if (slot.frame_size > max_frame_size_) frame_tails_.erase(&slot);
  indexes_.Free((reinterpret_cast<uint8_t*>(&slot) - file_.bytes().data()) / slot_size_);
}

void TapFrameStore::ReleaseMemory() {
  file_.Shrink();
  std::ranges::fill(file_.bytes(), 0);
  indexes_ = {};
  frame_tails_.clear();
  removed_slot_ = nullptr;
}

}  // namespace suvi
