#pragma once

#include <optional>

#include "base/counter.h"
#include "base/memory_map.h"
#include "daemon/io/host_io_state.h"

namespace suvi {

// Splits a byte stream into frames that each follow a 4-byte big-endian length. A frame of length
// zero or above kMaxFrameSize is counted and skipped, so the stream stays synchronized.
class FrameBuffer {
 public:
  // `malformed_count` must outlive the object.
  FrameBuffer(size_t read_size, Counter& malformed_count);

  // Returns `read_size` bytes for more input. HasFrame must be false. Invalidates earlier frames.
  MutableBytes PrepareInput();
  void CommitInput(size_t size);
  // Ends the stream; a truncated frame is counted. HasFrame must be false.
  void FinishStream();

  [[nodiscard]] bool HasFrame() const { return frame_size_ > 0; }
  // HasFrame must be true.
  Bytes TakeFrame();

  void ExportState(HostIoState& state) const;
  // Only before any other input.
  void ImportState(const HostIoState& state);

 private:
  void FindFrame();

  size_t read_size_;
  Counter& malformed_count_;
  MemoryMap memory_;
  size_t begin_ = 0;
  size_t end_ = 0;
  // Size of the complete frame whose length is at begin_; zero if there is none.
  size_t frame_size_ = 0;
  // Bytes of an oversized frame that have yet to be skipped.
  size_t skip_size_ = 0;
};

}  // namespace suvi
