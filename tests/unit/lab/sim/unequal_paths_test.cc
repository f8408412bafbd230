// The balance promise on paths that differ in delay, loss or rate, and on detours.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "lab/check/verdict_matchers.h"
#include "lab/sim/steady_fabric.h"
#include "management/topology/clos.h"

namespace suvi {
namespace {

// Each of `links` is the busiest one of a path. This judges the mean of three windows.
testing::AssertionResult IsBalanced(SteadyFabric& fabric, const std::vector<std::string>& links) {
  fabric.RunFor(100 * kProbePeriod);
  const std::vector<double> loads = fabric.MeasureLoads(links, 300 * kProbePeriod);
  if (std::ranges::max(loads) <= 0.9 || std::ranges::min(loads) >= 0.5) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << "unbalanced loads " << testing::PrintToString(loads);
}

uint64_t CountBalanceViolations(TestFabric& fabric, const FlowTable& flows,
                                std::string_view fault_rows) {
  const Verdict verdict = fabric.Simulate(flows, fault_rows).run.verdicts[Promise::kBalance];
  return verdict.violations.count;
}

TEST(UnequalPathsTest, SlowHopsAreBalancedAmongThemselves) {
  for (const double load : {0.5, 0.55, 0.6, 0.65}) {
    SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 2}, {name: b, hosts: 3}, {name: c, hosts: 1}, {name: m0}, {name: m1},
           {name: m2}]
links: ["a:m0", {link: "a:m1", delay: 800us}, {link: "a:m2", delay: 800us}, "m0:b", "m1:b", "m2:b",
        "c:m1"])"),
                        {{0, 2, load}, {1, 3, load}, {5, 4, 0.75}});
    EXPECT_TRUE(IsBalanced(fabric, {"m0:b", "m1:b", "m2:b"})) << load;
  }
}

// The first backlog moves all of a's traffic to the slow hop, from where it must return gradually.
TEST(UnequalPathsTest, FastHopWithOtherTrafficIsNotFilledAgain) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 2}, {name: c, hosts: 1}, {name: m}]
links: ["a:c", {link: "c:b", delay: 200us}, {link: "a:m", delay: 500us}, "m:b"])"),
                      {{0, 1, 0.59}, {3, 2, 0.68}});
  fabric.RunFor(150 * kProbePeriod);
  for (int window = 0; window < 20; ++window) {
    const std::vector<double> loads = fabric.MeasureLoads({"c:b", "m:b"}, 50 * kProbePeriod);
    EXPECT_TRUE(loads[0] <= 0.9 || loads[1] >= 0.5) << window << testing::PrintToString(loads);
  }
}

// The slow hop m has a fast hop into the same full link, and an idle slow one.
TEST(UnequalPathsTest, IdlePathBehindTwoSlowHopsIsUsed) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 2}, {name: c, hosts: 1}, {name: d}, {name: m},
           {name: n}]
links: ["a:d", "d:c", "c:b", {link: "a:m", delay: 900us}, "m:c", {link: "m:n", delay: 900us},
        "n:b"])"),
                      {{0, 1, 0.25}, {3, 2, 0.64}});
  // Meanwhile m gets no traffic, and gives its slow hop the full weight.
  fabric.Inject("cut", "a:m");
  fabric.RunFor(200 * kProbePeriod);
  fabric.Inject("heal", "a:m");
  EXPECT_TRUE(IsBalanced(fabric, {"c:b", "n:b"}));
}

TEST(UnequalPathsTest, LinkWithALongDelayRelievesItsFullDetour) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c}]
links: ["a:b", "a:c", "c:b"])"),
                      {{0, 1, 0.9}});
  fabric.Inject("set-delay", "a:b", "3ms");
  EXPECT_TRUE(IsBalanced(fabric, {"a:c", "a:b"}));
}

TEST(UnequalPathsTest, SlowHopSoonRelievesAFastHopThatOtherTrafficFills) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 2}, {name: c, hosts: 1}, {name: m}]
links: ["a:c", "c:b", {link: "a:m", delay: 900us}, "m:b"])"),
                      {{0, 1, 0.52}, {3, 2, 0.9}});
  fabric.RunFor(30 * kProbePeriod);
  // Most of the flow has moved by the end of the 50 periods that the balance promise allows.
  EXPECT_GT(fabric.MeasureLoads({"m:b"}, 20 * kProbePeriod)[0], 0.75 * 0.52);
}

// The fast hop m1 is full of other traffic, which is no reason to fill the slow hop m2 beside m0.
TEST(UnequalPathsTest, SlowHopIsNotFilledWhileAFastHopHasRoom) {
  for (const double load : {0.45, 0.55, 0.65}) {
    SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 3}, {name: c, hosts: 1}, {name: d, hosts: 1},
           {name: m0}, {name: m1}, {name: m2}]
links: ["a:m0", "a:m1", {link: "a:m2", delay: 800us}, "m0:b", "m1:b", "m2:b", "c:m1", "d:m2"])"),
                        {{0, 1, load}, {4, 2, 0.95}, {5, 3, 0.7}});
    // Meanwhile a needs its slow hop.
    fabric.Inject("cut", "a:m0");
    fabric.RunFor(100 * kProbePeriod);
    fabric.Inject("heal", "a:m0");
    EXPECT_TRUE(IsBalanced(fabric, {"m0:b", "m2:b"})) << load;
  }
}

TEST(UnequalPathsTest, SlowHopRelievesADegradedFastHop) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 2}, {name: b, hosts: 2}, {name: m0}, {name: m1}]
links: ["a:m0", {link: "a:m1", delay: 800us}, "m0:b", "m1:b"])"),
                      {{0, 2, 0.58}, {1, 3, 0.58}});
  fabric.Inject("set-loss", "a:m0", "5%");
  fabric.RunFor(100 * kProbePeriod);
  EXPECT_TRUE(IsBalanced(fabric, {"a:m0", "a:m1"}));
}

// Rack c keeps m0:b full, and the path by m1 loses a tenth of a's packets at either link.
TEST(UnequalPathsTest, LightLossyPathIsLeftForAFullOneOnlyWhenItFails) {
  for (const char* lossy_link : {"a:m1", "m1:b"}) {
    SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 3}, {name: c, hosts: 2}, {name: m0}, {name: m1}]
links: ["a:m0", "a:m1", "m0:b", "m1:b", {link: "c:m0", rate: 200Mbit}])"),
                        {{0, 1, 0.25}, {4, 2, 0.6}, {5, 3, 0.6}});
    fabric.Inject("set-loss", lossy_link, "10%");
    fabric.RunFor(200 * kProbePeriod);
    EXPECT_EQ(fabric.CountPackets("a:m0", 300 * kProbePeriod), 0) << lossy_link;
    fabric.Inject("cut", lossy_link);
    fabric.RunFor(10 * kProbePeriod);
    EXPECT_EQ(fabric.CountPackets("a:m1", 100 * kProbePeriod), 0) << lossy_link;
  }
}

TEST(UnequalPathsTest, DetoursAreBalancedBeyondTheirFirstHop) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 2}, {name: c, hosts: 1}, {name: d}, {name: m}]
links: ["a:b", "a:m", "m:c", "m:d", "c:b", "d:b"])"),
                      {{0, 1, 0.4}, {3, 2, 0.75}});
  fabric.Inject("cut", "a:b");
  EXPECT_TRUE(IsBalanced(fabric, {"c:b", "d:b"}));
}

// Both c and d have m as a shortest hop to b, and must still tell it their loads.
TEST(UnequalPathsTest, DetoursThroughOtherRacksAreBalanced) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c, hosts: 1}, {name: e, hosts: 1},
           {name: d}, {name: m}, {name: n}]
links: ["a:m", "m:b", "m:c", "m:d", "c:n", "d:n", "n:b", "n:e"])"),
                      {{0, 1, 0.4}, {2, 3, 0.75}});
  fabric.Inject("cut", "m:b");
  EXPECT_TRUE(IsBalanced(fabric, {"c:n", "d:n"}));
}

TEST(UnequalPathsTest, DegradedLinkCarriesWhatItsDetourCannot) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c}]
links: ["a:b", {link: "a:c", rate: 10Mbit}, {link: "c:b", rate: 10Mbit}])"),
                      {{0, 1, 0.5}});
  const uint64_t offered_count = fabric.CountPackets("a:b", 300ms);
  fabric.Inject("set-loss", "a:b", "10%");
  fabric.RunFor(200ms);
  const Counter& delivered = fabric.GetCounters("b").delivered;
  const uint64_t old_count = delivered.Get();
  fabric.RunFor(300ms);
  EXPECT_GT(delivered.Get() - old_count, offered_count * 3 / 4);
}

// Degrades a:b, and returns the fraction of its rate that a flow on the detour's last link keeps.
double MeasureUnaffectedFlowFraction(std::string_view delay, std::string_view loss) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 2}, {name: c, hosts: 1}]
links: ["a:b", "a:c", "c:b"])"),
                      {{0, 1, 0.7}, {3, 2, 0.75}});
  const uint64_t offered_count = fabric.CountPackets("c:b", 300ms);
  fabric.Inject("set-delay", "a:b", delay);
  fabric.Inject("set-loss", "a:b", loss);
  fabric.RunFor(200ms);
  const Counter& confirmed = fabric.GetCounters("c").confirmed;
  const uint64_t old_count = confirmed.Get();
  fabric.RunFor(300ms);
  return static_cast<double>(confirmed.Get() - old_count) / static_cast<double>(offered_count);
}

TEST(UnequalPathsTest, DetourAroundALinkWithLossDoesNotDisplaceAnotherFlow) {
  EXPECT_GT(MeasureUnaffectedFlowFraction("100us", "5%"), 0.9);
  EXPECT_GT(MeasureUnaffectedFlowFraction("800us", "5%"), 0.9);
}

TEST(UnequalPathsTest, DetourAroundALinkWithALongDelayDoesNotDisplaceAnotherFlow) {
  EXPECT_GT(MeasureUnaffectedFlowFraction("5ms", "0%"), 0.9);
}

TEST(UnequalPathsTest, LightTrafficLeavesADegradedLinkForASlowerDetour) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c}]
links: ["a:b", "a:c", "c:b"])"),
                      {{0, 1, 0.2}});
  fabric.Inject("set-rate", "a:c", "40Mbit");
  fabric.Inject("set-loss", "a:b", "15%");
  fabric.RunFor(300ms);
  const uint64_t direct_count = fabric.CountPackets("a:b", 300ms);
  EXPECT_GT(fabric.CountPackets("a:c", 300ms), direct_count);
}

// So few datagrams cannot tell this loss from 25%, at which a link must stay in use.
TEST(KnownIssueTest, LinkThatLosesOverAQuarterIsLeftWithinFiveHundredDatagrams) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c}, {name: d}]
links: ["a:b", "a:c", "c:d", "d:b"])"),
                      {{0, 1, 0.1}});
  fabric.Inject("set-loss", "a:b", "27%");
  const uint64_t lossy_packet_count = fabric.CountPackets("a:b", 2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(lossy_packet_count, 500), "lossy_packet_count");
}

// A standing queue on the other hop must not bring the traffic back before the next pause.
TEST(UnequalPathsTest, SwitchThatIsMostlyPausedGetsNoShareBesideAFullOne) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 2}, {name: b, hosts: 2}, {name: m0}, {name: m1}]
links: ["a:m0", "a:m1", "m0:b", "m1:b"])"),
                      {{0, 2, 0.5}, {1, 3, 0.5}});
  fabric.RunFor(50 * kProbePeriod);
  uint64_t packet_count = 0;
  for (int cycle = 0; cycle < 14; ++cycle) {
    if (cycle == 4) packet_count = 0;
    fabric.Inject("pause", "m1");
    packet_count += fabric.CountPackets("a:m1", 24 * kProbePeriod);
    fabric.Inject("resume", "m1");
    packet_count += fabric.CountPackets("a:m1", 6 * kProbePeriod);
  }
  // Half of the traffic during the ten returns would be 255 packets.
  EXPECT_LE(packet_count, 20);
}

TEST(UnequalPathsTest, AcknowledgmentsDoNotFillASlowUplink) {
  std::vector<SteadyFlow> flows;
  for (HostIndex host = 0; host < 16; ++host) flows.push_back({host, 16 + host, 0.035});
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 16}, {name: b, hosts: 16}, {name: m0}, {name: m1}]
links: ["a:m0", "a:m1", "m0:b", "m1:b"])",
                                     {"probe_period=5ms", "batch_interval=500us"}),
                      flows);
  fabric.Inject("set-rate", "b:m0", "300kbit");
  fabric.RunFor(1s);
  const double utilization = fabric.MeasureLoads({"b:m0"}, 1s)[0] * kLinkBps / 300e3;
  EXPECT_LT(utilization, 0.9);
}

TEST(UndrainTest, UndrainedSwitchGetsNoMoreThanItsShare) {
  Topology topology = BuildClos({.pods = 1,
                                 .tors_per_pod = 10,
                                 .aggs_per_pod = 8,
                                 .spines_per_plane = 0,
                                 .hosts_per_rack = 8,
                                 .link_rate = Rate::FromBitsPerSecond(2e6)});
  ApplyTestSettings(topology, {"probe_period=30ms", "batch_interval=3ms"});
  std::vector<SteadyFlow> flows;
  std::vector<std::string> uplinks;
  for (HostIndex host = 0; host < 80; ++host) {
    flows.push_back({host, (host + 8 * (1 + host % 8)) % 80, 0.014});
    uplinks.push_back(fmt::format("tor-0-{}:agg-0-{}", host % 10, host / 10));
  }
  SteadyFabric fabric(topology, flows);
  Drain& drain = fabric.GetSwitch("agg-0-0").shared_state().is_drained();
  drain.Set(true);
  fabric.RunFor(2500ms);
  drain.Set(false);
  double peak_share = 0;
  for (int window = 0; window < 8; ++window) {
    const std::vector<double> loads = fabric.MeasureLoads(uplinks, 5 * fabric.probe_period());
    peak_share = std::max(peak_share, std::reduce(loads.begin(), loads.begin() + 10) /
                                          std::reduce(loads.begin(), loads.end()));
  }
  EXPECT_LT(peak_share, 1.2 / 8);
}

// Racks a and b have one path each, and fill both links to d. The backlog of a ends first, so its
// link averages under 50% in a window in which c has used the other one.
TEST(KnownIssueTest, BalanceHoldsInTheWindowInWhichABacklogEnds) {
  const Topology topology = BuildTestGraph(R"(
switches: [{name: a, hosts: 2}, {name: b, hosts: 2}, {name: c, hosts: 1}, {name: d, hosts: 5},
           {name: m0}, {name: m1}]
links: ["a:m0", "b:m1", "c:m0", "c:m1", "m0:d", "m1:d"])");
  uint64_t violation_count = 0;
  for (const Duration duration : {200ms, 215ms, 230ms}) {
    FlowTable flows;
    for (HostIndex host = 0; host < 4; ++host) {
      flows.AddFlow(MakeFlow(host, 5 + host, 0.9 * kLinkBps, host < 2 ? duration : 320ms));
    }
    flows.AddFlow(MakeFlow(4, 9, 0.05 * kLinkBps, 600ms));
    TestFabric fabric(topology);
    violation_count += CountBalanceViolations(fabric, flows, "");
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation_count, 0), "violation_count");
}

// About four seeds in ten fail, and the first such seed ends the search.
TEST(KnownIssueTest, BalanceHoldsAmongDelaySpikesThatCauseAProbeFallback) {
  Topology topology = BuildTestClos({"batch_interval=500us", "max_probe_period=24ms"});
  PlaceOnMachines(topology, 8);
  FlowTable flows;
  for (HostIndex host = 0; host < 12; ++host) {
    flows.AddFlow(MakeFlow(host, (host + 4) % 12, 0.6 * kLinkBps, 1s));
  }
  uint64_t violation_count = 0;
  for (uint64_t seed = 1; seed <= 30 && violation_count == 0; ++seed) {
    TestFabric fabric(topology, {}, seed);
    fabric.model().underlay_delay = kHeavyTailedDelays;
    violation_count += CountBalanceViolations(fabric, flows, "");
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(violation_count, 0), "violation_count");
}

}  // namespace
}  // namespace suvi
