#include "lab/campaign/test_frames.h"

#include <algorithm>
#include <cstring>

#include "base/random.h"
#include "lab/campaign/violation.h"

namespace suvi {
namespace {

constexpr size_t kIpSize = 20;
constexpr size_t kIpv6Size = 40;
constexpr uint32_t kTypeIpv4 = 0x0800;
constexpr uint32_t kTypeArp = 0x0806;
constexpr uint32_t kTypeIpv6 = 0x86dd;
constexpr uint8_t kProtocolIcmp = 1;
constexpr uint8_t kProtocolIcmpv6 = 58;
// Offsets in the IPv4 header.
constexpr size_t kServiceOffset = 1;
constexpr size_t kLengthOffset = 2;
constexpr size_t kTtlOffset = 8;
constexpr size_t kProtocolOffset = 9;
constexpr size_t kChecksumOffset = 10;
constexpr size_t kAddressOffset = 12;
// Offsets in the IPv6 header.
constexpr size_t kPayloadLengthOffset = 4;
constexpr size_t kNextHeaderOffset = 6;
constexpr size_t kHopLimitOffset = 7;
// 2001:db8::1 (RFC 3849).
constexpr IpAddress kUnknownIpv6Address = IpAddress::FromHalves(0x2001'0db8ULL << 32, 1);
// 192.0.2.1, which RFC 5737 reserves for documentation.
constexpr Ipv4Address kUnknownAddress = 0xc0000201;

void Append(std::vector<uint8_t>& frame, uint64_t value, int size) {
  while (size-- > 0) frame.push_back(value >> (8 * size));
}

uint32_t Load(Bytes bytes, size_t offset, size_t size) {
  uint32_t value = 0;
  for (const uint8_t byte : bytes.subspan(offset, size)) value = value << 8 | byte;
  return value;
}

uint16_t ComputeWordChecksum(Bytes bytes, uint32_t sum = 0) {
  for (size_t offset = 0; offset < bytes.size(); offset += 2) sum += Load(bytes, offset, 2);
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return ~sum;
}

uint16_t ComputeHeaderChecksum(Bytes packet) {
  return ComputeWordChecksum(packet.first(size_t{4} * (packet[0] & 15U)));
}

uint64_t GetSourceMac(const TestFlow& flow) { return 0x02'00'00'00'00'00 + flow.source; }

void AppendArpRequest(const TestFlow& flow, std::vector<uint8_t>& frame) {
  Append(frame, 0x0001'0800'06'04'0001, 8);
  Append(frame, GetSourceMac(flow), 6);
  Append(frame, flow.source_address.ipv4(), 4);
  Append(frame, 0, 6);
  Append(frame, (flow.source_address.ipv4() & ~0xffU) + 1, 4);
}

void AppendIpHeader(const TestFlow& flow, const TestPacket& packet, std::vector<uint8_t>& frame) {
  constexpr std::array<uint16_t, 4> kFlagsAndOffsets = {0, 0x2000, 0x2000 + 100, 200};
  Append(frame, 0x45 + packet.option_word_count, 1);
  Append(frame, packet.type_of_service, 1);
  Append(frame, packet.size, 2);
  Append(frame, packet.id, 2);
  Append(frame, kFlagsAndOffsets[static_cast<size_t>(packet.fragment)], 2);
  Append(frame, packet.defect == FrameDefect::kTtlOne ? 1 : 64, 1);
  Append(frame, flow.protocol, 1);
  Append(frame, 0, 2);
  Append(frame, flow.source_address.ipv4(), 4);
  Append(
      frame,
      packet.defect == FrameDefect::kNoSuchHost ? kUnknownAddress : flow.destination_address.ipv4(),
      4);
  constexpr uint8_t kNoOperation = 1;
  frame.insert(frame.end(), 4 * packet.option_word_count, kNoOperation);
  const uint16_t checksum = ComputeHeaderChecksum(Bytes(frame).subspan(kEthernetSize));
  frame[kEthernetSize + kChecksumOffset] = checksum >> 8;
  frame[kEthernetSize + kChecksumOffset + 1] = checksum;
}

void AppendAddresses(std::initializer_list<IpAddress> addresses, std::vector<uint8_t>& frame) {
  for (const IpAddress address : addresses) {
    Append(frame, address.high, 8);
    Append(frame, address.low, 8);
  }
}

void AppendNeighborSolicitation(const TestFlow& flow, std::vector<uint8_t>& frame) {
  constexpr size_t kMessageSize = 24;
  const IpAddress gateway = IpAddress::FromHalves(flow.source_address.high, 1);
  Append(frame, 0x6000'0000'0018'3a'ff, 8);
  AppendAddresses({flow.source_address, gateway}, frame);
  Append(frame, uint64_t{135} << 56, 8);
  AppendAddresses({gateway}, frame);
  const uint16_t checksum =
      ComputeWordChecksum(Bytes(frame).subspan(kEthernetSize + 8), kMessageSize + kProtocolIcmpv6);
  frame[kEthernetSize + kIpv6Size + 2] = checksum >> 8;
  frame[kEthernetSize + kIpv6Size + 3] = checksum;
}

// Each packet has another flow label.
void AppendIpv6Headers(const TestFlow& flow, const TestPacket& packet,
                       std::vector<uint8_t>& frame) {
  constexpr uint8_t kFragmentHeader = 44;
  constexpr std::array<uint16_t, 4> kOffsetsAndFlags = {0, 1, 100 * 8 + 1, 200 * 8};
  // Hop-by-Hop Options and Destination Options.
  std::vector<uint8_t> types = {0, 60};
  types.resize(packet.option_word_count);
  if (packet.fragment != FragmentKind::kWhole) types.push_back(kFragmentHeader);
  types.push_back(flow.protocol);
  Append(frame, 6U << 28 | packet.type_of_service << 20 | (packet.id & 0xfffff), 4);
  Append(frame, packet.size - kIpv6Size, 2);
  Append(frame, types.front(), 1);
  Append(frame, packet.defect == FrameDefect::kTtlOne ? 1 : 64, 1);
  AppendAddresses(
      {flow.source_address,
       packet.defect == FrameDefect::kNoSuchHost ? kUnknownIpv6Address : flow.destination_address},
      frame);
  for (size_t index = 1; index < types.size(); ++index) {
    Append(frame, types[index] << 8, 2);
    const bool is_fragment = types[index - 1] == kFragmentHeader;
    // The other headers have one PadN option.
    Append(frame, is_fragment ? kOffsetsAndFlags[static_cast<size_t>(packet.fragment)] : 0x0104, 2);
    Append(frame, is_fragment ? packet.id : 0, 4);
  }
}

bool IsIpv6ForwardedIntact(Bytes sent, Bytes received) {
  constexpr uint32_t kEcnBits = 3 << 20;
  const size_t size = kIpv6Size + Load(sent, kPayloadLengthOffset, 2);
  const uint32_t word = Load(sent, 0, 4);
  const uint32_t marked_word = (word & kEcnBits) != 0 ? word | kEcnBits : word;
  return received.size() >= size &&
         (Load(received, 0, 4) == word || Load(received, 0, 4) == marked_word) &&
         Load(received, kPayloadLengthOffset, 4) == Load(sent, kPayloadLengthOffset, 4) - 1 &&
         std::equal(sent.begin() + kHopLimitOffset + 1, sent.begin() + size,
                    received.begin() + kHopLimitOffset + 1);
}

void AppendPayload(const TestFlow& flow, const TestPacket& packet, std::vector<uint8_t>& frame) {
  if (flow.ports && packet.fragment <= FragmentKind::kFirst) Append(frame, *flow.ports, 4);
  const size_t id_offset = kEthernetSize + packet.size - sizeof(packet.id);
  size_t offset = frame.size();
  frame.resize(id_offset + sizeof(uint64_t));
  for (uint64_t word = MixBits(packet.id); offset < id_offset; offset += sizeof(word)) {
    word += 0x9e3779b97f4a7c15;
    std::memcpy(&frame[offset], &word, sizeof(word));
  }
  frame.resize(id_offset);
  Append(frame, packet.id, sizeof(packet.id));
}

}  // namespace

void BuildTestFrame(const TestFlow& flow, const TestPacket& packet, std::vector<uint8_t>& frame) {
  frame.assign(flow.gateway_mac.begin(), flow.gateway_mac.end());
  Append(frame, GetSourceMac(flow), 6);
  const bool is_ipv6 = !flow.source_address.is_ipv4();
  if (packet.defect == FrameDefect::kArpRequest) {
    Append(frame, is_ipv6 ? kTypeIpv6 : kTypeArp, 2);
    return is_ipv6 ? AppendNeighborSolicitation(flow, frame) : AppendArpRequest(flow, frame);
  }
  Append(frame, is_ipv6 != (packet.defect == FrameDefect::kWrongFamily) ? kTypeIpv6 : kTypeIpv4, 2);
  is_ipv6 ? AppendIpv6Headers(flow, packet, frame) : AppendIpHeader(flow, packet, frame);
  AppendPayload(flow, packet, frame);
  if (packet.defect == FrameDefect::kTruncatedEthernet) {
    frame.resize(1 + packet.id % (kEthernetSize - 1));
  } else if (packet.defect == FrameDefect::kTruncatedPacket) {
    frame.resize(kEthernetSize + MixBits(packet.id) % packet.size);
  } else {
    frame.resize(frame.size() + packet.padding_size);
  }
}

std::optional<uint32_t> ParseTestPacketId(Bytes frame) {
  Require(frame.size() >= kEthernetSize + kIpSize, "a host received a frame of {} bytes",
          frame.size());
  const uint32_t type = Load(frame, kEthernetSize - 2, 2);
  if (type == kTypeArp) return std::nullopt;
  const Bytes packet = frame.subspan(kEthernetSize);
  const bool is_ipv6 = packet[0] >> 4 == 6;
  const size_t size =
      is_ipv6 ? kIpv6Size + Load(packet, kPayloadLengthOffset, 2) : Load(packet, kLengthOffset, 2);
  Require(type == (is_ipv6 ? kTypeIpv6 : kTypeIpv4) && size >= kIpSize && size <= packet.size(),
          "a host received a malformed frame of type {:#x} and {} bytes", type, frame.size());
  if (is_ipv6 ? packet[kNextHeaderOffset] == kProtocolIcmpv6
              : packet[kProtocolOffset] == kProtocolIcmp)
    return std::nullopt;
  return Load(packet, size - sizeof(uint32_t), sizeof(uint32_t));
}

bool IsForwardedIntact(Bytes sent, Bytes received) {
  sent = sent.subspan(kEthernetSize);
  received = received.subspan(kEthernetSize);
  if (sent[0] >> 4 == 6) return IsIpv6ForwardedIntact(sent, received);
  const size_t size = Load(sent, kLengthOffset, 2);
  const auto is_equal = [&](size_t begin, size_t end) {
    return std::equal(sent.begin() + begin, sent.begin() + end, received.begin() + begin);
  };
  constexpr uint8_t kEcnBits = 3;
  const uint8_t service = sent[kServiceOffset];
  const uint8_t marked_service = (service & kEcnBits) != 0 ? service | kEcnBits : service;
  return received.size() >= size && received[0] == sent[0] &&
         (received[kServiceOffset] == service || received[kServiceOffset] == marked_service) &&
         is_equal(kLengthOffset, kTtlOffset) && received[kTtlOffset] == sent[kTtlOffset] - 1 &&
         received[kProtocolOffset] == sent[kProtocolOffset] && is_equal(kAddressOffset, size) &&
         ComputeHeaderChecksum(received) == 0;
}

}  // namespace suvi
