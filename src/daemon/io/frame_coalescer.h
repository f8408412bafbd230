#pragma once

#include <sys/uio.h>

#include <array>
#include <deque>
#include <functional>
#include <vector>

#include "daemon/io/offload_headers.h"
#include "daemon/io/port_storage.h"

namespace suvi {

// Joins consecutive TCP segments of a flow into one write to a TAP device, as a NIC's receive
// offload does. It joins only frames that cutting the result would restore exactly, and whose
// checksums are correct, because the kernel trusts the result. It never waits for a frame, and
// keeps each flow's order.
class FrameCoalescer {
 public:
  // Writes a VirtioHeader and one frame, from the pieces. Returns false if it could not.
  using Writer = std::function<bool(std::span<const iovec>)>;

  explicit FrameCoalescer(PortStorage storage) : storage_(std::move(storage)) {}

  // As SwitchOutput::WriteFrames. It keeps its progress in the storage's ProcessCommits.
  size_t WriteFrames(std::span<const iovec> frames, const Writer& write);
  // Frames whose write failed after that of a later frame. WriteFrames has reported them as
  // written, and its next call begins with their copies.
  [[nodiscard]] size_t deferred_count() const { return deferred_frames_.size(); }

 private:
  static constexpr size_t kMaxGroupFrameCount = 128;

  // The frames of one write, linked by next_indexes_.
  struct Group {
    size_t first_index = 0;
    size_t last_index = 0;
    size_t frame_count = 1;
    // Of the joined frame.
    size_t size = 0;
    TcpLayout layout;
  };

  [[nodiscard]] Bytes GetFrame(size_t index) const;
  void AddFrame(size_t index);
  [[nodiscard]] bool CanAppend(const Group& group, Bytes frame) const;
  [[nodiscard]] bool WriteGroup(const Group& group, const Writer& write) const;
  void MarkFrames(const Group& group, FrameSet& frames) const;
  // Returns the number of frames up to the last one that was written.
  size_t DeferSkippedFrames();

  PortStorage storage_;
  std::span<const iovec> frames_;
  // In the order of their first frames.
  std::vector<Group> groups_;
  std::vector<size_t> next_indexes_;
  // By flow hash: one more than the index of the latest group, if that can grow, and otherwise
  // zero.
  std::array<uint16_t, 128> open_groups_{};
  std::deque<std::vector<uint8_t>> deferred_frames_;
  // The next call then joins nothing, because a kernel may refuse a GSO header every time.
  bool has_join_failed_ = false;
};

}  // namespace suvi
