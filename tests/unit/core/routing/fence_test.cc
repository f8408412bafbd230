// Two instances of one switch: a move orders them, and otherwise they contest each other.
#include <gtest/gtest.h>

#include "core/routing/map_network.h"

namespace suvi {
namespace {

// For each of `period_count` periods, a second instance of the ToR 0 on another machine outbids the
// entry that the ToR has flooded.
void RunBesideDuplicate(MapNetwork& network, uint32_t period_count, uint64_t& sequence) {
  MapNetwork::Switch& tor = network.switches.at(0);
  SwitchConfig config = tor.config;
  config.endpoint.address = 1;
  FabricMap duplicate(config, /*incarnation=*/1);
  const Bytes body = duplicate.flooder().GetBody(0, MapEntryKind::kNeighbors);
  for (uint32_t period = 0; period < period_count; ++period) {
    std::array<uint8_t, kMaxMapEntryHeaderSize + kMaxMapBodySize> buffer;
    ByteWriter writer(buffer.data());
    sequence += 2;
    WriteMapEntry({0, MapEntryKind::kNeighbors, sequence, body}, writer);
    tor.map->flooder().HandleUpdate(0, {0, Bytes(buffer).first(writer.size())}, /*echo=*/0);
    network.RunPeriods(1);
  }
}

// The ToRs 0 and 1 are linked to the switch 10.
class ContestTest : public testing::Test {
 protected:
  ContestTest() {
    network_.AddLink(0, 10);
    network_.AddLink(1, 10);
    network_.StartAllSwitches();
    network_.RunPeriods(10);
  }

  FabricMap& GetTorMap() { return *network_.switches.at(0).map; }

  // Starts the ToR 0 with another incarnation, on the machine at `address`.
  void StartTor(Ipv4Address address) {
    network_.StartSwitch(0);
    MapNetwork::Switch& tor = network_.switches.at(0);
    tor.config.endpoint.address = address;
    tor.map = std::make_unique<FabricMap>(tor.config, network_.random());
    tor.map->flooder().ResetPeer(0, 10);
  }

  MapNetwork network_;
};

TEST_F(ContestTest, RepeatedWipesContestNoTor) {
  for (uint32_t index = 0; index < 2 * FabricMap::kContestPeriods; ++index) {
    StartTor(0);
    network_.RunPeriods(1 + index % 3);
    ASSERT_FALSE(GetTorMap().is_contested()) << index;
  }
}

TEST_F(ContestTest, TorAtAnotherAddressIsContestedOnceAndNeverIsolated) {
  StartTor(1);
  network_.RunPeriods(1);
  uint32_t period_count = 0;
  for (; GetTorMap().is_contested() && !GetTorMap().is_isolated(); ++period_count) {
    ASSERT_LT(period_count, 2 * FabricMap::kContestPeriods);
    network_.RunPeriods(1);
  }
  EXPECT_EQ(period_count, FabricMap::kContestPeriods);
  EXPECT_FALSE(GetTorMap().is_isolated());
}

TEST_F(ContestTest, TorIsIsolatedOnlyWhileADuplicateKeepsRunning) {
  // The time before the first conflict does not count.
  network_.RunPeriods(2 * FabricMap::kContestPeriods);
  uint64_t sequence = 0;
  RunBesideDuplicate(network_, FabricMap::kContestPeriods, sequence);
  EXPECT_TRUE(GetTorMap().is_contested());
  EXPECT_FALSE(GetTorMap().is_isolated());
  RunBesideDuplicate(network_, 1, sequence);
  EXPECT_TRUE(GetTorMap().is_isolated());
  network_.RunPeriods(FabricMap::kContestPeriods);
  EXPECT_FALSE(GetTorMap().is_contested());
  EXPECT_FALSE(GetTorMap().is_isolated());
}

// Entries with neighbors are outside the map's budget.
TEST(DuplicateSwitchTest, DuplicateTorStaysWithinTheProbeBudgetOfAnotherRacksLink) {
  constexpr uint32_t kPeriodCount = 1000;
  MapNetwork network;
  // 200 kbit/s for 20 ms.
  network.period_size = 500;
  network.AddLink(0, 10);
  network.AddLink(1, 10);
  network.StartAllSwitches();
  uint64_t sequence = 0;
  RunBesideDuplicate(network, kPeriodCount, sequence);
  const MapNetwork::Switch& transit = network.switches.at(10);
  const size_t sent_size = transit.ports[transit.FindPort(1)].sent_size;
  EXPECT_LE(sent_size, 0.02 * network.period_size * kPeriodCount);
}

// The ToR 0 runs twice, beside the switches 10 and 11.
class DuplicateTorTest : public testing::Test {
 protected:
  static constexpr SwitchLabel kSecondKey = 100;

  DuplicateTorTest() {
    network_.AddLink(0, 10);
    network_.AddLink(0, 11);
    network_.AddLink(10, 11);
    network_.StartAllSwitches();
    network_.StartDuplicate(0, kSecondKey, /*neighbor=*/11);
  }

  FabricMap& GetMap(SwitchLabel key) { return *network_.switches.at(key).map; }

  // The switch 11 finishes the file of generation 5, which has the ToR on the machine at `address`.
  void ApplyMove(Ipv4Address address) {
    network_.switches.at(11).config.moves = {{0, {5, address}}};
    SharedValue<Placement> placement;
    GetMap(11).UpdatePlacements(/*generation=*/5, placement);
    network_.RunPeriods(4);
  }

  MapNetwork network_;
};

TEST_F(DuplicateTorTest, MoveEndsTheContestAndFencesOnlyTheOldInstance) {
  for (int period_count = 1; period_count < 200; period_count += 7) {
    SCOPED_TRACE(period_count);
    network_.switches.clear();
    network_.StartAllSwitches();
    network_.StartDuplicate(0, kSecondKey, /*neighbor=*/11);
    network_.RunPeriods(period_count);
    ApplyMove(1);
    EXPECT_TRUE(GetMap(0).is_fenced());
    EXPECT_FALSE(GetMap(kSecondKey).is_fenced() || GetMap(kSecondKey).is_contested());
    EXPECT_TRUE(GetMap(10).IsLinkFenced(network_.switches.at(10).FindPort(0)));
    // Nothing that the old instance floods displaces the new one's entries.
    for (int index = 0; index < 20; ++index)
      network_.SetGrade(0, 0, index % 2 == 0 ? LinkGrade::kLossy : LinkGrade::kHealthy);
    network_.RunPeriods(4);
    for (const MapEntryKind kind : {MapEntryKind::kNeighbors, MapEntryKind::kGrades}) {
      EXPECT_TRUE(std::ranges::equal(GetMap(10).flooder().GetBody(0, kind),
                                     GetMap(kSecondKey).flooder().GetBody(0, kind)));
    }
  }
}

TEST_F(DuplicateTorTest, MoveToAMachineThatHasYetToStartRemovesTheSwitchsLinks) {
  network_.RunPeriods(4);
  ApplyMove(2);
  EXPECT_TRUE(GetMap(0).is_fenced() && GetMap(kSecondKey).is_fenced());
  const FabricMap::Node& tor = GetMap(10).nodes()[0];
  EXPECT_EQ(tor.placement, (Placement{5, 2}));
  ASSERT_EQ(tor.edges.size(), 2);
  for (const FabricMap::Edge& edge : tor.edges) EXPECT_EQ(edge.own_grade, LinkGrade::kClosed);
}

TEST_F(DuplicateTorTest, SlowInstanceKeepsTheOtherContested) {
  network_.RunPeriods(4);
  network_.switches.at(kSecondKey).periods_per_turn = 10;
  for (int period = 0; period < 2000; ++period) {
    network_.RunPeriods(1);
    ASSERT_TRUE(GetMap(0).is_contested() && GetMap(kSecondKey).is_contested()) << period;
  }
}

TEST_F(DuplicateTorTest, SurvivorReplacesBothEntries) {
  network_.RunPeriods(200);
  network_.SetGrade(kSecondKey, 0, LinkGrade::kRemoved);
  network_.RunPeriods(10);
  network_.switches.erase(kSecondKey);
  network_.RunPeriods(FabricMap::kContestPeriods + 2);
  EXPECT_FALSE(GetMap(0).is_contested());
  for (const MapEntryKind kind : {MapEntryKind::kNeighbors, MapEntryKind::kGrades}) {
    EXPECT_TRUE(std::ranges::equal(GetMap(11).flooder().GetBody(0, kind),
                                   GetMap(0).flooder().GetBody(0, kind)));
  }
}

}  // namespace
}  // namespace suvi
