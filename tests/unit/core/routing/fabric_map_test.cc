#include <gtest/gtest.h>

#include "core/routing/map_network.h"

namespace suvi {
namespace {

// Every map has exactly the running switches, each as it describes itself.
void ExpectExactMaps(const MapNetwork& network) {
  const auto describe_node = [](const FabricMap& map, const FabricMap::Node& node) {
    std::map<SwitchLabel, std::pair<LinkGrade, LinkGrade>> edges;
    for (const FabricMap::Edge& edge : node.edges) {
      edges[map.nodes()[edge.node].label] = {edge.own_grade, edge.far_grade};
    }
    return std::pair(node.incarnation, edges);
  };
  for (const auto& [label, entry] : network.switches) {
    ASSERT_EQ(entry.map->flooder().CountEntries(), 2 * network.switches.size()) << label;
    ASSERT_EQ(std::ranges::count_if(entry.map->nodes(), &FabricMap::Node::is_known),
              network.switches.size())
        << label;
    for (const FabricMap::Node& node : entry.map->nodes()) {
      // Only a configured graph keeps the index of a switch that has left.
      if (!node.is_known && node.edges.empty() && entry.config.graph &&
          entry.config.graph->FindIndex(node.label)) {
        continue;
      }
      const FabricMap& origin = *network.switches.at(node.label).map;
      ASSERT_EQ(describe_node(*entry.map, node),
                describe_node(origin, origin.nodes()[origin.own_index()]))
          << "switch " << node.label << " in the map of " << label;
    }
  }
}

// Replaces a switch by one with `new_label`, and restarts its neighbors, as `suvi apply` does.
void ReplaceSwitch(MapNetwork& network, SwitchLabel old_label, SwitchLabel new_label) {
  const std::set<SwitchLabel> neighbors = network.neighbors.extract(old_label).mapped();
  network.switches.erase(old_label);
  for (const SwitchLabel neighbor : neighbors) {
    network.neighbors[neighbor].erase(old_label);
    network.AddLink(neighbor, new_label);
    network.StartSwitch(neighbor);
    network.RunPeriods(network.random.DrawBelow(3));
  }
  network.StartSwitch(new_label);
}

SwitchLabel DrawSwitch(MapNetwork& network) {
  const uint32_t index = network.random.DrawBelow(network.switches.size());
  return std::next(network.switches.begin(), index)->first;
}

TEST(FabricMapTest, ConvergesAfterLossesRestartsAndReplacements) {
  constexpr SwitchLabel kSwitchCount = 10;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    MapNetwork network(seed);
    Random& random = network.random;
    for (SwitchLabel label = 1; label < kSwitchCount; ++label) {
      for (uint64_t link = 0; link <= seed % 2; ++link)
        network.AddLink(label, random.DrawBelow(label));
    }
    if (seed % 3 != 0) network.ConfigureGraph();
    network.StartAllSwitches();
    for (int step = 0; step < 30; ++step) {
      // Restarted switches then have no graph, the first one, or any later one.
      if (seed % 3 == 1) network.ConfigureGraph();
      const SwitchLabel label = DrawSwitch(network);
      // Few labels, so that a switch returns while only some maps have forgotten it.
      const SwitchLabel new_label = MapNetwork::kRackCount + random.DrawBelow(8);
      if (label >= MapNetwork::kRackCount && !network.switches.contains(new_label)) {
        ReplaceSwitch(network, label, new_label);
      } else if (random.DrawBelow(2) == 0) {
        network.StartSwitch(label);
      } else {
        network.SetGrade(label, 0, static_cast<LinkGrade>(random.DrawBelow(6)));
      }
      network.RunPeriods(random.DrawBelow(step % 2 == 0 ? 3 : 2 * FabricMap::kSweepPeriods), 0.3);
    }
    network.RunPeriods(size_t{3} * FabricMap::kSweepPeriods);
    ASSERT_NO_FATAL_FAILURE(ExpectExactMaps(network));
  }
}

// Each rack is linked to the next one, and to the switch `hub`.
MapNetwork BuildWheel(SwitchLabel hub) {
  MapNetwork network;
  for (SwitchLabel rack = 0; rack < MapNetwork::kRackCount; ++rack) {
    network.AddLink(rack, (rack + 1) % MapNetwork::kRackCount);
    network.AddLink(rack, hub);
  }
  network.StartAllSwitches();
  return network;
}

TEST(FabricMapTest, StaysBoundedThroughAnyNumberOfReplacements) {
  constexpr size_t kReplacementPeriods = 10;
  MapNetwork network = BuildWheel(/*hub=*/1000);
  // This switch never restarts.
  network.AddLink(0, 999);
  network.StartAllSwitches();
  for (SwitchLabel hub = 1000; hub < 1300; ++hub) {
    ReplaceSwitch(network, hub, hub + 1);
    network.RunPeriods(kReplacementPeriods);
    for (const auto& [label, entry] : network.switches) {
      ASSERT_LE(entry.map->nodes().size(),
                network.switches.size() + 2 * (FabricMap::kSweepPeriods / kReplacementPeriods + 1));
    }
  }
  network.RunPeriods(size_t{2} * FabricMap::kSweepPeriods);
  ExpectExactMaps(network);
}

TEST(FabricMapTest, KeepsADeadSwitchThatItsNeighborsList) {
  MapNetwork network = BuildWheel(/*hub=*/9);
  network.RunPeriods(10);
  network.switches.erase(9);
  network.StartSwitch(0);
  network.RunPeriods(size_t{3} * FabricMap::kSweepPeriods);
  const auto& nodes = network.switches[0].map->nodes();
  EXPECT_EQ(std::ranges::count_if(nodes, &FabricMap::Node::is_known), MapNetwork::kRackCount + 1);
}

// 400 leaves, in 16 groups with one parent each. Both roots are linked to all parents, and the
// first has restarted.
struct RestartedRootMap {
  static constexpr SwitchLabel kRoot = 1000;
  static constexpr SwitchLabel kFirstParent = 500;

  RestartedRootMap() {
    for (SwitchLabel leaf = 0; leaf < 400; ++leaf) {
      const SwitchLabel parent = kFirstParent + leaf % 16;
      for (const int label : {+leaf, +kRoot, kRoot + 1}) network.AddLink(label, parent);
    }
    network.ConfigureGraph();
    network.StartAllSwitches();
    network.RunPeriods(15);
    // The first leaf has received each entry once, and over this link.
    map_size = network.switches[kFirstParent].ports[0].sent_size;
    network.StartSwitch(kRoot);
    network.RunPeriods(10);
  }

  MapNetwork network;
  size_t map_size = 0;
};

TEST(LargeMapTest, EachNeighborSendsARestartedSwitchOnlyAPartOfTheMap) {
  auto [network, map_size] = RestartedRootMap();
  ExpectExactMaps(network);
  const MapNetwork::Switch& root = network.switches[RestartedRootMap::kRoot];
  for (size_t port = 0; port < root.ports.size(); ++port) {
    const MapNetwork::Switch& parent = network.switches[root.config.ports[port].neighbor_label];
    EXPECT_LT(parent.ports[parent.FindPort(RestartedRootMap::kRoot)].sent_size, map_size / 2);
    // Each parent has subscribed to the other groups at both roots.
    EXPECT_LT(root.ports[port].sent_size, map_size);
  }
}

TEST(LargeMapTest, RestartedSwitchSendsEachNeighborUnderHalfOfTheMap) {
  auto [network, map_size] = RestartedRootMap();
  // The delayed subscriptions have arrived by then.
  network.RunPeriods(30);
  size_t max_sent_size = 0;
  for (const auto& port : network.switches[RestartedRootMap::kRoot].ports)
    max_sent_size = std::max(max_sent_size, port.sent_size);
  EXPECT_LT(max_sent_size, map_size / 2);
}

TEST(FabricMapTest, ChangesOfGradesStayWithinTheirBudgetAndTheLastOnesArrive) {
  constexpr int kPeriodCount = 2000;
  MapNetwork network;
  for (SwitchLabel leaf = 1; leaf < 12; ++leaf) network.AddLink(0, leaf);
  network.StartAllSwitches();
  for (int period = 0; period < kPeriodCount; ++period) {
    for (SwitchLabel leaf = 1; leaf < 12; ++leaf) {
      network.SetGrade(leaf, 0, period % 2 == 0 ? LinkGrade::kDown : LinkGrade::kLossy);
    }
    network.RunPeriods(1);
  }
  // The rate is 0.3% of the link's, and the burst and the start add under a tenth to that.
  EXPECT_LT(network.switches[0].ports[0].sent_size,
            0.0033 * kPeriodCount * MapNetwork::kPeriodSize);
  network.RunPeriods(10);
  ExpectExactMaps(network);
}

}  // namespace
}  // namespace suvi
