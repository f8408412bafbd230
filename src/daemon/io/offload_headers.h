// The headers that segmentation offload reads and writes.
#pragma once

#include <netinet/in.h>

#include <optional>

#include "core/wire/ipv4.h"

namespace suvi {

// struct virtio_net_hdr of <linux/virtio_net.h>, which is not valid C++. With IFF_VNET_HDR it
// precedes each frame on a TAP device, in the machine's byte order.
struct VirtioHeader {
  // The field at checksum_start + checksum_offset holds only the sum of the pseudo-header. The
  // checksum of the bytes from checksum_start on belongs there.
  static constexpr uint8_t kNeedsChecksum = 1;
  static constexpr uint8_t kGsoNone = 0;
  static constexpr uint8_t kGsoTcpV4 = 1;

  uint8_t flags = 0;
  uint8_t gso_type = kGsoNone;
  // From the kernel this is the size of a buffer's linear part, and need not end at a header.
  uint16_t header_size = 0;
  // Of the payload of each frame but the last.
  uint16_t gso_size = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};
static_assert(sizeof(VirtioHeader) == 10);

inline constexpr size_t kIpv4SizeOffset = 2;
inline constexpr size_t kIpv4IdOffset = 4;
inline constexpr size_t kTcpSequenceOffset = 4;
// The 12 flag bits follow the 4 bits of the header's size.
inline constexpr size_t kTcpFlagsOffset = 12;
inline constexpr size_t kTcpChecksumOffset = 16;
inline constexpr size_t kMinTcpHeaderSize = 20;
inline constexpr size_t kMaxTcpFrameHeaderSize = kEthernetHeaderSize + 60 + 60;
inline constexpr uint16_t kTcpFin = 0x01;
inline constexpr uint16_t kTcpPush = 0x08;
inline constexpr uint16_t kTcpAck = 0x10;
inline constexpr uint16_t kTcpEcnEcho = 0x40;

// Returns the IPv4 packet in an Ethernet frame, if it has a valid one.
inline std::optional<Ipv4Packet> ParseIpv4Frame(Bytes frame) {
  if (frame.size() < kEthernetHeaderSize || LoadInteger<uint16_t>(&frame[12]) != kIpv4EtherType) {
    return std::nullopt;
  }
  return Ipv4Packet::Parse(frame.subspan(kEthernetHeaderSize));
}

// Offsets in a frame that holds a TCP segment.
struct TcpLayout {
  // Empty unless `packet` is unfragmented TCP with a complete header.
  static std::optional<TcpLayout> Parse(Ipv4Packet packet) {
    const Bytes segment = packet.payload();
    if (packet.protocol() != IPPROTO_TCP || packet.is_fragment() ||
        segment.size() < kMinTcpHeaderSize) {
      return std::nullopt;
    }
    const size_t header_size = (segment[kTcpFlagsOffset] >> 4) * size_t{4};
    if (header_size < kMinTcpHeaderSize || header_size > segment.size()) return std::nullopt;
    const size_t tcp_offset = kEthernetHeaderSize + packet.header_size();
    return TcpLayout{tcp_offset, tcp_offset + header_size};
  }

  // The sum of the pseudo-header (RFC 9293, section 3.1), if `frame` has `frame_size` bytes.
  [[nodiscard]] uint32_t SumPseudoHeader(const uint8_t* frame, size_t frame_size) const {
    const uint16_t address_sum = ~ComputeChecksum({frame + kEthernetHeaderSize + 12, 8});
    return address_sum + IPPROTO_TCP + (frame_size - tcp_offset);
  }
  // Zero if the checksum field of `frame` is correct.
  [[nodiscard]] uint16_t ComputeTcpChecksum(Bytes frame) const {
    return ComputeChecksum(frame.subspan(tcp_offset), SumPseudoHeader(frame.data(), frame.size()));
  }

  size_t tcp_offset = 0;
  size_t payload_offset = 0;
};

inline uint16_t GetTcpFlags(Bytes frame, TcpLayout layout) {
  return LoadInteger<uint16_t>(&frame[layout.tcp_offset + kTcpFlagsOffset]);
}

inline bool HasPlainFlags(Bytes frame, TcpLayout layout) {
  return (GetTcpFlags(frame, layout) & 0x0fff & ~(kTcpPush | kTcpEcnEcho)) == kTcpAck;
}

}  // namespace suvi
