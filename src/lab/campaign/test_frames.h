// The frames of the campaign's hosts. Nothing here shares code with the switch's parser.
#pragma once

#include <optional>
#include <vector>

#include "base/units.h"
#include "core/config/address_plan.h"

namespace suvi {

inline constexpr size_t kEthernetSize = 14;

struct TestFlow {
  HostIndex source = 0;
  HostIndex destination = 0;
  IpAddress source_address;
  IpAddress destination_address;
  uint8_t protocol = 0;
  // Both ports, for a protocol that has them.
  std::optional<uint32_t> ports;
  MacAddress gateway_mac{};
};

enum class FragmentKind : uint8_t { kWhole, kFirst, kMiddle, kLast };

enum class FrameDefect : uint8_t {
  kNone,
  // A ToR accepts these, and drops them with a reason.
  kTooBig,
  kTtlOne,
  kNoSuchHost,
  // A ToR refuses these.
  kTruncatedEthernet,
  kTruncatedPacket,
  // The EtherType is that of the other family.
  kWrongFamily,
  // A ToR answers this itself. In an IPv6 flow it is a neighbor solicitation.
  kArpRequest,
};

struct TestPacket {
  static constexpr size_t kMinSize = 52;
  static constexpr size_t kMinIpv6Size = 72;

  // The last four bytes of the IP packet. The rest of the payload is derived from it.
  uint32_t id = 0;
  // Of the IP packet; at least kMinSize, or kMinIpv6Size.
  uint16_t size = kMinSize;
  FragmentKind fragment = FragmentKind::kWhole;
  FrameDefect defect = FrameDefect::kNone;
  uint8_t type_of_service = 0;
  // At most 2. For IPv6 it counts extension headers.
  uint8_t option_word_count = 0;
  uint8_t padding_size = 0;  // After the IP packet.
};

// Replaces the content of `frame`.
void BuildTestFrame(const TestFlow& flow, const TestPacket& packet, std::vector<uint8_t>& frame);

// Returns TestPacket::id of a frame that a ToR forwarded; empty for ARP and for the gateway's ICMP
// and ICMPv6 messages. Throws a Violation for any other frame.
std::optional<uint32_t> ParseTestPacketId(Bytes frame);

// True if `received` is `sent` after one IP hop: the TTL is one lower, ECN may be marked, the
// header checksum is valid, and all else in the IP packet is unchanged.
bool IsForwardedIntact(Bytes sent, Bytes received);

}  // namespace suvi
