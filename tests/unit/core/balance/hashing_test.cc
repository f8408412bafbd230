#include <gtest/gtest.h>

#include <map>

#include "core/balance/flowlet_table.h"
#include "core/balance/policy.h"

namespace suvi {
namespace {

TEST(HashToHopTest, RemovingHopMovesOnlyItsFlows) {
  const PortSet all(0xff);
  for (uint32_t flow_hash = 0; flow_hash < 1000; ++flow_hash) {
    const PortIndex before = HashToHop(1, flow_hash, all);
    EXPECT_EQ(HashToHop(1, flow_hash, all - PortSet(1 << 3)) == before, before != 3);
  }
}

TEST(HashToHopTest, SwitchesChooseUniformlyAndIndependently) {
  constexpr int kFlowsPerPath = 4000;
  std::array<int, 16> counts{};
  for (uint32_t flow_hash = 0; flow_hash < counts.size() * kFlowsPerPath; ++flow_hash) {
    ++counts[HashToHop(1, flow_hash, PortSet(0xf)) * 4 + HashToHop(2, flow_hash, PortSet(0xf))];
  }
  // Five standard deviations.
  for (const int count : counts) EXPECT_NEAR(count, kFlowsPerPath, 310);
}

TEST(FlowletTableTest, NeverEvictsLiveEntry) {
  FlowletTable table(1);
  *table.Find(1, 10).entry = {.expiry_tick = 20, .flow_hash = 1};
  EXPECT_TRUE(table.Find(1, 19).is_live);
  EXPECT_EQ(table.Find(2, 19).entry, nullptr);
  EXPECT_EQ(table.Compact(19), 1);
  EXPECT_NE(table.Find(2, 20).entry, nullptr);
  EXPECT_FALSE(table.Find(1, 20).is_live);
}

TEST(FlowletTableTest, MatchesFixedSetsWhileStorageGrowsAndShrinks) {
  constexpr uint64_t kSetCount = 37;
  constexpr size_t kWayCount = 8;
  FlowletTable table(kSetCount * kWayCount);
  // By set: the expiry times of its flows.
  std::array<std::map<uint32_t, uint64_t>, kSetCount> expected_sets;
  Random random(1);
  for (uint64_t now_tick = 1; now_tick < 100'000; ++now_tick) {
    const auto flow_hash = static_cast<uint32_t>(MixBits(random.DrawBelow(1000)));
    auto& expected_set = expected_sets[flow_hash * kSetCount >> 32];
    std::erase_if(expected_set, [&](const auto& flow) { return flow.second <= now_tick; });
    if (now_tick % 50 == 0) table.Compact(now_tick);

    const auto [entry, is_live] = table.Find(flow_hash, now_tick);
    ASSERT_EQ(is_live, expected_set.contains(flow_hash));
    ASSERT_EQ(entry != nullptr, is_live || expected_set.size() < kWayCount);
    if (entry == nullptr) continue;
    const bool is_busy = now_tick / 5000 % 2 == 0;
    expected_set[flow_hash] = now_tick + (is_busy ? 400 : 3);
    *entry = {.expiry_tick = expected_set[flow_hash], .flow_hash = flow_hash};
  }
}

}  // namespace
}  // namespace suvi
