#pragma once

#include <map>
#include <vector>

#include "base/index_allocator.h"
#include "core/wire/flow_hash.h"
#include "daemon/io/port_storage.h"

namespace suvi {

// The frames of a TapInputQueue, in equal slots of the port's input file, so that they outlive the
// process. A TapInputCommit says which slots hold frames, and has the sum of their checksums. Each
// frame that was read and is neither taken nor recovered is counted as refused.
class TapFrameStore {
 public:
  // The frame's bytes follow it.
  struct Slot {
    // Of the rest of the slot.
    uint64_t checksum;
    // Ascends in the order of reading. Zero in a free slot.
    uint64_t serial;
    TimePoint push_time;
    uint32_t frame_size;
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

  // Returns where the next read from the device must go.
  ReadBuffers BeginRead();
  // Each of the read's frames must then be added or refused.
  void FinishRead(size_t frame_count);
  // Refuses the frame and returns null if there is no space.
  Slot* Add(Bytes frame, TimePoint now, const FlowKey& flow = {});
  void Refuse(size_t frame_count, size_t byte_count = 0);

  // Valid until the next call of GetFrame or Add, also if the slot is removed.
  Bytes GetFrame(const Slot& slot);
  // If `is_taken`, the removal commits when the core takes the frame, which it must do before the
  // next call. Otherwise the frame is refused.
  void Remove(Slot& slot, bool is_taken);
  // The store must be empty.
  void ReleaseMemory();

 private:
  [[nodiscard]] DoubleBuffer<TapInputCommit>& commit() const { return storage_.port_commits().tap; }
  [[nodiscard]] Slot& GetSlot(size_t index) const;
  [[nodiscard]] uint64_t HashSlot(const Slot& slot) const;
  void FreeSlot(Slot& slot);

  PortStorage storage_;
  size_t max_frame_size_;
  size_t slot_size_;
  InputFile file_;
  IndexAllocator indexes_;
  // It stays unchanged until the next removal, since its own may be void.
  Slot* removed_slot_ = nullptr;
  std::vector<uint8_t> oversized_frame_;
  // The bytes beyond max_frame_size_.
  std::map<const Slot*, std::vector<uint8_t>> frame_tails_;
};

}  // namespace suvi
