#include <gtest/gtest.h>

#include <algorithm>

#include "runtime/packet.h"

namespace suvi {
namespace {

TEST(PacketPoolTest, ReleasesOnlyBuffersThatWereUnusedForAWholeInterval) {
  constexpr size_t kBufferSize = 1500;
  constexpr size_t kKeptIndex = 40;
  PacketPool pool(100, kBufferSize);
  std::vector<std::span<uint8_t>> buffers;
  std::vector<Packet*> packets(100);
  for (Packet*& packet : packets) {
    packet = pool.Allocate();
    std::ranges::fill(buffers.emplace_back(packet->buffer, kBufferSize), 1);
  }
  for (Packet* packet : packets) {
    if (packet != packets[kKeptIndex]) pool.Release(packet);
  }

  pool.ReleaseUnusedMemory();
  EXPECT_EQ(buffers.back().back(), 1);
  for (int interval = 0; interval < 2; ++interval) {
    pool.ReleaseUnusedMemory();
    EXPECT_EQ(buffers.back().back(), 0);
    EXPECT_EQ(std::ranges::count(buffers[kKeptIndex], 1), kBufferSize);
  }
}

}  // namespace
}  // namespace suvi
