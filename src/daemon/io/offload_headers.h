// The headers that segmentation offload reads and writes.
#pragma once

#include <netinet/in.h>

#include <optional>

#include "core/wire/ip_packet.h"

namespace suvi {

// struct virtio_net_hdr of <linux/virtio_net.h>, which is not valid C++. With IFF_VNET_HDR it
// precedes each frame on a TAP device, in the machine's byte order.
struct VirtioHeader {
  // The field at checksum_start + checksum_offset holds only the sum of the pseudo-header. The
  // checksum of the bytes from checksum_start on belongs there.
  static constexpr uint8_t kNeedsChecksum = 1;
  static constexpr uint8_t kGsoNone = 0;
  static constexpr uint8_t kGsoTcpV4 = 1;
  static constexpr uint8_t kGsoTcpV6 = 4;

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

inline constexpr size_t kIpv4IdOffset = 4;
inline constexpr size_t kTcpSequenceOffset = 4;
// The 12 flag bits follow the 4 bits of the header's size.
inline constexpr size_t kTcpFlagsOffset = 12;
inline constexpr size_t kTcpChecksumOffset = 16;
inline constexpr size_t kMinTcpHeaderSize = 20;
// Without extension headers.
inline constexpr size_t kMaxTcpFrameHeaderSize = kEthernetHeaderSize + 60 + 60;
inline constexpr uint16_t kTcpFin = 0x01;
inline constexpr uint16_t kTcpPush = 0x08;
inline constexpr uint16_t kTcpAck = 0x10;
inline constexpr uint16_t kTcpEcnEcho = 0x40;

// True for the frames in which ParseIpFrame looks for a packet. It validates nothing.
inline bool HasIpEtherType(Bytes frame) {
  if (frame.size() < kEthernetHeaderSize) return false;
  const auto ether_type = LoadInteger<uint16_t>(&frame[12]);
  return ether_type == kIpv4EtherType ||
         (ether_type == kIpv6EtherType && !IsNeighborDiscovery(frame.subspan(kEthernetHeaderSize)));
}

inline uint8_t GetGsoType(Bytes frame) {
  return IsIpv6(&frame[kEthernetHeaderSize]) ? VirtioHeader::kGsoTcpV6 : VirtioHeader::kGsoTcpV4;
}

// Offsets in a frame that holds a TCP segment.
struct TcpLayout {
  // Empty unless `packet` is unfragmented TCP with a complete header.
  static std::optional<TcpLayout> Parse(IpPacket packet) {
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
    return suvi::SumPseudoHeader(frame + kEthernetHeaderSize, IPPROTO_TCP, frame_size - tcp_offset);
  }
  // IPv4's options, or IPv6's extension headers.
  [[nodiscard]] bool HasIpOptions(Bytes frame) const {
    return tcp_offset > kEthernetHeaderSize + GetFixedHeaderSize(&frame[kEthernetHeaderSize]);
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
