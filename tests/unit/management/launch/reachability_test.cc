#include "management/launch/maintenance/reachability.h"

#include <gtest/gtest.h>

#include <ctime>
#include <numeric>

#include "base/random.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

// Racks 0 and 1 have a direct link, which is link 0, and a detour of `detour_length` links.
Topology BuildRing(size_t detour_length) {
  const Rate rate = Rate::FromBitsPerSecond(1e6);
  Topology topology;
  AddSwitch(topology, "a", 1, rate);
  AddSwitch(topology, "b", 1, rate);
  for (size_t id = 2; id <= detour_length; ++id) AddSwitch(topology, "s" + std::to_string(id));
  for (size_t id = 0; id <= detour_length; ++id) {
    AddLink(topology, id, (id + 1) % (detour_length + 1), rate, {});
  }
  AssignHostAddresses(topology);
  return topology;
}

auto FindDisconnectedRacks(const Topology& topology, const UsableGraph& before,
                           const UsableGraph& after) {
  return FindDisconnectedSwitches(topology, before, after, std::to_array<SwitchId>({0, 1}));
}

UsableGraph MakeIntactGraph(const Topology& topology) {
  return {std::vector(topology.switches.size(), true), std::vector(topology.links.size(), true)};
}

TEST(ReachabilityTest, DetourOfAnyLengthCounts) {
  for (const size_t detour_length : {size_t{31}, size_t{32}, kMaxHopCount}) {
    const Topology topology = BuildRing(detour_length);
    UsableGraph after = MakeIntactGraph(topology);
    after.is_link_usable[0] = false;
    EXPECT_FALSE(FindDisconnectedRacks(topology, MakeIntactGraph(topology), after));
    after.is_link_usable.back() = false;
    EXPECT_TRUE(FindDisconnectedRacks(topology, MakeIntactGraph(topology), after));
  }
}

TEST(ReachabilityTest, DrainedTorRemainsAnEndpoint) {
  const Topology topology = BuildRing(2);
  UsableGraph after = MakeIntactGraph(topology);
  after.can_forward = {false, false, false};
  EXPECT_FALSE(FindDisconnectedRacks(topology, MakeIntactGraph(topology), after));
}

TEST(ReachabilityTest, IgnoresRacksThatWereAlreadyDisconnected) {
  const Topology topology = BuildRing(3);
  UsableGraph before = MakeIntactGraph(topology);
  before.is_link_usable[0] = false;
  UsableGraph after = before;
  after.can_forward[2] = false;
  EXPECT_TRUE(FindDisconnectedRacks(topology, before, after));
  before.can_forward[3] = after.can_forward[3] = false;
  EXPECT_FALSE(FindDisconnectedRacks(topology, before, after));
}

TEST(ReachabilityTest, SharedSearchesAgreeWithOneForEachRack) {
  const Topology topology = BuildClos({3, 3, 2, 1, 1, Rate::FromBitsPerSecond(1e6)});
  std::vector<SwitchId> racks(topology.addresses.rack_count());
  std::iota(racks.begin(), racks.end(), 0);
  Random random(1);
  const auto damage = [&](UsableGraph graph) {
    graph.can_forward[random() % topology.switches.size()] = false;
    for (uint64_t count = random() % 6; count > 0; --count)
      graph.is_link_usable[random() % topology.links.size()] = false;
    if (random() % 2 == 0)
      graph.outdated_rack_counts[random() % topology.switches.size()] = random() % racks.size();
    return graph;
  };
  for (int trial = 0; trial < 5000; ++trial) {
    const UsableGraph before = damage(MakeIntactGraph(topology));
    const UsableGraph after = damage(before);
    std::optional<std::array<SwitchId, 2>> expected;
    for (SwitchId source = 1; source < racks.size() && !expected; ++source) {
      const std::vector<bool> was_reachable = FindReachableSwitches(topology, before, source);
      const std::vector<bool> is_reachable = FindReachableSwitches(topology, after, source);
      for (SwitchId rack = 0; rack < source && !expected; ++rack) {
        if (was_reachable[rack] && !is_reachable[rack]) expected = {{rack, source}};
      }
    }
    ASSERT_EQ(FindDisconnectedSwitches(topology, before, after, racks), expected) << trial;
  }
}

TEST(ReachabilityTest, CheckOfAllRacksCostsAFewSearches) {
  const Topology topology = BuildClos({64, 32, 16, 16, 1, Rate::FromBitsPerSecond(1e6)});
  std::vector<SwitchId> racks(topology.addresses.rack_count());
  std::iota(racks.begin(), racks.end(), 0);
  const UsableGraph before = MakeIntactGraph(topology);
  UsableGraph after = before;
  after.can_forward[0] = false;
  const std::clock_t start_time = std::clock();
  for (int count = 0; count < 200; ++count) FindReachableSwitches(topology, before, 0);
  const std::clock_t check_time = std::clock();
  EXPECT_FALSE(FindDisconnectedSwitches(topology, before, after, racks));
  // Two searches for each rack would be 4,096.
  EXPECT_LT(std::clock() - check_time, check_time - start_time);
}

}  // namespace
}  // namespace suvi
