#include "daemon/io/frame_buffer.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "daemon/io/host_port_io.h"
#include "daemon/socket_test_support.h"

namespace suvi {
namespace {

TEST(FrameBufferTest, SkipsInvalidLengthsWhereverTheStreamIsSplit) {
  constexpr auto kSizes = std::to_array<size_t>(
      {0, 1, 3, 4, 60, 1514, 9230, kMaxFrameSize, kMaxFrameSize + 1, 3 * kMaxFrameSize});
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    std::string stream;
    std::vector<std::string> expected_frames;
    size_t expected_malformed_count = 0;
    for (char index = 0; index < 30; ++index) {
      const std::string frame(kSizes[random.DrawBelow(kSizes.size())], index);
      stream += EncodeFrame(frame);
      if (frame.empty() || frame.size() > kMaxFrameSize) {
        ++expected_malformed_count;
      } else {
        expected_frames.push_back(frame);
      }
    }

    const TestStorage storage;
    const Counter& malformed_count = storage.Get().counters.refused[RefusalReason::kMalformed];
    FrameBuffer buffer(storage.Get(), 4096, /*has_stream_ended=*/true);
    std::vector<std::string> frames;
    for (size_t offset = 0; offset < stream.size();) {
      mmsghdr& message = buffer.PrepareInput();
      const iovec space = *message.msg_hdr.msg_iov;
      const size_t limit = random.DrawBelow(2) == 0 ? 1 + random.DrawBelow(5) : space.iov_len;
      message.msg_len =
          stream.copy(static_cast<char*>(space.iov_base), std::min(limit, space.iov_len), offset);
      offset += message.msg_len;
      buffer.CommitInput();
      if (random.DrawBelow(2) == 0) buffer.ReleaseReadBuffer();
      while (buffer.HasFrame()) {
        const Bytes frame = buffer.TakeFrame();
        frames.emplace_back(frame.begin(), frame.end());
      }
    }
    buffer.FinishStream();
    ASSERT_TRUE(frames == expected_frames) << "seed " << seed;
    ASSERT_EQ(malformed_count.Get(), expected_malformed_count) << "seed " << seed;
  }
}

}  // namespace
}  // namespace suvi
