#include "daemon/io/frame_segmenter.h"

#include <algorithm>

namespace suvi {
namespace {

void CompleteChecksum(const VirtioHeader& header, MutableBytes frame) {
  const size_t offset = size_t{header.checksum_start} + header.checksum_offset;
  if (offset + sizeof(uint16_t) > frame.size()) return;
  // In UDP, zero would mean that there is no checksum.
  const uint16_t checksum = ComputeChecksum(frame.subspan(header.checksum_start));
  StoreInteger<uint16_t>(&frame[offset], checksum != 0 ? checksum : 0xffff);
}

// Under a source route, the pseudo-header has the final destination instead of that in the
// IP header. The kernel's partial checksum includes it.
uint32_t SumPseudoHeaderWithoutLength(const VirtioHeader& header, Bytes frame, TcpLayout layout) {
  if (!layout.HasIpOptions(frame) || (header.flags & VirtioHeader::kNeedsChecksum) == 0) {
    return layout.SumPseudoHeader(frame.data(), layout.tcp_offset);
  }
  return LoadInteger<uint16_t>(&frame[layout.tcp_offset + kTcpChecksumOffset]) +
         (UINT16_MAX - (frame.size() - layout.tcp_offset));
}

template <typename Integer>
void AddToField(uint8_t* field, size_t increment) {
  StoreInteger<Integer>(field, LoadInteger<Integer>(field) + increment);
}

}  // namespace

FrameSegmenter::FrameSegmenter(const VirtioHeader& header, Bytes buffer)
    : header_(header), buffer_(buffer) {
  if (header.gso_type == VirtioHeader::kGsoNone || header.gso_size == 0) return;
  const std::optional<IpPacket> packet = ParseIpFrame(buffer);
  const std::optional<TcpLayout> layout = packet ? TcpLayout::Parse(*packet) : std::nullopt;
  if (!layout || header.gso_type != GetGsoType(buffer)) return;
  buffer_ = buffer.first(kEthernetHeaderSize + packet->bytes().size());
  layout_ = *layout;
  payload_size_ = header.gso_size;
  frame_count_ = std::max<size_t>(
      (buffer_.size() - layout_.payload_offset + payload_size_ - 1) / payload_size_, 1);
  pseudo_header_sum_ = SumPseudoHeaderWithoutLength(header, buffer_, layout_);
}

FrameSegmenter FrameSegmenter::FromRun(Bytes frame) {
  const auto segment_size =
      static_cast<uint16_t>(TcpRun(&frame[kEthernetHeaderSize]).segment_size());
  return {{.gso_type = GetGsoType(frame), .gso_size = segment_size}, frame};
}

size_t FrameSegmenter::GetMaxRunCount() const {
  if (payload_size_ == 0 || layout_.HasIpOptions(buffer_) || !HasPlainFlags(buffer_, layout_)) {
    return 1;
  }
  const size_t packet_size = layout_.payload_offset - kEthernetHeaderSize + payload_size_;
  return std::clamp<size_t>(kMaxRunSize / packet_size, 1, kMaxRunPacketCount);
}

size_t FrameSegmenter::GetRunCount(size_t index, size_t max_count) const {
  if (frame_count_ <= max_count) return frame_count_ - index;
  const auto sequence = LoadInteger<uint32_t>(&buffer_[layout_.tcp_offset + kTcpSequenceOffset]);
  return std::min(max_count - (sequence / payload_size_ + index) % max_count, frame_count_ - index);
}

size_t FrameSegmenter::GetFrameSize(size_t index, size_t count) const {
  if (payload_size_ == 0) return buffer_.size();
  return std::min(buffer_.size() - index * payload_size_,
                  layout_.payload_offset + count * payload_size_) +
         (count - 1) * (layout_.payload_offset - kEthernetHeaderSize);
}

void FrameSegmenter::CopyFrame(size_t index, MutableBytes frame, size_t count) const {
  if (payload_size_ == 0) {
    std::ranges::copy(buffer_, frame.begin());
    if ((header_.flags & VirtioHeader::kNeedsChecksum) != 0) CompleteChecksum(header_, frame);
    return;
  }
  const size_t header_size = layout_.payload_offset;
  const size_t zero_count = (count - 1) * (header_size - kEthernetHeaderSize);
  std::ranges::fill(frame.last(zero_count), 0);
  frame = frame.first(frame.size() - zero_count);
  std::copy_n(buffer_.begin() + header_size + index * payload_size_, frame.size() - header_size,
              std::copy_n(buffer_.begin(), header_size, frame.begin()));
  if (header_.gso_type == VirtioHeader::kGsoTcpV4) {
    AddToField<uint16_t>(&frame[kEthernetHeaderSize + kIpv4IdOffset], index);
  }
  SetIpSize(&frame[kEthernetHeaderSize], frame.size() - kEthernetHeaderSize);
  uint8_t* tcp = &frame[layout_.tcp_offset];
  AddToField<uint32_t>(tcp + kTcpSequenceOffset, index * payload_size_);
  // CWR needs no rule: without TUN_F_TSO_ECN, the kernel cuts a segment that has it.
  if (index + count < frame_count_) {
    StoreInteger<uint16_t>(tcp + kTcpFlagsOffset,
                           LoadInteger<uint16_t>(tcp + kTcpFlagsOffset) & ~(kTcpFin | kTcpPush));
  }
  if (count > 1) return StoreInteger<uint16_t>(tcp + kTcpChecksumOffset, payload_size_);
  StoreInteger<uint16_t>(tcp + kTcpChecksumOffset, 0);
  const Bytes segment = frame.subspan(layout_.tcp_offset);
  StoreInteger<uint16_t>(tcp + kTcpChecksumOffset,
                         ComputeChecksum(segment, pseudo_header_sum_ + segment.size()));
}

}  // namespace suvi
