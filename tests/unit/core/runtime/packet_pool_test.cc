#include <gtest/gtest.h>

#include <algorithm>

#include "core/runtime/packet.h"

namespace suvi {
namespace {

constexpr size_t kBufferSize = 1500;

// Allocates `count` packets, and sets each byte of their buffers to 1.
std::vector<Packet*> AllocateFilledPackets(PacketPool& pool, size_t count,
                                           std::vector<std::span<uint8_t>>& buffers) {
  std::vector<Packet*> packets(count);
  for (Packet*& packet : packets) {
    packet = pool.Allocate();
    std::ranges::fill(buffers.emplace_back(packet->buffer, kBufferSize), 1);
  }
  return packets;
}

size_t CountIntactBuffers(std::span<const std::span<uint8_t>> buffers) {
  return std::ranges::count_if(
      buffers, [](std::span<uint8_t> buffer) { return std::ranges::count(buffer, 0) == 0; });
}

TEST(PacketPoolTest, ReleasesOnlyBuffersThatWereUnusedForAWholeInterval) {
  // Above the slots that stay on the heap.
  constexpr size_t kKeptIndex = 540;
  PacketPool pool(600, kBufferSize);
  std::vector<std::span<uint8_t>> buffers;
  const std::vector<Packet*> packets = AllocateFilledPackets(pool, 600, buffers);
  for (Packet* packet : packets) {
    if (packet != packets[kKeptIndex]) pool.Release(packet);
  }

  pool.EndUsageInterval();
  pool.ReleaseUnusedMemory();
  EXPECT_EQ(buffers.back().back(), 1);
  for (int interval = 0; interval < 2; ++interval) {
    pool.EndUsageInterval();
    pool.ReleaseUnusedMemory();
    EXPECT_EQ(buffers.back().back(), 0);
    EXPECT_EQ(std::ranges::count(buffers[kKeptIndex], 1), kBufferSize);
  }
}

TEST(PacketPoolTest, ReleasesInBoundedStepsAndKeepsPacketsAllocatedMeanwhile) {
  constexpr size_t kCapacity = 8000;
  PacketPool pool(kCapacity, kBufferSize);
  std::vector<std::span<uint8_t>> buffers;
  for (Packet* packet : AllocateFilledPackets(pool, kCapacity, buffers)) pool.Release(packet);
  for (int interval = 0; interval < 2; ++interval) {
    pool.EndUsageInterval();
    pool.ReleaseUnusedMemory();
  }
  const size_t released_count = kCapacity - CountIntactBuffers(buffers);
  EXPECT_GT(released_count, 0);
  EXPECT_LE(released_count * kBufferSize, PacketPool::kMaxReleaseSize);

  std::vector<std::span<uint8_t>> live_buffers;
  AllocateFilledPackets(pool, kCapacity / 2, live_buffers);
  for (int step = 0; step < 100; ++step) pool.ReleaseUnusedMemory();
  EXPECT_EQ(CountIntactBuffers(live_buffers), live_buffers.size());
  EXPECT_EQ(CountIntactBuffers(std::span(buffers).last(kCapacity / 3)), 0);
}

TEST(PacketPoolTest, LargeRecordStaysInTheArenaUntilItNeedsRoom) {
  PacketPool pool(8, 1600, nullptr, 0, {.size = 1, .min_record_size = 4096});
  const MutableBytes record = pool.arena().GetBuffer(0).first(pool.min_retained_size());
  std::ranges::fill(record, 7);
  EXPECT_EQ(pool.RetainRecord(record.subspan(1)), nullptr);
  Packet* packet = pool.RetainOrCopyRecord(record);
  EXPECT_EQ(packet->output().data(), record.data());
  EXPECT_GE(pool.arena().GetBuffer(0).data(), record.data() + record.size());

  pool.MoveOutOfArena(packet);
  const MutableBytes next_buffer = pool.arena().GetBuffer(0);
  EXPECT_EQ(next_buffer.data(), record.data());
  std::ranges::fill(next_buffer, 0);
  std::fill_n(packet->buffer + record.size(), kMaxAddedSize, 0);
  EXPECT_EQ(std::ranges::count(packet->output(), 7), record.size());
  pool.Release(packet);
}

}  // namespace
}  // namespace suvi
