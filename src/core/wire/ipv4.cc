#include "core/wire/ipv4.h"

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

void DecrementTtl(uint8_t* header) {
  ReplaceWord(header, 8, LoadInteger<uint16_t>(header + 8) - 0x100);
}

void SetIpv4Size(uint8_t* header, size_t packet_size) {
  StoreInteger<uint16_t>(header + 2, packet_size);
  StoreInteger<uint16_t>(header + kChecksumOffset, 0);
  StoreInteger<uint16_t>(header + kChecksumOffset,
                         ComputeChecksum({header, (header[0] & 0x0fU) * size_t{4}}));
}

bool IsEcnCapable(const uint8_t* header) { return (header[1] & kEcnMask) != 0; }

void MarkCongestion(uint8_t* header) {
  if (IsEcnCapable(header)) ReplaceWord(header, 0, LoadInteger<uint16_t>(header) | kEcnMask);
}

}  // namespace suvi
