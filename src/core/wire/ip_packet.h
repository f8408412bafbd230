// Ethernet, IPv4 and IPv6 as hosts send them. A packet's family is its version nibble.
#pragma once

#include <optional>

#include "base/ip_address.h"
#include "core/wire/byte_io.h"

namespace suvi {

// A stream port puts the frame's length in front of each frame.
inline constexpr size_t kLengthPrefixSize = 4;
inline constexpr size_t kEthernetHeaderSize = 14;
inline constexpr uint16_t kIpv4EtherType = 0x0800;
inline constexpr uint16_t kArpEtherType = 0x0806;
inline constexpr uint16_t kIpv6EtherType = 0x86dd;
inline constexpr size_t kMinIpv4HeaderSize = 20;
inline constexpr size_t kIpv6HeaderSize = 40;
// RFC 8200, section 5.
inline constexpr size_t kMinIpv6Mtu = 1280;
// Bounds the work for a packet. RFC 8200, section 4.1 recommends a chain of at most five.
inline constexpr size_t kMaxExtensionHeaderCount = 6;

// The Internet checksum (RFC 1071); zero for data that includes a correct one. `initial_sum` is
// the sum of 16-bit words that precede `data`.
uint16_t ComputeChecksum(Bytes data, uint32_t initial_sum = 0);

inline IpAddress LoadIpv6Address(const uint8_t* bytes) {
  return IpAddress::FromHalves(LoadInteger<uint64_t>(bytes), LoadInteger<uint64_t>(bytes + 8));
}

// Hop-by-Hop Options, Routing, Fragment and Destination Options. AH and ESP count as protocols.
constexpr bool IsExtensionHeader(uint8_t type) {
  return type == 0 || type == 43 || type == 44 || type == 60;
}

// These read only the fixed part of a `header` of either family.
inline bool IsIpv6(const uint8_t* header) { return header[0] >> 4 == 6; }
inline size_t GetFixedHeaderSize(const uint8_t* header) {
  return IsIpv6(header) ? kIpv6HeaderSize : kMinIpv4HeaderSize;
}
inline uint16_t GetEtherType(const uint8_t* header) {
  return IsIpv6(header) ? kIpv6EtherType : kIpv4EtherType;
}
inline size_t GetIpSize(const uint8_t* header) {
  return IsIpv6(header) ? kIpv6HeaderSize + LoadInteger<uint16_t>(header + 4)
                        : LoadInteger<uint16_t>(header + 2);
}
// For IPv6, it may be the type of an extension header.
inline uint8_t GetNextHeader(const uint8_t* header) { return header[IsIpv6(header) ? 6 : 9]; }
// The DSCP and the ECN field.
inline uint8_t GetTypeOfService(const uint8_t* header) {
  return IsIpv6(header) ? LoadInteger<uint16_t>(header) >> 4 : header[1];
}
inline bool IsEcnCapable(const uint8_t* header) { return (GetTypeOfService(header) & 0x03) != 0; }
inline bool HasCongestionMark(const uint8_t* header) {
  return (GetTypeOfService(header) & 0x03) == 0x03;
}
inline IpAddress GetSourceAddress(const uint8_t* header) {
  return IsIpv6(header) ? LoadIpv6Address(header + 8) : LoadInteger<uint32_t>(header + 12);
}
inline IpAddress GetDestinationAddress(const uint8_t* header) {
  return IsIpv6(header) ? LoadIpv6Address(header + 24) : LoadInteger<uint32_t>(header + 16);
}

// A view of an IPv4 or IPv6 packet with valid headers.
class IpPacket {
 public:
  // Checks the version, the lengths, and IPv4's header checksum or IPv6's extension headers. Leaves
  // out Ethernet padding.
  static std::optional<IpPacket> Parse(Bytes bytes);

  [[nodiscard]] Bytes bytes() const { return {data_, size_}; }
  [[nodiscard]] Bytes payload() const { return bytes().subspan(header_size_); }
  [[nodiscard]] bool is_ipv6() const { return IsIpv6(data_); }
  // With options or extension headers. Those of a fragment end with its Fragment header.
  [[nodiscard]] size_t header_size() const { return header_size_; }
  [[nodiscard]] bool is_fragment() const { return fragment_flags_ != 0; }
  [[nodiscard]] bool is_later_fragment() const { return (fragment_flags_ & kIsLater) != 0; }
  [[nodiscard]] bool has_more_fragments() const { return (fragment_flags_ & kHasMore) != 0; }
  // Only for a fragment.
  [[nodiscard]] uint32_t datagram_id() const {
    return is_ipv6() ? LoadInteger<uint32_t>(data_ + header_size_ - sizeof(uint32_t))
                     : LoadInteger<uint16_t>(data_ + 4);
  }
  [[nodiscard]] uint8_t dscp() const { return GetTypeOfService(data_) >> 2; }
  [[nodiscard]] bool is_ecn_capable() const { return IsEcnCapable(data_); }
  // Or the hop limit.
  [[nodiscard]] uint8_t ttl() const { return data_[is_ipv6() ? 7 : 8]; }
  // The type of what follows header_size().
  [[nodiscard]] uint8_t protocol() const { return protocol_; }
  [[nodiscard]] IpAddress source() const { return GetSourceAddress(data_); }
  [[nodiscard]] IpAddress destination() const { return GetDestinationAddress(data_); }

 private:
  static constexpr uint8_t kIsLater = 1;
  static constexpr uint8_t kHasMore = 2;

  IpPacket(const uint8_t* data, size_t size, size_t header_size, uint8_t protocol)
      : data_(data), size_(size), header_size_(header_size), protocol_(protocol) {}
  static std::optional<IpPacket> ParseIpv6(Bytes bytes);

  // These fit two registers.
  const uint8_t* data_;
  uint32_t size_;
  uint16_t header_size_;
  uint8_t protocol_;
  uint8_t fragment_flags_ = 0;
};

// Whether `bytes`, which follow an IPv6 EtherType, have an ICMPv6 type of RFC 4861 directly after
// the fixed header.
bool IsNeighborDiscovery(Bytes bytes);

// Returns the valid IP packet of an Ethernet frame. Neighbor discovery belongs to the link, as ARP
// does, and is not returned.
std::optional<IpPacket> ParseIpFrame(Bytes frame);

// For a payload at `output + kMinIpv4HeaderSize`. Returns the size of the packet.
size_t WriteIpv4Header(Ipv4Address source, Ipv4Address destination, uint8_t protocol,
                       size_t payload_size, uint8_t* output);
// The same for a payload at `output + kIpv6HeaderSize`.
size_t WriteIpv6Header(IpAddress source, IpAddress destination, uint8_t protocol,
                       size_t payload_size, uint8_t* output, uint8_t hop_limit = 64);
// Adds the checksum and the IPv4 header to the ICMP message at `output + kMinIpv4HeaderSize`.
// Returns the size of the packet.
size_t FinishIcmpPacket(Ipv4Address source, Ipv4Address destination, size_t icmp_size,
                        uint8_t* output);

// The sum of the pseudo-header for `size` bytes of `protocol` under `header` (RFC 9293, section
// 3.1; RFC 8200, section 8.1).
uint32_t SumPseudoHeader(const uint8_t* header, uint8_t protocol, size_t size);

// These change a valid header and keep IPv4's checksum correct.
void DecrementTtl(uint8_t* header);
// Computes the checksum anew, so other fields may have changed.
void SetIpSize(uint8_t* header, size_t packet_size);
// Sets Congestion Experienced if the packet is ECN-capable (RFC 3168).
void MarkCongestion(uint8_t* header);

}  // namespace suvi
