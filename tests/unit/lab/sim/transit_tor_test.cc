// A ToR whose own hosts share a full link with the traffic that it forwards for other racks.
#include <gtest/gtest-spi.h>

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

// The hosts of middle start together, while a flow of left takes a quarter of middle:right.
TEST(TransitTorTest, ManyLocalHostsDoNotQueueTheirWindows) {
  constexpr HostIndex kSenderCount = 100;
  const Topology topology = BuildTestGraph(R"(
switches: [{name: left, hosts: 1}, {name: middle, hosts: 100}, {name: right, hosts: 101}]
links: ["left:middle", "middle:right"])");
  std::vector<SteadyFlow> flows = {{0, kSenderCount + 1, 0.25}};
  for (HostIndex host = 1; host <= kSenderCount; ++host) {
    flows.push_back({host, kSenderCount + 1 + host, 0.2});
  }
  SteadyFabric fabric(topology, flows);
  uint64_t max_queue_size = 0;
  for (int period = 0; period < 100; ++period) {
    fabric.RunFor(kProbePeriod);
    max_queue_size = std::max(max_queue_size, fabric.GetLink("middle:right").queue_bytes.Get());
  }
  EXPECT_GT(max_queue_size, 0);
  EXPECT_LT(max_queue_size, Rate::FromBitsPerSecond(kLinkBps).GetBytesIn(10 * kProbePeriod));
}

TEST(TransitTorTest, TransitSenderBesideManyLocalHostsGetsAnEqualShare) {
  constexpr HostIndex kSenderCount = 60;
  const Topology topology = BuildTestGraph(R"(
switches: [{name: left, hosts: 1}, {name: middle, hosts: 60}, {name: right, hosts: 61}]
links: ["left:middle", "middle:right"])");
  std::vector<SteadyFlow> flows;
  for (HostIndex host = 0; host <= kSenderCount; ++host) {
    flows.push_back({host, kSenderCount + 1 + host, host == 0 ? 0.9 : 0.1});
  }
  SteadyFabric fabric(topology, flows);
  fabric.RunFor(200ms);
  const Counter& confirmed = fabric.GetCounters("left").confirmed;
  const uint64_t old_count = confirmed.Get();
  const uint64_t equal_count = fabric.CountPackets("middle:right", 300ms) / flows.size();
  const uint64_t transit_count = confirmed.Get() - old_count;
  EXPECT_GT(transit_count, equal_count / 2);
  EXPECT_LE(transit_count, 2 * equal_count);
}

// A turn of one packet for each channel to the rack that returns would last 14 probe periods.
TEST(BacklogTest, ManyBacklogsOnOneUplinkDelayOtherRacksAtMost10Periods) {
  constexpr HostIndex kSenderCount = 120;
  const Topology topology = BuildTestGraph(R"(
switches: [{name: source, hosts: 121}, {name: live, hosts: 1}, {name: failing, hosts: 120},
           {name: hub}]
links: ["source:hub", "hub:live", "hub:failing"])");
  std::vector<SteadyFlow> flows = {{kSenderCount, kSenderCount + 1, 0.06}};
  for (HostIndex host = 0; host < kSenderCount; ++host) {
    flows.push_back({host, kSenderCount + 2 + host, 0.005});
  }
  SteadyFabric fabric(topology, flows);
  fabric.RunFor(50ms);
  fabric.Inject("pause", "failing");
  fabric.RunFor(150ms);
  fabric.Inject("resume", "failing");
  int gap_periods = 0;
  int max_gap_periods = 0;
  for (int period = 0; period < 100; ++period) {
    gap_periods = fabric.CountPackets("hub:live", kProbePeriod) == 0 ? gap_periods + 1 : 0;
    max_gap_periods = std::max(max_gap_periods, gap_periods);
  }
  EXPECT_LE(max_gap_periods, 10);
}

}  // namespace
}  // namespace suvi
