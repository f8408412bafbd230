// Packet runs. Whatever frames a stream host sends, its receiver gets those of each run unchanged.
#include <vector>

#include "core/wire/stream_run.h"
#include "daemon/io/frame_cursor.h"
#include "fuzz_support.h"

namespace suvi {
namespace {

void CheckRun(Bytes stream, size_t count) {
  std::vector<uint8_t> buffer;
  const Bytes frame = JoinRunFrames(stream, count, buffer);
  const Bytes packets = frame.subspan(kEthernetHeaderSize);
  AbortUnless(IsValidRun(packets, count) &&
              GetTotalPacketSize(ParseIpFrame(frame).value(), count) == packets.size());
  std::vector<uint8_t> prefixed_frame = {static_cast<uint8_t>(count - 1), 0, 0, 0};
  prefixed_frame.insert(prefixed_frame.end(), frame.begin(), frame.end());
  const auto run = PacketRunFrames::Parse({prefixed_frame.data(), prefixed_frame.size()}).value();
  std::vector<uint8_t> output;
  for (size_t index = 0; index < run.count(); ++index) {
    std::ranges::copy(run.header(), std::back_inserter(output));
    std::ranges::copy(run.GetPacket(index), std::back_inserter(output));
  }
  AbortUnless(std::ranges::equal(output, stream.first(run.stream_size())));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 4) return 0;
  const Bytes frame(data + 3, size - 3);
  // The frame is repeated, and then one byte of the stream changes.
  std::vector<uint8_t> stream;
  for (int index = 0; index <= data[0] % 4; ++index) {
    stream.resize(stream.size() + kLengthPrefixSize);
    StoreInteger<uint32_t>(&stream[stream.size() - kLengthPrefixSize], frame.size());
    stream.insert(stream.end(), frame.begin(), frame.end());
  }
  stream[data[1] % stream.size()] ^= data[2];
  FrameCursor cursor{stream};
  for (cursor.FindFrame(); cursor.HasFrame(); cursor.TakeFrame(), cursor.FindFrame()) {
    const size_t count = CountRunFrames(cursor.rest, kMaxRunPacketCount);
    if (count > 1) CheckRun(cursor.rest, count);
  }
  if (IsValidRun(frame, data[0])) {
    AbortUnless(GetLargestPacketSize(frame.data(), frame.size(), data[0]) < frame.size());
  }
  return 0;
}

}  // namespace suvi
