#include "core/routing/detour_planner.h"

#include <gtest/gtest.h>

#include "core/routing/dead_end_search.h"
#include "core/routing/map_network.h"

namespace suvi {
namespace {

constexpr RackId kDestination = 1;

// Returns the length of the shortest path from switch 0 whose links have at most `grade`.
size_t ComputeDistance(const FabricMap& map, LinkGrade grade) {
  std::set<NodeIndex> reached = {0};
  size_t distance = 0;
  for (; !reached.contains(kDestination); ++distance) {
    if (distance == map.nodes().size()) return kUnreachable;
    for (const NodeIndex node : std::set(reached)) {
      for (const FabricMap::Edge& edge : map.nodes()[node].edges) {
        if (edge.grade() <= grade) reached.insert(edge.node);
      }
    }
  }
  return distance;
}

// A record for kDestination.
class TestRecord {
 public:
  TestRecord(const std::vector<SwitchLabel>& visited, const std::vector<SwitchLabel>& planned) {
    ByteWriter writer(bytes_.data());
    WriteRoutedHeader(writer, static_cast<uint8_t>(RecordType::kAck), kDestination);
    for (const SwitchLabel label : visited) size_ = AppendVisited(bytes_.data(), size_, label);
    size_ = WritePlanned(bytes_.data(), size_, planned);
  }

  [[nodiscard]] RoutedRecord Parse() const {
    return RoutedRecord::Parse(Bytes(bytes_).first(size_)).value();
  }

 private:
  std::array<uint8_t, kRoutedHeaderSize + kMaxVisitedSize> bytes_{};
  size_t size_ = kRoutedHeaderSize;
};

// A ring with a few chords has paths that fit a plan, and longer ones.
MapNetwork BuildImpairedRing(uint64_t seed) {
  constexpr SwitchLabel kSwitchCount = 47;
  MapNetwork network(seed);
  Random& random = network.random;
  const uint32_t stride = 1 + random.DrawBelow(kSwitchCount - 1);
  for (SwitchLabel label = 0; label < kSwitchCount; ++label) {
    network.AddLink(label, (label + stride) % kSwitchCount);
    if (random.DrawBelow(10) < seed % 4) network.AddLink(label, random.DrawBelow(kSwitchCount));
  }
  network.StartAllSwitches();
  for (const LinkGrade grade :
       {LinkGrade::kLossy, LinkGrade::kUncertain, LinkGrade::kDown, LinkGrade::kRemoved}) {
    const SwitchLabel label = random.DrawBelow(kSwitchCount);
    const SwitchLabel neighbor = *network.neighbors[label].begin();
    network.SetGrade(label, 0, grade);
    network.SetGrade(neighbor, network.switches[neighbor].FindPort(label), grade);
  }
  network.RunPeriods(kSwitchCount);
  return network;
}

TEST(DetourPlannerTest, FindsALoopFreePathOfTheBestGrade) {
  std::set<LinkGrade> found_grades;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    MapNetwork network = BuildImpairedRing(seed);
    const FabricMap& map = *network.switches[0].map;
    const DetourPlanner planner(map);
    const auto [grade, hop_count, first_hops] = planner.FindDetour(kDestination);
    found_grades.insert(grade);
    ASSERT_EQ(first_hops.empty(), ComputeDistance(map, LinkGrade::kDown) == kUnreachable);
    for (const LinkGrade limit : {LinkGrade::kHealthy, LinkGrade::kLossy, LinkGrade::kUncertain}) {
      ASSERT_EQ(grade <= limit, ComputeDistance(map, limit) < kUnreachable);
    }
    ASSERT_TRUE(grade != LinkGrade::kHealthy || hop_count == ComputeDistance(map, grade));

    for (const PortIndex port : first_hops) {
      std::vector<SwitchLabel> path(hop_count - 1);
      ASSERT_TRUE(planner.DrawPath(TestRecord({0}, {}).Parse(), port, seed, path));
      if (path.size() <= kMaxPlannedCount) {
        EXPECT_EQ(planner.IsSourceRouteTrusted(TestRecord({0}, path).Parse()),
                  grade <= LinkGrade::kLossy);
      }
      path.push_back(kDestination);
      EXPECT_EQ(network.switches[0].FindPort(path[0]), port);
      std::set<SwitchLabel> visited = {0, path[0]};
      for (size_t index = 1; index < path.size(); ++index) {
        EXPECT_TRUE(network.neighbors[path[index - 1]].contains(path[index]));
        EXPECT_TRUE(visited.insert(path[index]).second);
      }
    }
  }
  EXPECT_EQ(found_grades.size(), 4);
}

TEST(DeadEndSearchTest, FindsTheLinksWhoseFailureLeavesOneWayOut) {
  // A ring of six has two ways out of each switch, and three with its diagonals.
  for (const bool has_diagonals : {false, true}) {
    MapNetwork network;
    for (SwitchLabel label = 0; label < 6; ++label) {
      network.AddLink(label, (label + 1) % 6);
      if (has_diagonals) network.AddLink(label, (label + 3) % 6);
    }
    network.StartAllSwitches();
    network.RunPeriods(10);
    const FabricMap& map = *network.switches[0].map;
    EXPECT_EQ(CanFailureCreateDeadEnd(map, /*port=*/0), !has_diagonals);
    if (!has_diagonals) continue;
    network.SetGrade(0, /*port=*/1, LinkGrade::kDown);
    EXPECT_TRUE(CanFailureCreateDeadEnd(map, /*port=*/0));
  }
}

// Whether no path joins switch 0 to `target` without their link, and without `removed_labels`.
bool IsSeparated(const MapNetwork& network, SwitchLabel target,
                 const std::set<SwitchLabel>& removed_labels) {
  std::set<SwitchLabel> reached = {0};
  for (size_t round = 0; round < network.neighbors.size(); ++round) {
    for (const SwitchLabel label : std::set(reached)) {
      for (const SwitchLabel next : network.neighbors.at(label)) {
        if (next == target ? label != 0 : !removed_labels.contains(next)) reached.insert(next);
      }
    }
  }
  return !reached.contains(target);
}

// By Menger's theorem, three disjoint paths exist unless two switches separate the ends.
TEST(DeadEndSearchTest, FindsTheLinksWhoseEndsTwoOtherSwitchesSeparate) {
  constexpr SwitchLabel kSwitchCount = 14;
  std::set<bool> results;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    MapNetwork network(seed);
    for (SwitchLabel label = 0; label < kSwitchCount; ++label) {
      network.AddLink(label, (label + 1) % kSwitchCount);
      network.AddLink(label, network.random.DrawBelow(kSwitchCount));
    }
    network.StartAllSwitches();
    network.RunPeriods(kSwitchCount);
    for (const SwitchLabel target : network.neighbors[0]) {
      bool is_separable = false;
      for (SwitchLabel first = 1; first < kSwitchCount && !is_separable; ++first) {
        for (SwitchLabel second = 1; second < first; ++second) {
          is_separable |= IsSeparated(network, target, {first, second});
        }
      }
      const MapNetwork::Switch& root = network.switches[0];
      ASSERT_EQ(CanTwoFailuresCreateDeadEnd(*root.map, root.FindPort(target)), is_separable)
          << seed;
      results.insert(is_separable);
    }
  }
  EXPECT_EQ(results.size(), 2);
}

TEST(DetourPlannerTest, TrustsNoLinkIntoASwitchUntilItConfirmsAnOutage) {
  MapNetwork network;
  for (const SwitchLabel label : {0, 1, 2}) network.AddLink(label, (label + 1) % 3);
  network.StartAllSwitches();
  const DetourPlanner planner(*network.switches[0].map);
  network.SetGrade(0, /*port=*/0, LinkGrade::kDown);
  network.RunPeriods(5);
  EXPECT_EQ(planner.FindDetour(kDestination).grade, LinkGrade::kUncertain);
  EXPECT_FALSE(planner.IsSourceRouteTrusted(TestRecord({0}, {2}).Parse()));
  network.SetGrade(kDestination, /*port=*/0, LinkGrade::kDown);
  network.RunPeriods(5);
  EXPECT_EQ(planner.FindDetour(kDestination).grade, LinkGrade::kHealthy);
  EXPECT_TRUE(planner.IsSourceRouteTrusted(TestRecord({0}, {2}).Parse()));
}

TEST(DetourPlannerTest, DrawsNoPathThroughAVisitedSwitch) {
  MapNetwork network;
  network.AddLink(0, 10);
  for (const SwitchLabel label : {2, 3}) {
    network.AddLink(10, label);
    network.AddLink(label, kDestination);
  }
  network.StartAllSwitches();
  network.RunPeriods(5);
  const DetourPlanner planner(*network.switches[0].map);
  std::vector<SwitchLabel> path(2);
  for (uint64_t seed = 0; seed < 10; ++seed) {
    ASSERT_TRUE(planner.DrawPath(TestRecord({2, 0}, {}).Parse(), /*port=*/0, seed, path));
    EXPECT_EQ(path, (std::vector<SwitchLabel>{10, 3}));
  }
  EXPECT_FALSE(planner.DrawPath(TestRecord({2, 3, 0}, {}).Parse(), /*port=*/0, /*seed=*/0, path));
}

}  // namespace
}  // namespace suvi
