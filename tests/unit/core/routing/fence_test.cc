// A ToR is fenced only by an entry of its own from another machine.
#include <gtest/gtest.h>

#include "core/routing/map_network.h"

namespace suvi {
namespace {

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
    tor.map->flooder().ResetPeer(0, 10, 0);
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
    network_.RunPeriods(1);
  }
  EXPECT_EQ(period_count, FabricMap::kFencePeriods);
  EXPECT_FALSE(GetTorMap().is_isolated());
}

}  // namespace
}  // namespace suvi
