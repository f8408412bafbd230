#include "wire/ipv4.h"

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

void DecrementTtl(uint8_t* header) {
  ReplaceWord(header, 8, LoadInteger<uint16_t>(header + 8) - 0x100);
}

void MarkCongestion(uint8_t* header) {
  const auto word = LoadInteger<uint16_t>(header);
  if ((word & kEcnMask) != 0) ReplaceWord(header, 0, word | kEcnMask);
}

}  // namespace suvi
