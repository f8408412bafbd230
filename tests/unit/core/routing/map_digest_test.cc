#include <gtest/gtest.h>

#include "core/routing/map_network.h"

namespace suvi {
namespace {

TEST(MapDigestTest, NewSessionBetweenEqualMapsSendsLittleOfThem) {
  constexpr SwitchLabel kHub = 1000;
  constexpr size_t kPeriodCount = 100;
  MapNetwork network;
  for (SwitchLabel leaf = 0; leaf < 200; ++leaf) network.AddLink(leaf, kHub);
  network.StartAllSwitches();
  network.RunPeriods(kPeriodCount);
  MapNetwork::Switch& hub = network.switches[kHub];
  MapNetwork::Switch& leaf = network.switches[0];
  // The leaf has received each entry once, and over this link.
  const size_t map_size = hub.ports[0].sent_size;

  hub.map->flooder().ResetPeer(0, leaf.config.label);
  leaf.map->flooder().ResetPeer(0, kHub);
  hub.ports[0] = leaf.ports[0] = {};
  network.RunPeriods(kPeriodCount);
  // The first updates leave before the other end's digest has arrived.
  EXPECT_LT(hub.ports[0].sent_size + leaf.ports[0].sent_size, map_size / 2);
}

}  // namespace
}  // namespace suvi
