// The facts about topology files and drains that the map carries for `suvi apply`.
#include <gtest/gtest.h>

#include "core/routing/map_network.h"

namespace suvi {
namespace {

// The ToRs 0 and 1 are each linked to the switches 10 and 11.
class MapRevisionTest : public testing::Test {
 protected:
  MapRevisionTest() {
    for (const SwitchLabel tor : {0, 1}) {
      for (const SwitchLabel transit : {10, 11}) network_.AddLink(tor, transit);
    }
    network_.StartAllSwitches();
    RunPeriods();
  }

  FabricMap& GetMap(SwitchLabel label) { return *network_.switches.at(label).map; }
  const FabricMap::Node& GetNode(SwitchLabel owner, SwitchLabel label) {
    return GetMap(owner).nodes()[GetMap(owner).GetNodeIndex(label)];
  }
  void RunPeriods() {
    for (int period = 0; period < 10; ++period) {
      for (auto& [label, entry] : network_.switches) entry.map->UpdateRevision(revisions_[label]);
      network_.RunPeriods(1);
    }
  }

  MapNetwork network_;
  std::map<SwitchLabel, SharedRevision> revisions_;
};

TEST_F(MapRevisionTest, NewRevisionIsFloodedWithoutAChangeOfTheTopology) {
  const uint64_t version = GetMap(1).version();
  for (const TopologyRevision revision :
       {TopologyRevision{1, 7}, {1, 7, 1}, {UINT32_MAX, INT32_MAX}}) {
    revisions_[0].Configure(revision);
    RunPeriods();
    EXPECT_EQ(GetNode(1, 0).revision, revision);
  }
  EXPECT_EQ(GetMap(1).version(), version);
  network_.SetGrade(0, 0, LinkGrade::kDown);
  RunPeriods();
  EXPECT_EQ(GetMap(1).flooder().GetGeneration(0, MapEntryKind::kGrades), UINT32_MAX);
}

TEST_F(MapRevisionTest, HostCountOfARunningSwitchIsFloodedWithoutANewRevision) {
  network_.switches.at(10).config.addresses.first_hosts.back() = 7;
  RunPeriods();
  EXPECT_EQ(GetNode(1, 10).host_count, 7);
}

TEST_F(MapRevisionTest, OnlyTheGenerationOfAnEqualDigestIsAdopted) {
  revisions_[0].Configure({3, 7});
  revisions_[1].Configure({0, 7});
  revisions_[10].Configure({5, 8});
  RunPeriods();
  EXPECT_EQ(GetNode(11, 1).revision, (TopologyRevision{3, 7}));
  revisions_[1].Configure({1, 9});
  RunPeriods();
  EXPECT_EQ(GetNode(11, 1).revision, (TopologyRevision{1, 9}));
}

TEST_F(MapRevisionTest, RestartWithAnOlderGenerationReplacesTheEntry) {
  revisions_[0].Configure({3, 7});
  RunPeriods();
  revisions_[0].Configure({2, 6});
  network_.StartSwitch(0);
  RunPeriods();
  EXPECT_EQ(GetNode(1, 0).revision, (TopologyRevision{2, 6}));
}

TEST_F(MapRevisionTest, DrainByProxyLastsUntilItsSwitchReturns) {
  network_.SetGrade(0, 0, LinkGrade::kLossy);
  RunPeriods();
  network_.switches.erase(0);
  const ProxyDrains drains{.label = 0, .links_in_service = {{10, false}}};
  EXPECT_TRUE(GetMap(10).FloodDrainsByProxy(drains));
  EXPECT_FALSE(GetMap(10).FloodDrainsByProxy(drains));
  EXPECT_FALSE(GetMap(10).FloodDrainsByProxy({.label = 12}));
  RunPeriods();
  EXPECT_EQ(GetMap(11).FindEdge(0, 10)->own_grade, LinkGrade::kLossy);
  EXPECT_EQ(GetMap(11).FindEdge(0, 11)->own_grade, LinkGrade::kDrainedUnhealthy);
  network_.StartSwitch(0);
  RunPeriods();
  EXPECT_EQ(GetMap(1).FindEdge(0, 11)->own_grade, LinkGrade::kHealthy);
}

TEST_F(MapRevisionTest, ProxyRepeatsNoDrainThatHasEnded) {
  network_.SetGrade(0, 0, LinkGrade::kDrained);
  RunPeriods();
  network_.switches.erase(0);
  GetMap(10).FloodDrainsByProxy(
      {.label = 0, .is_transit_drained = true, .links_in_service = {{10, true}}});
  RunPeriods();
  EXPECT_EQ(GetMap(1).FindEdge(0, 10)->own_grade, LinkGrade::kRemoved);
  EXPECT_TRUE(GetMap(1).FindFormerlyDrainedPorts(0).contains(0));
  EXPECT_TRUE(GetNode(1, 0).is_transit_drained);
}

TEST_F(MapRevisionTest, FormerDrainIsFloodedBesideTheGrade) {
  MapNetwork::Switch& tor = network_.switches.at(0);
  tor.links[1].grade = LinkGrade::kDown;
  PortSet ports;
  ports.Insert(1);
  tor.map->OriginateGrades(tor.links, /*is_transit_drained=*/false, ports);
  RunPeriods();
  EXPECT_EQ(GetMap(1).FindEdge(0, 11)->own_grade, LinkGrade::kDown);
  EXPECT_EQ(GetMap(1).FindFormerlyDrainedPorts(0), ports);
}

}  // namespace
}  // namespace suvi
