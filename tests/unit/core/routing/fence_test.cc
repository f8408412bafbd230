// A ToR is fenced only by an entry of its own from another machine.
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
class FenceTest : public testing::Test {
 protected:
  FenceTest() {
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

TEST_F(FenceTest, RepeatedWipesFenceNoTor) {
  for (uint32_t index = 0; index < 2 * FabricMap::kFencePeriods; ++index) {
    StartTor(0);
    network_.RunPeriods(1 + index % 3);
    ASSERT_FALSE(GetTorMap().is_fenced()) << index;
  }
}

TEST_F(FenceTest, MovedTorIsFencedOnceAndNeverIsolated) {
  StartTor(1);
  network_.RunPeriods(1);
  uint32_t period_count = 0;
  for (; GetTorMap().is_fenced() && !GetTorMap().is_isolated(); ++period_count) {
    ASSERT_LT(period_count, 2 * FabricMap::kFencePeriods);
    network_.RunPeriods(1);
  }
  EXPECT_EQ(period_count, FabricMap::kFencePeriods);
  EXPECT_FALSE(GetTorMap().is_isolated());
}

TEST_F(FenceTest, TorIsIsolatedOnlyWhileADuplicateKeepsRunning) {
  // The time before the first conflict does not count.
  network_.RunPeriods(2 * FabricMap::kFencePeriods);
  uint64_t sequence = 0;
  RunBesideDuplicate(network_, FabricMap::kFencePeriods, sequence);
  EXPECT_TRUE(GetTorMap().is_fenced());
  EXPECT_FALSE(GetTorMap().is_isolated());
  RunBesideDuplicate(network_, 1, sequence);
  EXPECT_TRUE(GetTorMap().is_isolated());
  network_.RunPeriods(FabricMap::kFencePeriods);
  EXPECT_FALSE(GetTorMap().is_fenced());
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

  MapNetwork network_;
};

TEST_F(DuplicateTorTest, SlowInstanceKeepsTheOtherFenced) {
  network_.RunPeriods(4);
  network_.switches.at(kSecondKey).periods_per_turn = 10;
  for (int period = 0; period < 2000; ++period) {
    network_.RunPeriods(1);
    ASSERT_TRUE(GetMap(0).is_fenced() && GetMap(kSecondKey).is_fenced()) << period;
  }
}

TEST_F(DuplicateTorTest, SurvivorReplacesBothEntries) {
  network_.RunPeriods(200);
  network_.SetGrade(kSecondKey, 0, LinkGrade::kRemoved);
  network_.RunPeriods(10);
  network_.switches.erase(kSecondKey);
  network_.RunPeriods(FabricMap::kFencePeriods + 2);
  EXPECT_FALSE(GetMap(0).is_fenced());
  for (const MapEntryKind kind : {MapEntryKind::kNeighbors, MapEntryKind::kGrades}) {
    EXPECT_TRUE(std::ranges::equal(GetMap(11).flooder().GetBody(0, kind),
                                   GetMap(0).flooder().GetBody(0, kind)));
  }
}

}  // namespace
}  // namespace suvi
