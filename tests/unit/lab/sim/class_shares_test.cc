// What each class gets of a full link.
#include "lab/sim/steady_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

// Four hosts send one class each over a link of `rate_bps`. Returns the classes' percentages.
PerClass<double> MeasureShares(double rate_bps, bool is_uplink) {
  constexpr PerClass<uint8_t> kDscpValues = {46, 34, 0, 8};
  Topology topology = BuildClos({1, 5, 1, 0, 4, Rate::FromBitsPerSecond(rate_bps)});
  ApplyTestSettings(topology, {"probe_period=10ms", "batch_interval=1ms"});
  std::vector<SteadyFlow> flows;
  for (TrafficClass index = 0; index < kTrafficClassCount; ++index) {
    const HostIndex near_host = index;
    const HostIndex far_host = 4 * (index + 1);
    flows.push_back({is_uplink ? near_host : far_host, is_uplink ? far_host : near_host,
                     rate_bps / kLinkBps, kDscpValues[index]});
  }
  SteadyFabric fabric(topology, flows);
  const LinkCounters& link = fabric.GetLink(is_uplink ? "tor-0-0:agg-0-0" : "agg-0-0:tor-0-0");
  const Duration duration = Rate::FromBitsPerSecond(rate_bps).GetTransferTime(3e6);
  PerClass<double> shares = {};
  for (const double sign : {-1, 1}) {
    fabric.RunFor(duration);
    for (TrafficClass index = 0; index < kTrafficClassCount; ++index)
      shares[index] += sign * 100 * static_cast<double>(link.classes[index].tx_bytes.Get()) / 3e6;
  }
  return shares;
}

// Probes and headers take up to a tenth of the link.
TEST(ClassSharesTest, LowClassesGetTheirMinimumSharesOfSlowLinks) {
  for (const double rate_bps : {5e6, 10e6, 20e6, 100e6}) {
    for (const bool is_uplink : {true, false}) {
      const PerClass<double> shares = MeasureShares(rate_bps, is_uplink);
      for (TrafficClass index = kTrainingClass; index < kTrafficClassCount; ++index) {
        EXPECT_GT(shares[index], 0.9 * kDefaultMinimumShares[index])
            << kTrafficClassNames[index] << " at " << rate_bps << (is_uplink ? " up" : " down");
      }
    }
  }
}

}  // namespace
}  // namespace suvi
