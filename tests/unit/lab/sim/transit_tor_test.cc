// A ToR whose own hosts share a full link with the traffic that it forwards for other racks.
#include "lab/sim/steady_fabric.h"

namespace suvi {
namespace {

constexpr HostIndex kTransitHostCount = 4;

// The four hosts of left and extra fill middle:right, and the first `sender_count` hosts of middle
// each offer `load`. Returns the fraction of that link's packets that come from middle.
double MeasureOwnFraction(HostIndex sender_count, double load, const std::string& setting) {
  std::vector<SteadyFlow> flows;
  for (HostIndex host = 0; host < kTransitHostCount + sender_count; ++host) {
    flows.push_back({host, 12 + host, host < kTransitHostCount ? 0.9 : load});
  }
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: left, hosts: 2}, {name: extra, hosts: 2}, {name: middle, hosts: 8},
           {name: right, hosts: 12}]
links: ["left:middle", "extra:middle", "middle:right"])",
                                     {setting}),
                      flows);
  fabric.RunFor(200ms);
  const Counter& confirmed = fabric.GetCounters("middle").confirmed;
  const uint64_t old_count = confirmed.Get();
  const uint64_t total_count = fabric.CountPackets("middle:right", 500ms);
  return static_cast<double>(confirmed.Get() - old_count) / static_cast<double>(total_count);
}

TEST(TransitTorTest, LightFlowOfItsOwnHostKeepsItsRate) {
  for (const char* setting :
       {"congestion_control=delay", "congestion_control=dctcp", "transit_buffer=8"}) {
    EXPECT_NEAR(MeasureOwnFraction(1, 0.02, setting), 0.02, 0.004) << setting;
  }
}

TEST(TransitTorTest, EachSendingHostGetsAnEqualShare) {
  for (const HostIndex sender_count : {1, 4, 8}) {
    const double fair_fraction = 1.0 * sender_count / (sender_count + kTransitHostCount);
    EXPECT_NEAR(MeasureOwnFraction(sender_count, 0.9, "congestion_control=delay"), fair_fraction,
                0.05)
        << sender_count;
  }
}

}  // namespace
}  // namespace suvi
