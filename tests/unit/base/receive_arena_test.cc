#include "base/receive_arena.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace suvi {
namespace {

TEST(ReceiveArenaTest, ReusesTheSameBufferWhileNothingIsRetained) {
  ReceiveArena arena(1);
  const MutableBytes buffer = arena.GetBuffer(0);
  const auto chunk = arena.Retain(buffer.first(1000));
  ASSERT_TRUE(chunk);
  EXPECT_GE(arena.GetBuffer(0).data(), buffer.data() + 1000);
  arena.Release(*chunk);
  EXPECT_EQ(arena.GetBuffer(0).data(), buffer.data());
}

TEST(ReceiveArenaTest, RefusesBytesFromElsewhere) {
  ReceiveArena arena(1);
  arena.GetBuffer(0);
  EXPECT_FALSE(arena.Retain(std::array<uint8_t, 1000>()));
}

TEST(ReceiveArenaTest, RetainsNothingWithoutASize) {
  ReceiveArena arena;
  EXPECT_FALSE(arena.Retain(arena.GetBuffer(0)));
}

TEST(ReceiveArenaTest, RetainedBytesSurviveAnyInputAndAFullArenaStillReceives) {
  struct Record {
    Bytes bytes;
    uint8_t value;
    ReceiveArena::ChunkIndex chunk;
  };
  Random random(1);
  ReceiveArena arena(512 << 10);
  std::vector<Record> records;
  size_t retained_count = 0;
  size_t refused_count = 0;
  for (int call = 0; call < 2000; ++call) {
    const std::array buffers = {arena.GetBuffer(0), arena.GetBuffer(1)};
    for (const MutableBytes buffer : buffers) {
      const auto value = static_cast<uint8_t>(random());
      std::ranges::fill(buffer, value);
      const Bytes bytes = buffer.subspan(random.DrawBelow(40'000), 1 + random.DrawBelow(20'000));
      const auto chunk = arena.Retain(bytes);
      if (chunk) records.push_back({bytes, value, *chunk});
      ++(chunk ? retained_count : refused_count);
    }
    // The backlog grows and drains in turn.
    while (!records.empty() && random.DrawBelow(10) < (call / 100 % 2 == 0 ? 2U : 9U)) {
      std::swap(records[random.DrawBelow(records.size())], records.back());
      const Record& record = records.back();
      ASSERT_EQ(std::ranges::count(record.bytes, record.value), record.bytes.size());
      arena.Release(record.chunk);
      records.pop_back();
    }
    if (call % 10 == 0) arena.EndUsageInterval();
    arena.ReleaseUnusedMemory();
  }
  EXPECT_GT(retained_count, 2000);
  EXPECT_GT(refused_count, 100);
}

}  // namespace
}  // namespace suvi
