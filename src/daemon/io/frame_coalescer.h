#pragma once

#include <sys/uio.h>

#include <array>
#include <functional>
#include <vector>

#include "daemon/io/offload_headers.h"

namespace suvi {

// Joins consecutive TCP segments of a flow into one write to a TAP device, as a NIC's receive
// offload does. It joins only frames that cutting the result would restore exactly, and whose
// checksums are correct, because the kernel trusts the result. It never waits for a frame, and
// keeps each flow's order.
class FrameCoalescer {
 public:
  // Writes a VirtioHeader and one frame, from the pieces. Returns false if it could not.
  using Writer = std::function<bool(std::span<const iovec>)>;

  // As SwitchOutput::WriteFrames.
  size_t WriteFrames(std::span<const iovec> frames, const Writer& write);
  // Whether WriteFrames has written more frames than it has reported.
  [[nodiscard]] bool has_early_frames() const { return !early_frames_.empty(); }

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
  void RecordEarlyFrames(size_t failed_group_index);

  std::span<const iovec> frames_;
  // In the order of their first frames.
  std::vector<Group> groups_;
  std::vector<size_t> next_indexes_;
  // By flow hash: one more than the index of the latest group, if that can grow, and otherwise
  // zero.
  std::array<uint16_t, 128> open_groups_{};
  // Frames that were written ahead of one whose write failed. A later call passes them again.
  std::vector<const void*> early_frames_;
  // The next call then joins nothing, because a kernel may refuse a GSO header every time.
  bool has_join_failed_ = false;
};

}  // namespace suvi
