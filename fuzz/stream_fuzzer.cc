// The framing of a stream host port. How the stream is cut into reads must not matter.
#include <algorithm>
#include <vector>

#include "daemon/io/client_frame_buffer.h"
#include "fuzz_support.h"

namespace suvi {
namespace {

using Frames = std::vector<std::vector<uint8_t>>;

std::pair<Frames, uint64_t> SplitStream(Bytes stream, size_t read_size) {
  Counter malformed_count;
  ClientFrameBuffer buffer(read_size, malformed_count);
  Frames frames;
  while (!stream.empty()) {
    const Bytes piece = stream.first(std::min(read_size, stream.size()));
    stream = stream.subspan(piece.size());
    std::copy(piece.begin(), piece.end(), buffer.PrepareInput().begin());
    buffer.CommitInput(piece.size());
    while (buffer.HasFrame()) {
      const Bytes frame = buffer.TakeFrame();
      frames.emplace_back(frame.begin(), frame.end());
    }
  }
  buffer.FinishStream();
  return {frames, malformed_count.Get()};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const Bytes stream(data + 1, size - 1);
  AbortUnless(SplitStream(stream, data[0] + 1) == SplitStream(stream, size));
  return 0;
}

}  // namespace suvi
