// Ethernet and IPv4 as hosts send them.
#pragma once

#include <optional>

#include "base/ids.h"
#include "core/wire/byte_io.h"

namespace suvi {

// A stream port puts the frame's length in front of each frame.
inline constexpr size_t kLengthPrefixSize = 4;
inline constexpr size_t kEthernetHeaderSize = 14;
inline constexpr uint16_t kIpv4EtherType = 0x0800;
inline constexpr uint16_t kArpEtherType = 0x0806;
inline constexpr size_t kMinIpv4HeaderSize = 20;

// The Internet checksum (RFC 1071); zero for data that includes a correct one. `initial_sum` is
// the sum of 16-bit words that precede `data`.
uint16_t ComputeChecksum(Bytes data, uint32_t initial_sum = 0);

// A view of an IPv4 packet with a valid header.
class Ipv4Packet {
 public:
  // Checks the version, lengths and header checksum, and leaves out Ethernet padding.
  static std::optional<Ipv4Packet> Parse(Bytes bytes);

  [[nodiscard]] Bytes bytes() const { return bytes_; }
  [[nodiscard]] Bytes payload() const { return bytes_.subspan(header_size()); }
  [[nodiscard]] size_t header_size() const { return (bytes_[0] & 0x0fU) * size_t{4}; }
  [[nodiscard]] bool is_fragment() const { return (fragment_field() & 0x3fff) != 0; }
  [[nodiscard]] bool is_later_fragment() const { return (fragment_field() & 0x1fff) != 0; }
  [[nodiscard]] uint8_t dscp() const { return bytes_[1] >> 2; }
  [[nodiscard]] bool is_ecn_capable() const { return (bytes_[1] & 0x03) != 0; }
  [[nodiscard]] uint8_t ttl() const { return bytes_[8]; }
  [[nodiscard]] uint8_t protocol() const { return bytes_[9]; }
  [[nodiscard]] Ipv4Address source() const { return LoadInteger<uint32_t>(&bytes_[12]); }
  [[nodiscard]] Ipv4Address destination() const { return LoadInteger<uint32_t>(&bytes_[16]); }

 private:
  explicit Ipv4Packet(Bytes bytes) : bytes_(bytes) {}
  [[nodiscard]] uint16_t fragment_field() const { return LoadInteger<uint16_t>(&bytes_[6]); }

  Bytes bytes_;
};

// For a payload at `output + kMinIpv4HeaderSize`. Returns the size of the packet.
size_t WriteIpv4Header(Ipv4Address source, Ipv4Address destination, uint8_t protocol,
                       size_t payload_size, uint8_t* output);
// Adds the checksum and the IPv4 header to the ICMP message at `output + kMinIpv4HeaderSize`.
// Returns the size of the packet.
size_t FinishIcmpPacket(Ipv4Address source, Ipv4Address destination, size_t icmp_size,
                        uint8_t* output);

// These change a valid IPv4 header and keep its checksum correct.
void DecrementTtl(uint8_t* header);
// Computes the checksum anew, so other fields may have changed.
void SetIpv4Size(uint8_t* header, size_t packet_size);
// Sets Congestion Experienced if the packet is ECN-capable (RFC 3168).
void MarkCongestion(uint8_t* header);
bool IsEcnCapable(const uint8_t* header);

}  // namespace suvi
