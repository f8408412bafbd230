// MapFlooder::ExpediteNearestChanges, on a link whose budget is used up.
#include <gtest/gtest.h>

#include "core/routing/map_network.h"

namespace suvi {
namespace {

TEST(ExpeditedChangesTest, KeepWithinTheBudgetAndStarveNoOtherChange) {
  constexpr SwitchLabel kLastLeaf = 41;
  constexpr int kPeriodCount = 2000;
  MapNetwork network;
  for (SwitchLabel label = 0; label <= kLastLeaf; ++label) network.AddLink(1, label);
  network.StartAllSwitches();
  network.RunPeriods(10);
  MapNetwork::Switch& hub = network.switches[1];
  hub.ports[0].sent_size = 0;
  for (int period = 0; period < kPeriodCount; ++period) {
    for (SwitchLabel label = 2; label < kLastLeaf; ++label) {
      network.SetGrade(label, 0, period % 2 == 0 ? LinkGrade::kDown : LinkGrade::kLossy);
    }
    if (period == kPeriodCount - 50) network.SetGrade(kLastLeaf, 0, LinkGrade::kDown);
    hub.map->flooder().ExpediteNearestChanges(0, [](SwitchLabel origin) {
      return origin == kLastLeaf ? std::nullopt : std::optional<size_t>(origin);
    });
    network.RunPeriods(1);
  }
  EXPECT_TRUE(std::ranges::equal(
      network.switches[0].map->flooder().GetBody(kLastLeaf, MapEntryKind::kGrades),
      hub.map->flooder().GetBody(kLastLeaf, MapEntryKind::kGrades)));
  // The map's part of the link, and the largest burst.
  EXPECT_LE(hub.ports[0].sent_size, 0.003 * MapNetwork::kPeriodSize * kPeriodCount + 4096);
}

}  // namespace
}  // namespace suvi
