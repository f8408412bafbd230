// Maps that start from a ConfiguredGraph.
#include "core/routing/configured_graph.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "core/routing/map_network.h"
#include "core/routing/path_search.h"

namespace suvi {
namespace {

constexpr SwitchLabel kFirstSpine = 1000;

// Each leaf is linked to each spine.
MapNetwork BuildTwoTiers(SwitchLabel leaf_count, SwitchLabel spine_count) {
  MapNetwork network;
  for (SwitchLabel leaf = 0; leaf < leaf_count; ++leaf) {
    for (SwitchLabel spine = 0; spine < spine_count; ++spine)
      network.AddLink(leaf, kFirstSpine + spine);
  }
  network.ConfigureGraph();
  return network;
}

size_t CountKnownNodes(const MapNetwork& network, SwitchLabel label) {
  return std::ranges::count_if(network.switches.at(label).map->nodes(),
                               &FabricMap::Node::has_grades);
}

TEST(ConfiguredGraphTest, RefusesDamagedBytes) {
  const auto graph = BuildTwoTiers(4, 2).graph;
  const auto copy_bytes = [&](size_t size) {
    MemoryMap memory = MemoryMap::CreateOnHeap(size);
    std::ranges::copy(graph->bytes().first(size), memory.bytes().begin());
    return memory;
  };
  const size_t size = graph->bytes().size();
  EXPECT_EQ(ConfiguredGraph(copy_bytes(size)).GetEdges(4).size(), 4U);
  for (const size_t short_size : {size_t{1}, size - 1})
    EXPECT_THROW(ConfiguredGraph{copy_bytes(short_size)}, InputError);
  MemoryMap damaged = copy_bytes(size);
  damaged.bytes().back() ^= 1;
  EXPECT_THROW(ConfiguredGraph{std::move(damaged)}, InputError);
}

TEST(ConfiguredGraphTest, PresumesUnreportedSwitchesUntilAnEntryDepartsFromTheGraph) {
  MapNetwork network = BuildTwoTiers(4, 2);
  network.StartSwitch(0);
  const FabricMap& map = *network.switches[0].map;
  PathSearch search(map, [](LinkGrade grade) -> PathCost { return grade < LinkGrade::kRemoved; });
  search.Update();
  EXPECT_EQ(search.GetHopCount(3), 2);
  EXPECT_FALSE(map.nodes()[3].is_known);

  network.neighbors[kFirstSpine].erase(3);
  network.StartSwitch(kFirstSpine);
  network.RunPeriods(2);
  search.Update();
  EXPECT_EQ(search.GetHopCount(map.GetNodeIndex(kFirstSpine)), 1);
  EXPECT_EQ(search.GetHopCount(3), kUnreachable);
}

TEST(ConfiguredGraphTest, ChangesOfAllLeavesShareTheLinksOfEach) {
  constexpr SwitchLabel kLeafCount = 240;
  constexpr SwitchLabel kSpineCount = 16;
  MapNetwork network = BuildTwoTiers(kLeafCount, kSpineCount);
  network.StartAllSwitches();
  network.RunPeriods(10);
  const auto sum_received_sizes = [&] {
    size_t size = 0;
    for (SwitchLabel spine = 0; spine < kSpineCount; ++spine)
      size += network.switches[kFirstSpine + spine].ports[0].sent_size;
    return size;
  };
  const size_t start_size = sum_received_sizes();
  // Whole lists of neighbors on every link would take 16 * 240 * 32 bytes, and twice that for the
  // spines' lists.
  EXPECT_LT(start_size, size_t{kSpineCount} * kLeafCount * 16);
  for (SwitchLabel leaf = 1; leaf < kLeafCount; ++leaf) {
    for (PortIndex port = 0; port < 4; ++port) network.SetGrade(leaf, port, LinkGrade::kLossy);
  }
  // The entries take twice the burst of one link, and the rest would take 100 periods.
  network.RunPeriods(12);
  for (SwitchLabel leaf = 1; leaf < kLeafCount; ++leaf) {
    const FabricMap& map = *network.switches[0].map;
    ASSERT_EQ(map.FindEdge(map.GetNodeIndex(leaf), kFirstSpine + 3)->own_grade, LinkGrade::kLossy);
  }
}

TEST(ConfiguredGraphTest, EntriesArriveWithoutTheNeighborsThatHaveTheirSubscription) {
  constexpr SwitchLabel kLeafCount = 200;
  MapNetwork network = BuildTwoTiers(kLeafCount, /*spine_count=*/8);
  for (SwitchLabel leaf = 0; leaf < kLeafCount; ++leaf) network.StartSwitch(leaf);
  network.StartSwitch(kFirstSpine);
  network.RunPeriods(20);
  EXPECT_EQ(CountKnownNodes(network, 0), kLeafCount + 1);
}

}  // namespace
}  // namespace suvi
