#include <gtest/gtest-spi.h>

#include "lab/sim/test_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

// 80 flows offer 140% of one uplink's rate to a rack, whose other uplink gets `fault_row`.
Duration MeasureLongestDeliveryGap(std::string_view fault_row, uint64_t seed = 1) {
  Topology topology = BuildClos({2, 3, 2, 1, 4, Rate::FromBitsPerSecond(kLinkBps)});
  ApplyTestSettings(topology, {});
  TestFabric fabric(topology, {}, seed);
  FlowTable flows;
  for (HostIndex source = 4; source < 24; ++source) {
    for (HostIndex destination = 0; destination < 4; ++destination) {
      flows.AddFlow(MakeFlow(source, destination, 1.4 * kLinkBps / 80, 600ms,
                             (4 * source + destination) * 97us));
    }
  }
  const SimulationResult result = fabric.Simulate(flows, fault_row);
  EXPECT_TRUE(IsLossless(result));
  return result.records.GetLongestDeliveryGap();
}

TEST(KnownIssueTest, VerySlowUplinkBesideAFullOneStallsFlowsNoLongerThanACut) {
  const Duration cut_gap = MeasureLongestDeliveryGap("0.1,cut,tor-0-0:agg-0-0,");
  // A quarter of the seeds show no stall.
  Duration slow_gap{};
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    slow_gap =
        std::max(slow_gap, MeasureLongestDeliveryGap("0.1,set-rate,tor-0-0:agg-0-0,600kbit", seed));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(ToSeconds(slow_gap), ToSeconds(cut_gap + 10 * kProbePeriod)),
                          "slow_gap");
}

}  // namespace
}  // namespace suvi
