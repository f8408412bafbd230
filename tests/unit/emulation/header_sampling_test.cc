#include "emulation/header_sampling.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

TEST(HeaderSamplingTest, FlowsThatTakeTurnsGetEqualShares) {
  constexpr uint32_t kInterval = 64;
  constexpr int kExpectedCount = 400;
  Random random(1);
  for (uint32_t flow_count = 1; flow_count <= 256; ++flow_count) {
    for (const uint32_t burst_size : {1, 2, 8}) {
      const auto flow_hash = static_cast<uint32_t>(random());
      int sample_count = 0;
      for (uint32_t packet = 0; packet < kExpectedCount * kInterval; ++packet) {
        const uint32_t sequence =
            packet / burst_size * burst_size * flow_count + packet % burst_size;
        sample_count += IsSampled(flow_hash + sequence, kInterval) ? 1 : 0;
      }
      ASSERT_NEAR(sample_count, kExpectedCount, kExpectedCount / 4.0)
          << flow_count << " flows, bursts of " << burst_size;
    }
  }
}

TEST(HeaderSamplingTest, IntervalOfOneSamplesEveryKey) {
  for (const uint32_t key : {0U, 1U, 12345U, UINT32_MAX}) EXPECT_TRUE(IsSampled(key, 1));
}

}  // namespace
}  // namespace suvi
