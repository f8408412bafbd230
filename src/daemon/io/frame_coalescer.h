#pragma once

#include <sys/uio.h>

#include <functional>

#include "core/config/address_plan.h"
#include "core/wire/stream_run.h"
#include "daemon/io/kept_frames.h"
#include "daemon/io/offload_headers.h"
#include "daemon/io/port_storage.h"

namespace suvi {

// Joins adjacent TCP segments of a flow into one write to a TAP device, as a NIC's receive
// offload does. It joins only frames that cutting the result would restore exactly, and whose
// checksums are correct, because the kernel trusts the result. A TCP run is always in one write. It
// never waits for a frame, and writes in order, so that the frames after a failed write stay with
// the caller. The rest of a packet run outlives the process. If the device refuses it, it is kept
// until the device takes frames again. That may never happen, so it counts as unread.
class FrameCoalescer {
 public:
  // Writes a VirtioHeader and one frame, from the pieces. Returns false if it could not.
  using Writer = std::function<bool(std::span<const iovec>)>;

  explicit FrameCoalescer(PortStorage storage) : storage_(std::move(storage)) {}

  // As SwitchOutput::WriteFrames. It keeps its progress in the storage's ProcessCommits.
  size_t WriteFrames(std::span<const iovec> frames, const Writer& write);
  // The rest of a run that the device has refused. WriteFrames writes it first.
  [[nodiscard]] bool has_kept_frames() const { return !kept_frames_.empty(); }
  void WriteKeptFrames(const Writer& write);
  void ReaddressKeptFrames(const MacAddress& old_address, const MacAddress& new_address);
  // Whether the previous process was killed in a write to this port, whose frames are in doubt.
  [[nodiscard]] bool HasInterruptedWrite() const;
  // Decides that write by the device's rx_packets, and finishes its packet run. It stays in doubt
  // if the count fits neither case. Sets the port's tap_write_count.
  void ResolveInterruptedWrite(uint64_t device_write_count, const Writer& write);

 private:
  static constexpr size_t kMaxGroupFrameCount = 128;

  // The frames of one write.
  struct Group {
    [[nodiscard]] size_t end_index() const { return first_index + frame_count; }

    size_t first_index = 0;
    size_t frame_count = 1;
    // Of the joined frame.
    size_t size = 0;
    TcpLayout layout;
    // Of each packet's payload but the last. Zero if the group is one frame that stays unchanged.
    size_t segment_size = 0;
  };

  [[nodiscard]] size_t GetPacketCount(size_t index) const {
    return GetPrefixedPacketCount(frames_[index].iov_base);
  }
  // Without a run's zeros.
  [[nodiscard]] Bytes GetFrame(size_t index) const;
  [[nodiscard]] size_t GetSegmentSize(size_t index, TcpLayout layout) const;
  [[nodiscard]] bool IsIntact(size_t index, TcpLayout layout) const;
  [[nodiscard]] Group BuildGroup(size_t first_index) const;
  [[nodiscard]] bool CanAppendNextFrame(const Group& group) const;
  [[nodiscard]] bool WriteGroup(const Group& group, const Writer& write) const;
  // Returns false if it has written nothing.
  bool WritePacketRun(const Group& group, const PacketRunFrames& run, const Writer& write);
  // Writes the frames of TapRunCommit from `index` on. Returns false if the device has none.
  bool WriteStoredRun(size_t index, const Writer& write);
  static void MarkFrames(const Group& group, FrameSet& frames);

  PortStorage storage_;
  std::span<const iovec> frames_;
  KeptFrames kept_frames_{storage_};
  // The next call then joins nothing, because a kernel may refuse a GSO header every time.
  bool has_join_failed_ = false;
};

}  // namespace suvi
