#include "daemon/io/stream_write.h"

#include <climits>

#include "daemon/io/frame_segmenter.h"

namespace suvi {

size_t StreamWrite::Build(std::span<const iovec> frames, size_t max_size) {
  pieces_.clear();
  packet_runs_.clear();
  size_ = 0;
  size_t frame_count = 0;
  for (const iovec& frame : frames) {
    const size_t packet_count = GetPrefixedPacketCount(frame.iov_base);
    const size_t size = frame.iov_len + (packet_count - 1) * kPrefixedHeaderSize;
    if (frame_count > 0 &&
        (size_ + size > max_size || pieces_.size() + 2 * packet_count > IOV_MAX)) {
      break;
    }
    if (packet_count == 1) {
      pieces_.push_back(frame);
    } else if (const auto parsed = PacketRunFrames::Parse(frame)) {
      const PacketRunFrames& run = packet_runs_.emplace_back(*parsed);
      for (size_t index = 0; index < packet_count; ++index) {
        AddPiece(run.header());
        AddPiece(run.GetPacket(index));
      }
    } else {
      // Only the first frame can be larger, so this moves no earlier piece.
      cut_frames_.resize(std::max({cut_frames_.size(), max_size, size}));
      AddTcpRun(frame);
    }
    size_ += size;
    ++frame_count;
  }
  return frame_count;
}

void StreamWrite::AddPiece(Bytes bytes) {
  pieces_.push_back({const_cast<uint8_t*>(bytes.data()), bytes.size()});
}

void StreamWrite::AddTcpRun(const iovec& prefixed_frame) {
  const auto* prefix = static_cast<const uint8_t*>(prefixed_frame.iov_base);
  const FrameSegmenter segmenter =
      FrameSegmenter::FromRun(Bytes(prefix, prefixed_frame.iov_len).subspan(kLengthPrefixSize));
  size_t offset = size_;
  for (size_t index = 0; index < segmenter.frame_count(); ++index) {
    const size_t size = segmenter.GetFrameSize(index);
    StoreInteger<uint32_t>(&cut_frames_[offset], size);
    segmenter.CopyFrame(index, MutableBytes(cut_frames_).subspan(offset + kLengthPrefixSize, size));
    offset += kLengthPrefixSize + size;
  }
  AddPiece(Bytes(cut_frames_).subspan(size_, offset - size_));
}

}  // namespace suvi
