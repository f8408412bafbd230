#include <gtest/gtest.h>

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
  const FlowletTable table(1);
  *table.Find(1, 10).entry = {.expiry_us = 20, .flow_hash = 1};
  EXPECT_TRUE(table.Find(1, 19).is_live);
  EXPECT_EQ(table.Find(2, 19).entry, nullptr);
  EXPECT_EQ(table.CountLiveEntries(19), 1);
  EXPECT_NE(table.Find(2, 20).entry, nullptr);
  EXPECT_FALSE(table.Find(1, 20).is_live);
}

}  // namespace
}  // namespace suvi
