#include "core/wire/ip_packet.h"

#include <netinet/icmp6.h>
#include <netinet/ip.h>

namespace suvi {
namespace {

constexpr size_t kChecksumOffset = 10;
constexpr uint16_t kEcnMask = 0x03;
constexpr size_t kSumBlockSize = 32;

uint16_t FoldSum(uint32_t sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  return ~(sum + (sum >> 16));
}

// `header` has a multiple of four bytes. This takes half the instructions of ComputeChecksum.
bool HasValidChecksum(Bytes header) {
  uint64_t sum = 0;
  for (size_t offset = 0; offset < header.size(); offset += sizeof(uint32_t)) {
    uint32_t word;
    std::memcpy(&word, &header[offset], sizeof word);
    sum += word;
  }
  // The version makes the sum nonzero.
  return sum % UINT16_MAX == 0;
}

// Updates the checksum incrementally (RFC 1624, equation 3).
void ReplaceWord(uint8_t* header, size_t offset, uint16_t value) {
  const uint16_t old_sum = ~LoadInteger<uint16_t>(header + kChecksumOffset);
  const uint16_t removed = ~LoadInteger<uint16_t>(header + offset);
  StoreInteger<uint16_t>(header + offset, value);
  StoreInteger<uint16_t>(header + kChecksumOffset, FoldSum(uint32_t{old_sum} + removed + value));
}

// Returns the sum of the native 32-bit words of `data`, a multiple of kSumBlockSize bytes.
#ifdef __x86_64__
[[gnu::target_clones("avx2", "default")]]
#endif
uint64_t
SumBlocks(Bytes data) {
  using Lanes [[gnu::vector_size(kSumBlockSize)]] = uint64_t;
  Lanes wrapped_sums{};
  Lanes high_sums{};
  for (size_t offset = 0; offset < data.size(); offset += sizeof(Lanes)) {
    Lanes lanes;
    std::memcpy(&lanes, &data[offset], sizeof lanes);
    wrapped_sums += lanes;
    high_sums += lanes >> 32;
  }
  const Lanes sums = wrapped_sums - (high_sums << 32) + high_sums;
  return sums[0] + sums[1] + sums[2] + sums[3];
}

}  // namespace

// The sum is independent of byte order and word size (RFC 1071, section 2), so this adds native
// 32-bit words.
uint16_t ComputeChecksum(Bytes data, uint32_t initial_sum) {
  const size_t block_size = data.size() / kSumBlockSize * kSumBlockSize;
  uint64_t sum = block_size > 0 ? SumBlocks(data.first(block_size)) : 0;
  const size_t word_count = data.size() / sizeof(uint32_t);
  for (size_t index = block_size / sizeof(uint32_t); index < word_count; ++index) {
    uint32_t word;
    std::memcpy(&word, &data[index * sizeof word], sizeof word);
    sum += word;
  }
  uint32_t tail = 0;
  for (size_t offset = word_count * sizeof tail; offset < data.size(); ++offset) {
    tail |= uint32_t{data[offset]} << (24 - 8 * (offset % sizeof tail));
  }
  sum += uint64_t{ConvertByteOrder(tail)} + ConvertByteOrder(initial_sum);
  return ConvertByteOrder(FoldSum((sum >> 32) + (sum >> 16 & 0xffff) + (sum & 0xffff)));
}

std::optional<IpPacket> IpPacket::Parse(Bytes bytes) {
  if (bytes.size() < kMinIpv4HeaderSize) return std::nullopt;
  if (bytes[0] >> 4 != 4) return ParseIpv6(bytes);
  const size_t header_size = (bytes[0] & 0x0fU) * size_t{4};
  const size_t size = LoadInteger<uint16_t>(&bytes[2]);
  if (header_size < kMinIpv4HeaderSize || size < header_size || size > bytes.size() ||
      !HasValidChecksum(bytes.first(header_size))) {
    return std::nullopt;
  }
  IpPacket packet(bytes.data(), size, header_size, bytes[9]);
  if (const auto field = LoadInteger<uint16_t>(&bytes[6]); (field & (IP_MF | IP_OFFMASK)) != 0) {
    packet.fragment_flags_ =
        ((field & IP_OFFMASK) != 0 ? kIsLater : 0) | ((field & IP_MF) != 0 ? kHasMore : 0);
  }
  return packet;
}

std::optional<IpPacket> IpPacket::ParseIpv6(Bytes bytes) {
  constexpr size_t kUnitSize = 8;
  const uint8_t* data = bytes.data();
  if (bytes.size() < kIpv6HeaderSize || !IsIpv6(data) || GetIpSize(data) > bytes.size() ||
      GetSourceAddress(data).is_ipv4() || GetDestinationAddress(data).is_ipv4()) {
    return std::nullopt;
  }
  IpPacket packet(data, GetIpSize(data), kIpv6HeaderSize, GetNextHeader(data));
  // A Fragment header with no offset and no M flag leaves a whole packet (RFC 6946).
  for (size_t count = 0; IsExtensionHeader(packet.protocol_) && !packet.is_fragment(); ++count) {
    const Bytes header = packet.payload();
    // Hop-by-Hop Options must come first (RFC 8200, section 4.1).
    if (count == kMaxExtensionHeaderCount || header.size() < kUnitSize ||
        (count > 0 && packet.protocol_ == IPPROTO_HOPOPTS)) {
      return std::nullopt;
    }
    size_t size = kUnitSize;
    if (packet.protocol_ == IPPROTO_FRAGMENT) {
      const auto field = LoadInteger<uint16_t>(&header[2]);
      packet.fragment_flags_ = (field >> 3 != 0 ? kIsLater : 0) | ((field & 1) != 0 ? kHasMore : 0);
    } else {
      size += header[1] * kUnitSize;
      if (size > header.size()) return std::nullopt;
    }
    packet.protocol_ = header[0];
    packet.header_size_ += size;
  }
  return packet;
}

bool IsNeighborDiscovery(Bytes bytes) {
  return bytes.size() > kIpv6HeaderSize && bytes[6] == IPPROTO_ICMPV6 &&
         bytes[kIpv6HeaderSize] >= ND_ROUTER_SOLICIT && bytes[kIpv6HeaderSize] <= ND_REDIRECT;
}

std::optional<IpPacket> ParseIpFrame(Bytes frame) {
  if (frame.size() <= kEthernetHeaderSize) return std::nullopt;
  const Bytes bytes = frame.subspan(kEthernetHeaderSize);
  if (LoadInteger<uint16_t>(&frame[12]) != GetEtherType(bytes.data()) ||
      (IsIpv6(bytes.data()) && IsNeighborDiscovery(bytes))) {
    return std::nullopt;
  }
  return IpPacket::Parse(bytes);
}

size_t WriteIpv6Header(IpAddress source, IpAddress destination, uint8_t protocol,
                       size_t payload_size, uint8_t* output, uint8_t hop_limit) {
  ByteWriter writer(output);
  writer.Write<uint32_t>(0x6000'0000);  // Version 6, no class, no flow label.
  writer.Write<uint16_t>(payload_size);
  writer.Write<uint8_t>(protocol);
  writer.Write<uint8_t>(hop_limit);
  for (const uint64_t half : {source.high, source.low, destination.high, destination.low}) {
    writer.Write<uint64_t>(half);
  }
  return kIpv6HeaderSize + payload_size;
}

size_t WriteIpv4Header(Ipv4Address source, Ipv4Address destination, uint8_t protocol,
                       size_t payload_size, uint8_t* output) {
  ByteWriter writer(output);
  writer.Write<uint16_t>(0x4500);  // Version 4, no options.
  writer.Write<uint16_t>(kMinIpv4HeaderSize + payload_size);
  writer.Write<uint32_t>(IP_DF);
  writer.Write<uint8_t>(IPDEFTTL);
  writer.Write<uint8_t>(protocol);
  writer.Write<uint16_t>(0);
  writer.Write<uint32_t>(source);
  writer.Write<uint32_t>(destination);
  StoreInteger<uint16_t>(output + kChecksumOffset, ComputeChecksum({output, kMinIpv4HeaderSize}));
  return kMinIpv4HeaderSize + payload_size;
}

size_t FinishIcmpPacket(Ipv4Address source, Ipv4Address destination, size_t icmp_size,
                        uint8_t* output) {
  uint8_t* message = output + kMinIpv4HeaderSize;
  StoreInteger<uint16_t>(message + 2, 0);
  StoreInteger<uint16_t>(message + 2, ComputeChecksum({message, icmp_size}));
  return WriteIpv4Header(source, destination, IPPROTO_ICMP, icmp_size, output);
}

uint32_t SumPseudoHeader(const uint8_t* header, uint8_t protocol, size_t size) {
  const uint16_t address_sum =
      ~ComputeChecksum(IsIpv6(header) ? Bytes(header + 8, 32) : Bytes(header + 12, 8));
  return address_sum + protocol + size;
}

void DecrementTtl(uint8_t* header) {
  if (IsIpv6(header)) return StoreInteger<uint8_t>(header + 7, header[7] - 1);
  ReplaceWord(header, 8, LoadInteger<uint16_t>(header + 8) - 0x100);
}

void SetIpSize(uint8_t* header, size_t packet_size) {
  if (IsIpv6(header)) return StoreInteger<uint16_t>(header + 4, packet_size - kIpv6HeaderSize);
  StoreInteger<uint16_t>(header + 2, packet_size);
  StoreInteger<uint16_t>(header + kChecksumOffset, 0);
  StoreInteger<uint16_t>(header + kChecksumOffset,
                         ComputeChecksum({header, (header[0] & 0x0fU) * size_t{4}}));
}

void MarkCongestion(uint8_t* header) {
  if (!IsEcnCapable(header)) return;
  if (IsIpv6(header)) return StoreInteger<uint8_t>(header + 1, header[1] | kEcnMask << 4);
  ReplaceWord(header, 0, LoadInteger<uint16_t>(header) | kEcnMask);
}

}  // namespace suvi
