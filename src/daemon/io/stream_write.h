#pragma once

#include <deque>
#include <span>
#include <vector>

#include "core/wire/stream_run.h"

namespace suvi {

// The pieces of one write to a stream host, in which each run has become its packets' frames.
class StreamWrite {
 public:
  // Takes the first of `frames`, which are as for HostPortIo::WriteFrames, and the next as long as
  // the write has at most `max_size` bytes. Returns their number.
  size_t Build(std::span<const iovec> frames, size_t max_size);

  // Valid until the next Build.
  [[nodiscard]] std::span<const iovec> pieces() const { return pieces_; }
  [[nodiscard]] size_t size() const { return size_; }

 private:
  void AddPiece(Bytes bytes);
  void AddTcpRun(const iovec& prefixed_frame);

  std::vector<iovec> pieces_;
  size_t size_ = 0;
  // Both keep the bytes of pieces.
  std::deque<PacketRunFrames> packet_runs_;
  std::vector<uint8_t> cut_frames_;
};

}  // namespace suvi
