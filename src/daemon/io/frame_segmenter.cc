#include "daemon/io/frame_segmenter.h"

#include <algorithm>
#include <utility>

namespace suvi {
namespace {

void CompleteChecksum(const VirtioHeader& header, MutableBytes frame) {
  const size_t offset = size_t{header.checksum_start} + header.checksum_offset;
  if (offset + sizeof(uint16_t) > frame.size()) return;
  // In UDP, zero would mean that there is no checksum.
  const uint16_t checksum = ComputeChecksum(frame.subspan(header.checksum_start));
  StoreInteger<uint16_t>(&frame[offset], checksum != 0 ? checksum : 0xffff);
}

// Under a source route option, the pseudo-header has the final destination instead of that in the
// IP header. The kernel's partial checksum includes it.
uint32_t SumPseudoHeaderWithoutLength(const VirtioHeader& header, Bytes frame, TcpLayout layout) {
  const bool has_options = layout.tcp_offset > kEthernetHeaderSize + kMinIpv4HeaderSize;
  if (!has_options || (header.flags & VirtioHeader::kNeedsChecksum) == 0) {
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

FrameSegmenter::FrameSegmenter(const VirtioHeader& header, MutableBytes buffer) : rest_(buffer) {
  if (header.gso_type == VirtioHeader::kGsoTcpV4 && header.gso_size > 0) {
    const std::optional<Ipv4Packet> packet = ParseIpv4Frame(buffer);
    if (const std::optional<TcpLayout> layout = packet ? TcpLayout::Parse(*packet) : std::nullopt) {
      rest_ = buffer.first(kEthernetHeaderSize + packet->bytes().size());
      layout_ = *layout;
      payload_size_ = header.gso_size;
      pseudo_header_sum_ = SumPseudoHeaderWithoutLength(header, rest_, layout_);
      last_tcp_flags_ = LoadInteger<uint16_t>(&buffer[layout_.tcp_offset + kTcpFlagsOffset]);
      return;
    }
  }
  if ((header.flags & VirtioHeader::kNeedsChecksum) != 0) CompleteChecksum(header, buffer);
}

size_t FrameSegmenter::CountFrames() const {
  if (!has_frame_ || payload_size_ == 0) return has_frame_ ? 1 : 0;
  const size_t count = (rest_.size() - layout_.payload_offset + payload_size_ - 1) / payload_size_;
  return is_first_ ? std::max<size_t>(count, 1) : count - 1;
}

MutableBytes FrameSegmenter::TakeFrame() {
  if (payload_size_ == 0) {
    has_frame_ = false;
    return rest_;
  }
  if (!std::exchange(is_first_, false)) {
    std::memmove(&rest_[payload_size_], rest_.data(), layout_.payload_offset);
    rest_ = rest_.subspan(payload_size_);
    AddToField<uint16_t>(&rest_[kEthernetHeaderSize + kIpv4IdOffset], 1);
    AddToField<uint32_t>(&rest_[layout_.tcp_offset + kTcpSequenceOffset], payload_size_);
  }
  const MutableBytes frame =
      rest_.first(std::min(rest_.size(), layout_.payload_offset + payload_size_));
  has_frame_ = frame.size() < rest_.size();
  SetIpv4Size(&frame[kEthernetHeaderSize], frame.size() - kEthernetHeaderSize);
  // CWR needs no rule: without TUN_F_TSO_ECN, the kernel cuts a segment that has it.
  uint8_t* tcp = &frame[layout_.tcp_offset];
  StoreInteger<uint16_t>(tcp + kTcpFlagsOffset,
                         has_frame_ ? last_tcp_flags_ & ~(kTcpFin | kTcpPush) : last_tcp_flags_);
  StoreInteger<uint16_t>(tcp + kTcpChecksumOffset, 0);
  const Bytes segment = frame.subspan(layout_.tcp_offset);
  StoreInteger<uint16_t>(tcp + kTcpChecksumOffset,
                         ComputeChecksum(segment, pseudo_header_sum_ + segment.size()));
  return frame;
}

}  // namespace suvi
