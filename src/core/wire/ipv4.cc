#include "core/wire/ipv4.h"

#include <netinet/ip.h>

namespace suvi {
namespace {

constexpr size_t kChecksumOffset = 10;
constexpr uint16_t kEcnMask = 0x03;

uint16_t FoldSum(uint32_t sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  return ~(sum + (sum >> 16));
}

// Updates the checksum incrementally (RFC 1624, equation 3).
void ReplaceWord(uint8_t* header, size_t offset, uint16_t value) {
  const uint16_t old_sum = ~LoadInteger<uint16_t>(header + kChecksumOffset);
  const uint16_t removed = ~LoadInteger<uint16_t>(header + offset);
  StoreInteger<uint16_t>(header + offset, value);
  StoreInteger<uint16_t>(header + kChecksumOffset, FoldSum(uint32_t{old_sum} + removed + value));
}

}  // namespace

uint16_t ComputeChecksum(Bytes data) {
  uint32_t sum = data.size() % 2 != 0 ? data.back() << 8 : 0;
  for (size_t offset = 0; offset + 1 < data.size(); offset += 2) {
    sum += LoadInteger<uint16_t>(&data[offset]);
  }
  return FoldSum(sum);
}

std::optional<Ipv4Packet> Ipv4Packet::Parse(Bytes bytes) {
  if (bytes.size() < kMinIpv4HeaderSize || bytes[0] >> 4 != 4) return std::nullopt;
  const size_t header_size = Ipv4Packet(bytes).header_size();
  const size_t size = LoadInteger<uint16_t>(&bytes[2]);
  if (header_size < kMinIpv4HeaderSize || size < header_size || size > bytes.size() ||
      ComputeChecksum(bytes.first(header_size)) != 0) {
    return std::nullopt;
  }
  return Ipv4Packet(bytes.first(size));
}

size_t FinishIcmpPacket(Ipv4Address source, Ipv4Address destination, size_t icmp_size,
                        uint8_t* output) {
  uint8_t* message = output + kMinIpv4HeaderSize;
  StoreInteger<uint16_t>(message + 2, 0);
  StoreInteger<uint16_t>(message + 2, ComputeChecksum({message, icmp_size}));

  ByteWriter writer(output);
  writer.Write<uint16_t>(0x4500);  // Version 4, no options.
  writer.Write<uint16_t>(kMinIpv4HeaderSize + icmp_size);
  writer.Write<uint32_t>(IP_DF);
  writer.Write<uint8_t>(IPDEFTTL);
  writer.Write<uint8_t>(IPPROTO_ICMP);
  writer.Write<uint16_t>(0);
  writer.Write<uint32_t>(source);
  writer.Write<uint32_t>(destination);
  StoreInteger<uint16_t>(output + kChecksumOffset, ComputeChecksum({output, kMinIpv4HeaderSize}));
  return kMinIpv4HeaderSize + icmp_size;
}

void DecrementTtl(uint8_t* header) {
  ReplaceWord(header, 8, LoadInteger<uint16_t>(header + 8) - 0x100);
}

void MarkCongestion(uint8_t* header) {
  const auto word = LoadInteger<uint16_t>(header);
  if ((word & kEcnMask) != 0) ReplaceWord(header, 0, word | kEcnMask);
}

}  // namespace suvi
