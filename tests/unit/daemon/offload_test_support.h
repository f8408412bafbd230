// Frames for the tests of TAP ports, built without the code under test.
#pragma once

#include <vector>

#include "daemon/io/offload_headers.h"

namespace suvi {

using Frame = std::vector<uint8_t>;

inline constexpr size_t kTestTcpOffset = 34;
inline constexpr size_t kTestPayloadOffset = kTestTcpOffset + 32;

struct TestSegment {
  uint16_t port = 1;
  uint32_t sequence = 0;
  uint16_t id = 0;
  size_t payload_size = 1000;
  uint16_t flags = kTcpAck;
  uint8_t type_of_service = 0;
  uint8_t protocol = IPPROTO_TCP;
  uint16_t fragment_field = 0x4000;
};

inline uint32_t SumWords(const Frame& frame, size_t begin, size_t end, uint32_t sum = 0) {
  for (size_t offset = begin; offset < end; ++offset) {
    sum += frame[offset] << ((offset - begin) % 2 == 0 ? 8 : 0);
  }
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

// Each payload byte depends only on its sequence number. The TCP header has 12 bytes of options.
inline Frame BuildFrame(const TestSegment& segment) {
  Frame frame(kTestPayloadOffset + segment.payload_size, 1);
  ByteWriter writer(&frame[12]);
  writer.Write<uint16_t>(kIpv4EtherType);
  writer.Write<uint16_t>(0x4500 | segment.type_of_service);
  writer.Write<uint16_t>(frame.size() - kEthernetHeaderSize);
  writer.Write<uint16_t>(segment.id);
  writer.Write<uint16_t>(segment.fragment_field);
  writer.Write<uint32_t>(64 << 24 | segment.protocol << 16);
  writer.Write<uint64_t>(0xc6120002'c6120102);
  writer.Write<uint32_t>(segment.port << 16 | 80);
  writer.Write<uint32_t>(segment.sequence);
  writer.Write<uint32_t>(7);
  writer.Write<uint16_t>(0x8000 | segment.flags);
  writer.Write<uint16_t>(500);
  writer.Write<uint32_t>(0);
  for (uint32_t index = 0; index < segment.payload_size; ++index) {
    frame[kTestPayloadOffset + index] = (segment.sequence + index) * 2654435761U >> 24;
  }
  StoreInteger<uint16_t>(&frame[24], ~SumWords(frame, kEthernetHeaderSize, kTestTcpOffset));
  StoreInteger<uint16_t>(
      &frame[kTestTcpOffset + kTcpChecksumOffset],
      ~SumWords(frame, 26, frame.size(), segment.protocol + frame.size() - kTestTcpOffset));
  return frame;
}

// A frame as the core writes it, whose UDP packets have consecutive identifications.
inline Frame BuildPrefixedPacketRun(uint16_t first_id, size_t packet_count) {
  Frame run(kLengthPrefixSize);
  for (size_t index = 0; index < packet_count; ++index) {
    const auto id = static_cast<uint16_t>(first_id + index);
    const Frame frame = BuildFrame({.sequence = id, .id = id, .protocol = IPPROTO_UDP});
    run.insert(run.end(), frame.begin() + (index == 0 ? 0 : kEthernetHeaderSize), frame.end());
  }
  StoreInteger<uint32_t>(run.data(), (packet_count - 1) << 24 | (run.size() - kLengthPrefixSize));
  return run;
}

inline VirtioHeader MakeGsoHeader(size_t gso_size) {
  return {.flags = VirtioHeader::kNeedsChecksum,
          .gso_type = VirtioHeader::kGsoTcpV4,
          .gso_size = static_cast<uint16_t>(gso_size),
          .checksum_start = kTestTcpOffset,
          .checksum_offset = kTcpChecksumOffset};
}

}  // namespace suvi
