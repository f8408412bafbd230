#include "core/routing/path_search.h"

#include <gtest/gtest.h>

#include "base/work_count.h"
#include "core/routing/map_network.h"

namespace suvi {
namespace {

PathCost GetGradedCost(LinkGrade grade) {
  return grade < LinkGrade::kRemoved ? 2 + static_cast<size_t>(grade) : 0;
}
PathCost GetUnitCost(LinkGrade grade) { return grade < LinkGrade::kRemoved ? 1 : 0; }

TEST(PathSearchTest, RepairedPathsEqualThoseOfANewSearch) {
  using Purpose = PathSearch::Purpose;
  constexpr SwitchLabel kSwitchCount = 16;
  constexpr std::array kGrades = {LinkGrade::kHealthy, LinkGrade::kHealthy, LinkGrade::kHealthy,
                                  LinkGrade::kLossy,   LinkGrade::kDown,    LinkGrade::kRemoved};
  const std::array cases = {std::pair(&GetGradedCost, Purpose::kRouting),
                            std::pair(&GetUnitCost, Purpose::kTopology),
                            std::pair(&GetUnitCost, Purpose::kCutDetection)};
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    MapNetwork network(seed);
    Random& random = network.random;
    for (SwitchLabel label = 1; label < kSwitchCount; ++label) {
      for (uint64_t link = 0; link <= seed % 3; ++link)
        network.AddLink(label, random.DrawBelow(label));
    }
    if (seed % 2 == 0) network.ConfigureGraph();
    network.StartAllSwitches();
    const FabricMap& map = *network.switches[0].map;
    std::vector<PathSearch> searches;
    for (const auto& [get_cost, purpose] : cases) searches.emplace_back(map, get_cost, purpose);
    for (int step = 0; step < 150; ++step) {
      for (uint32_t count = 1 + random.DrawBelow(4); count > 0; --count) {
        const SwitchLabel label = random.DrawBelow(kSwitchCount);
        network.SetGrade(label, random.DrawBelow(network.neighbors[label].size()),
                         kGrades[random.DrawBelow(kGrades.size())]);
      }
      network.RunPeriods(1);
      for (size_t index = 0; index < cases.size(); ++index) {
        PathSearch expected(map, cases[index].first, cases[index].second);
        expected.Update();
        searches[index].Update();
        for (size_t node = 0; node < map.nodes().size(); ++node) {
          const PathSearch::Paths paths = searches[index].GetBest(node);
          ASSERT_TRUE(paths.cost == expected.GetBest(node).cost &&
                      paths.hop_count == expected.GetHopCount(node) &&
                      paths.first_hops == expected.GetBest(node).first_hops)
              << "seed " << seed << ", step " << step << ", case " << index << ", node " << node;
        }
      }
    }
  }
}

// Returns the links that the switch 0 examines after a failure at the far end of a ladder.
uint64_t MeasureRepairWork(SwitchLabel rung_count) {
  MapNetwork network;
  const SwitchLabel last = 2 * rung_count - 1;
  for (SwitchLabel label = 0; label < last; ++label) {
    if (label % 2 == 0) network.AddLink(label, label + 1);
    if (label + 2 <= last) network.AddLink(label, label + 2);
  }
  network.ConfigureGraph();
  network.StartAllSwitches();
  network.RunPeriods(rung_count + 2);
  PathSearch search(*network.switches[0].map, GetUnitCost, PathSearch::Purpose::kTopology);
  search.Update();
  network.SetGrade(last - 1, /*port=*/0, LinkGrade::kRemoved);
  network.RunPeriods(rung_count + 2);
  const uint64_t previous_count = thread_work_count.scanned_map_edges;
  search.Update();
  EXPECT_EQ(search.GetHopCount(last - 1), rung_count + 1);
  return thread_work_count.scanned_map_edges - previous_count;
}

TEST(PathSearchTest, RepairOfALocalChangeDoesNotGrowWithTheMap) {
  EXPECT_EQ(MeasureRepairWork(/*rung_count=*/40), MeasureRepairWork(/*rung_count=*/5));
}

}  // namespace
}  // namespace suvi
