#pragma once

#include <map>
#include <vector>

#include "base/prefetch.h"
#include "core/wire/flow_hash.h"
#include "daemon/io/frame_segmenter.h"
#include "daemon/io/host_port_io.h"
#include "daemon/io/port_storage.h"
#include "daemon/io/slot_allocator.h"

namespace suvi {

// The frames of a TapInputQueue, in equal slots of the port's input file, so that they outlive the
// process. A TapInputCommit says which slots hold frames, and has the sum of their checksums. A
// read stays unchanged in the shared state until all its frames are in slots, so a kill loses none.
// If the slots do not suffice, the input file can keep the read itself.
// Each frame that was read and is neither taken nor recovered is counted as refused.
class TapFrameStore {
 public:
  // The frame's bytes follow it.
  struct Slot {
    // Of the rest of the slot.
    uint64_t checksum;
    // Ascends in the order of reading. Zero in a free slot.
    uint64_t serial;
    TimePoint push_time;
    uint32_t frame_size : 18;
    // Above 1 for a run, which takes the following slots too.
    uint32_t packet_count : 6;
    // Of the device.
    uint32_t queue_index : 8;
    // Of the frame's flow in the queue, since a later fragment has none.
    uint16_t source_port;
    uint16_t destination_port;
  };

  struct ReadBuffers {
    // For the VirtioHeader.
    MutableBytes header;
    MutableBytes frame;
  };

  // Of a frame above `max_frame_size`, whose packet the core drops, only that many bytes outlive
  // the process.
  TapFrameStore(const PortStorage& storage, size_t max_frame_size, size_t max_frame_count);

  // Call it first. Returns the frames of the previous store, in the order of reading.
  std::vector<Slot*> Recover();

  // Returns the read whose last frames have yet to be added, and its queue: one that was kept, or
  // that of the previous store.
  [[nodiscard]] std::optional<std::pair<FrameSegmenter, size_t>> GetInterruptedRead() const;

  // Whether Add has space for the frames of an ordinary read.
  bool ReserveRead();
  // Returns where the next read from the device must go.
  ReadBuffers BeginRead(size_t queue_index);
  // Each of the read's frames must then be added or refused, in order, before the port's next read.
  // Unless KeepRead is called, that must also precede the next read of any other port.
  void FinishRead(const FrameSegmenter& read, size_t read_size);
  void KeepRead(const FrameSegmenter& read);
  [[nodiscard]] uint64_t next_serial() const { return commit().Get().next_serial; }
  [[nodiscard]] size_t frame_count() const { return commit().Get().frame_count; }
  [[nodiscard]] size_t unqueued_count() const { return commit().Get().unqueued_count; }
  [[nodiscard]] size_t GetNextFrameSize(const FrameSegmenter& read, size_t count = 1) const {
    return read.GetFrameSize(read.frame_count() - unqueued_count(), count);
  }
  // Adds the read's next frame, or its next `count` as a run if there are enough adjacent slots.
  // Returns null if there is no space.
  Slot* Add(const FrameSegmenter& read, size_t queue_index, TimePoint now, const FlowKey& flow,
            size_t count = 1);
  void Refuse(const FrameSegmenter& read);

  // Valid until the next call of GetFrame or Add, also if the slot is removed.
  Bytes GetFrame(const Slot& slot);
  // If `is_taken`, the removal commits when the core takes the frame, which it must do before the
  // next call. Otherwise the frame is refused.
  void Remove(Slot& slot, bool is_taken);
  // The store must be empty.
  void ReleaseMemory();

 private:
  // Precedes the slots in the file.
  struct alignas(kCacheLineSize) KeptRead {
    // Of the number and the read's bytes.
    uint64_t checksum;
    uint64_t read_number;
    std::array<uint8_t, kMaxFrameSize> buffer;
  };

  [[nodiscard]] KeptRead& kept_read() const {
    return *reinterpret_cast<KeptRead*>(file_.bytes().data());
  }
  [[nodiscard]] uint64_t HashKeptRead(size_t read_size) const;
  bool ReserveSlots(size_t count) { return file_.Reserve(sizeof(KeptRead) + count * slot_size_); }
  [[nodiscard]] DoubleBuffer<TapInputCommit>& commit() const { return storage_.port_commits().tap; }
  [[nodiscard]] Slot& GetSlot(size_t index) const;
  // Both are for a frame of `size` bytes. The first omits the bytes that do not outlive the
  // process.
  [[nodiscard]] size_t GetStoredSize(size_t size, size_t packet_count) const {
    return packet_count > 1 ? size : std::min(size, max_frame_size_);
  }
  [[nodiscard]] size_t CountSlots(size_t size, size_t packet_count) const {
    return packet_count > 1 ? (sizeof(Slot) + size + slot_size_ - 1) / slot_size_ : 1;
  }
  [[nodiscard]] uint64_t HashSlot(const Slot& slot) const;
  void FreeSlot(Slot& slot);

  PortStorage storage_;
  size_t max_frame_size_;
  size_t slot_size_;
  InputFile file_;
  SlotAllocator indexes_;
  // The last read is in kept_read.
  bool is_read_kept_ = false;
  // It stays unchanged until the next removal, since its own may be void.
  Slot* removed_slot_ = nullptr;
  std::vector<uint8_t> oversized_frame_;
  // The bytes beyond max_frame_size_.
  std::map<const Slot*, std::vector<uint8_t>> frame_tails_;
};

}  // namespace suvi
