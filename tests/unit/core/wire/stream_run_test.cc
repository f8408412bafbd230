#include "core/wire/stream_run.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <set>

namespace suvi {
namespace {

constexpr size_t kIp = kPrefixedHeaderSize;

// Each frame's payload after the ports is its index.
std::vector<uint8_t> BuildStream(size_t frame_count, size_t packet_size,
                                 uint8_t protocol = IPPROTO_UDP) {
  std::vector<uint8_t> stream;
  for (size_t index = 0; index < frame_count; ++index) {
    std::vector<uint8_t> frame(kIp + packet_size, index);
    std::fill_n(frame.begin(), std::min(frame.size(), kIp + kMinIpv4HeaderSize + 4), 2);
    StoreInteger<uint32_t>(frame.data(), frame.size() - kLengthPrefixSize);
    StoreInteger<uint16_t>(&frame[kIp - 2], kIpv4EtherType);
    WriteIpv4Header(1, 2, protocol, packet_size - kMinIpv4HeaderSize, &frame[kIp]);
    stream.insert(stream.end(), frame.begin(), frame.end());
  }
  return stream;
}

TEST(StreamRunTest, EndsAtItsLimitsAndAtAnIncompleteFrame) {
  const std::vector<uint8_t> stream = BuildStream(100, 100);
  EXPECT_EQ(CountRunFrames(stream, 1), 1);
  EXPECT_EQ(CountRunFrames(stream, 5), 5);
  EXPECT_EQ(CountRunFrames(stream, 100), kMaxRunPacketCount);
  EXPECT_EQ(CountRunFrames(Bytes(stream).first(3 * (kIp + 100) - 1), 5), 2);
  EXPECT_EQ(CountRunFrames(BuildStream(9, 9000), 9), 3);
  EXPECT_EQ(CountRunFrames(BuildStream(9, 23), 9), 1);
  EXPECT_EQ(CountRunFrames(BuildStream(9, 100, IPPROTO_ICMP), 9), 1);
}

TEST(StreamRunTest, OnlyTheIdentificationAndThePayloadMayDiffer) {
  constexpr size_t kSize = kIp + 40;
  for (const size_t frame_index : {0, 2}) {
    std::set<size_t> free_offsets;
    for (size_t offset = frame_index == 0 ? kLengthPrefixSize : 0; offset < kIp + 26; ++offset) {
      std::vector<uint8_t> stream = BuildStream(3, kSize - kIp);
      uint8_t* frame = &stream[frame_index * kSize];
      frame[offset] ^= 1;
      if (offset == kIp + 4 || offset == kIp + 5 || offset == kIp + 1 || offset >= kIp + 12) {
        SetIpSize(frame + kIp, kSize - kIp);
      }
      if (CountRunFrames(stream, 3) == 3) free_offsets.insert(offset - kIp);
    }
    EXPECT_EQ(free_offsets, std::set<size_t>({4, 5, 24, 25}));
  }
}

TEST(StreamRunTest, JoinedFramesAreAValidRunAndAreRestoredExactly) {
  const std::vector<uint8_t> stream = BuildStream(7, 1500);
  std::vector<uint8_t> buffer;
  const Bytes frame = JoinRunFrames(stream, 7, buffer);
  for (size_t count = 0; count < 16; ++count) {
    EXPECT_EQ(IsValidRun(frame.subspan(kEthernetHeaderSize), count), count == 7);
  }
  std::vector<uint8_t> prefixed_frame = {6, 0, 0, 0};
  prefixed_frame.insert(prefixed_frame.end(), frame.begin(), frame.end());
  const auto run = PacketRunFrames::Parse({prefixed_frame.data(), prefixed_frame.size()}).value();
  std::vector<uint8_t> restored;
  for (size_t index = 0; index < run.count(); ++index) {
    std::ranges::copy(run.header(), std::back_inserter(restored));
    std::ranges::copy(run.GetPacket(index), std::back_inserter(restored));
  }
  EXPECT_EQ(restored, stream);
  ++prefixed_frame[kIp + 1500 + 3];
  EXPECT_FALSE(IsValidRun(Bytes(prefixed_frame).subspan(kIp), 7));
}

}  // namespace
}  // namespace suvi
