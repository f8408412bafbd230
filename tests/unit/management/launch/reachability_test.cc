#include "management/launch/maintenance/reachability.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace suvi
