#include "management/launch/apply/handover_waves.h"

#include <gmock/gmock.h>

#include <numeric>

#include "management/topology/clos.h"

namespace suvi {
namespace {

std::vector<std::vector<SwitchId>> PlanAllSwitches(const Topology& topology) {
  std::vector<SwitchId> ids(topology.switches.size());
  std::iota(ids.begin(), ids.end(), 0);
  auto waves = PlanHandoverWaves(topology, ids);
  std::vector<SwitchId> planned_ids;
  for (const auto& wave : waves) planned_ids.insert(planned_ids.end(), wave.begin(), wave.end());
  const auto is_transit = [&](SwitchId id) { return id >= topology.addresses.rack_count(); };
  EXPECT_TRUE(std::ranges::is_partitioned(planned_ids, is_transit));
  std::ranges::sort(planned_ids);
  EXPECT_EQ(planned_ids, ids);
  return waves;
}

TEST(HandoverWavesTest, ReferenceKeepsThreeQuartersOfEachSwitchsLinks) {
  const Topology topology = BuildClos({32, 16, 8, 8, 8, Rate::FromBitsPerSecond(5e6)});
  const auto waves = PlanAllSwitches(topology);
  EXPECT_EQ(waves.front().size(), 1);
  EXPECT_LT(waves.size(), 45);
  for (const auto& wave : waves) {
    std::map<SwitchId, size_t> lost_link_counts;
    for (const SwitchId id : wave) {
      for (size_t port = 0; port < topology.switches[id].links.size(); ++port)
        ++lost_link_counts[GetNeighbor(topology, id, port)];
    }
    for (const auto& [id, count] : lost_link_counts) {
      EXPECT_THAT(wave, testing::Not(testing::Contains(id)));
      EXPECT_LE(4 * count, topology.switches[id].links.size());
    }
  }
}

TEST(HandoverWavesTest, TwoUplinksOfARackAreNeverInOneWave) {
  const Topology topology = BuildClos({1, 4, 2, 1, 1, Rate::FromBitsPerSecond(5e6)});
  for (const auto& wave : PlanAllSwitches(topology)) {
    EXPECT_LE(std::ranges::count_if(
                  wave, [&](SwitchId id) { return FindLink(topology, 0, id).has_value(); }),
              1);
  }
}

}  // namespace
}  // namespace suvi
