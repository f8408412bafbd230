// Cases in which traffic can still take a failed hop after the 10 probe periods of `failover`.
#include <gtest/gtest-spi.h>

#include "core/routing/route_table.h"
#include "core/switch/switch_core.h"
#include "lab/sim/steady_fabric.h"

namespace suvi {
namespace {

// Cuts `cut_link`, and returns the data packets that `abandoned_link` carries after the deadline.
uint64_t CountLatePackets(SteadyFabric& fabric, std::string_view cut_link,
                          std::string_view abandoned_link) {
  fabric.Inject("cut", cut_link);
  fabric.RunFor(10 * kProbePeriod);
  return fabric.CountPackets(abandoned_link, 100 * kProbePeriod);
}

// None of these flows from tor-0-0 fills its window while it gets no acknowledgment.
std::vector<SteadyFlow> MakeSparseFlows() {
  std::vector<SteadyFlow> flows;
  for (HostIndex host = 2; host < 12; ++host) flows.push_back({0, host, 0.0005 * host});
  return flows;
}

void InjectDelaySpike(SteadyFabric& fabric, std::string_view link) {
  for (const char* delay : {"2ms", "100us"}) {
    fabric.Inject("set-delay", link, delay);
    fabric.RunFor(8 * kProbePeriod);
  }
}

TEST(KnownIssueTest, FailoverIsTimelyAfterTheProbePeriodFallsBack) {
  Topology topology = BuildTestClos({"max_probe_period=20ms"});
  PlaceOnMachines(topology, 8);
  SteadyFabric fabric(topology, {{0, 4, 0.3}});
  fabric.model().underlay_delay = {{6ms, 7ms, 8ms}, {6ms, 7ms, 8ms}};
  fabric.RunFor(1s);
  const uint64_t late_count = CountLatePackets(fabric, "tor-0-0:agg-0-0", "tor-0-0:agg-0-0");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_count, 0), "late_count");
}

TEST(KnownIssueTest, FailoverIsTimelyOnLinksWithADelayOfNinePeriods) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: m0}, {name: m1}]
links: [{link: "a:m0", delay: 9ms}, {link: "a:m1", delay: 9ms}, "m0:b", "m1:b"])"),
                      {{0, 1, 0.5}});
  fabric.RunFor(500ms);
  const uint64_t late_count = CountLatePackets(fabric, "m0:b", "a:m0");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_count, 0), "late_count");
}

// Cuts m0:b. After `lead_time`, the only other path gets `delay` on its last link. Returns the data
// packets that a sends to m0 after the deadline.
uint64_t CountLatePacketsBesideSlowPath(std::string_view delay, Duration lead_time) {
  std::vector<SteadyFlow> flows;
  for (HostIndex host = 1; host <= 10; ++host) flows.push_back({0, host, 0.03 + 0.0005 * host});
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 10}, {name: m0}, {name: m1}]
links: ["a:m0", "a:m1", "m0:b", "m1:b"])"),
                      flows);
  fabric.RunFor(100ms);
  fabric.Inject("cut", "m0:b");
  fabric.RunFor(lead_time);
  fabric.Inject("set-delay", "m1:b", delay);
  fabric.RunFor(10 * kProbePeriod - lead_time);
  return fabric.CountPackets("a:m0", 100 * kProbePeriod);
}

TEST(LateFailoverTest, FailoverIsTimelyAsTheOnlyOtherRoundTripRisesTo8Periods) {
  for (const Duration lead_time : {0us, 500us, 1000us, 1500us}) {
    EXPECT_EQ(CountLatePacketsBesideSlowPath("4ms", lead_time), 0);
  }
}

TEST(LateFailoverTest, FailoverIsTimelyAsTheOnlyOtherRoundTripRisesToAlmost10Periods) {
  for (const char* delay : {"4500us", "4700us", "4900us"}) {
    for (Duration lead_time{}; lead_time <= 3 * kProbePeriod; lead_time += kProbePeriod / 4) {
      EXPECT_EQ(CountLatePacketsBesideSlowPath(delay, lead_time), 0)
          << delay << " after " << ToSeconds(lead_time) << " s";
    }
  }
}

// The slow links' probe budgets carry as few floods as those of a large fabric.
TEST(LateFailoverTest, FailedDetourIsLeftInTimeAfterADelaySpike) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c}, {name: d}, {name: x}, {name: y},
           {name: z}]
links: ["a:b", "a:c", "c:d", "d:b", "a:x", "x:y", "y:z", "z:b"])"),
                      {{0, 1, 0.5}});
  fabric.Inject("cut", "a:b");
  fabric.RunFor(50ms);
  InjectDelaySpike(fabric, "d:b");
  for (const char* link : {"a:b", "c:d"}) fabric.Inject("set-rate", link, "5Mbit");
  const uint64_t late_count = CountLatePackets(fabric, "d:b", "c:d");
  EXPECT_EQ(late_count, 0);
}

// Neither cut alone can make a dead end of d, and each is judged by a map that lacks the other.
TEST(LateFailoverTest, DetourIsLeftInTimeAfterTwoOutagesAmongDelaySpikes) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: d}, {name: x}, {name: y}, {name: p},
           {name: q}, {name: r}]
links: ["a:b", "a:d", "a:x", "a:y", "d:p", "d:q", "x:p", "x:q", "x:r", "y:p", "y:q", "y:r", "p:b",
        "q:b", "r:b"])"),
                      std::vector<SteadyFlow>(16, {0, 1, 0.05}));
  fabric.Inject("cut", "a:b");
  fabric.RunFor(50ms);
  for (const char* link : {"d:p", "d:q"}) InjectDelaySpike(fabric, link);
  for (const char* link : {"d:p", "d:q"}) fabric.Inject("set-rate", link, "5Mbit");
  fabric.Inject("cut", "d:p");
  const uint64_t late_count = CountLatePackets(fabric, "d:q", "a:d");
  EXPECT_EQ(late_count, 0);
}

// The switches d0, d1, ... have links to a, to each other, and one each to p0, p1, ... Cuts those
// last links together among delay spikes, and returns the data packets from a to d0 after the
// deadline.
uint64_t CountLatePacketsAfterOutagesAmongSpikes(int outage_count) {
  std::string switches =
      "{name: a, hosts: 1}, {name: b, hosts: 1}, {name: x}, {name: y}, {name: r}";
  std::string links = R"("a:b", "a:x", "a:y", "x:r", "y:r", "r:b")";
  std::vector<std::string> exits;
  for (int index = 0; index < outage_count; ++index) {
    switches += fmt::format(", {{name: d{0}}}, {{name: p{0}}}", index);
    links += fmt::format(R"(, "a:d{0}", "d{0}:p{0}", "x:p{0}", "y:p{0}", "p{0}:b")", index);
    for (int other = 0; other < index; ++other)
      links += fmt::format(R"(, "d{}:d{}")", other, index);
    exits.push_back(fmt::format("d{0}:p{0}", index));
  }
  SteadyFabric fabric(BuildTestGraph(fmt::format("switches: [{}]\nlinks: [{}]", switches, links)),
                      std::vector<SteadyFlow>(16, {0, 1, 0.05}));
  fabric.Inject("cut", "a:b");
  fabric.RunFor(50ms);
  for (const char* delay : {"2ms", "100us"}) {
    for (const std::string& link : exits) fabric.Inject("set-delay", link, delay);
    fabric.RunFor(8 * kProbePeriod);
  }
  for (const std::string& link : exits) fabric.Inject("set-rate", link, "5Mbit");
  for (const std::string& link : std::span(exits).subspan(1)) fabric.Inject("cut", link);
  return CountLatePackets(fabric, exits[0], "a:d0");
}

TEST(LateFailoverTest, DetourIsLeftInTimeAfterOutagesAtTwoSwitchesAmongDelaySpikes) {
  EXPECT_EQ(CountLatePacketsAfterOutagesAmongSpikes(2), 0);
}

TEST(LateFailoverTest, DetourIsLeftInTimeAfterThreeOutagesAmongDelaySpikes) {
  EXPECT_EQ(CountLatePacketsAfterOutagesAmongSpikes(3), 0);
}

// Starts the detours from a to b, cuts three links of d, and runs until the deadline.
void CutThreeLinksAmongDelaySpikes(SteadyFabric& fabric) {
  fabric.Inject("cut", "a:b");
  fabric.RunFor(50ms);
  for (const char* delay : {"2ms", "100us"}) {
    for (const char* link : {"d:b", "d:x", "d:y"}) fabric.Inject("set-delay", link, delay);
    fabric.RunFor(8 * kProbePeriod);
  }
  for (const char* link : {"d:b", "d:x", "d:y"}) fabric.Inject("set-rate", link, "5Mbit");
  for (const char* link : {"d:b", "d:x", "d:y"}) fabric.Inject("cut", link);
  fabric.RunFor(10 * kProbePeriod);
}

// The source route has no planned switch left at d.
TEST(LateFailoverTest, DetourIsLeftInTimeAfterThreeOutagesAtItsLastSwitchAmongDelaySpikes) {
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: d}, {name: x}, {name: y}, {name: z}]
links: ["a:b", "a:d", "a:z", "d:b", "d:x", "d:y", "x:b", "y:b", "z:b", "x:z", "y:z",
        "x:y", "a:x", "a:y"])"),
                      std::vector<SteadyFlow>(16, {0, 1, 0.05}));
  CutThreeLinksAmongDelaySpikes(fabric);
  const PortSet hops = fabric.GetSwitch("a").core().routes().GetForwardingHops(1);
  EXPECT_FALSE(hops.contains(/*port=*/1));
}

// The detours have three links, and only a packet that arrives at d shows that one ends there.
uint64_t CountLatePacketsOnLongerDetour(const std::string& policy, HostIndex flow_count) {
  std::vector<SteadyFlow> flows;
  for (HostIndex index = 0; index < flow_count; ++index)
    flows.push_back({0, 1 + index % 8, 0.008 + 0.0001 * index});
  SteadyFabric fabric(BuildTestGraph(R"(
switches: [{name: a, hosts: 1}, {name: b, hosts: 8}, {name: c}, {name: d}, {name: v}, {name: w},
           {name: x}, {name: y}, {name: z}]
links: ["a:b", "a:c", "c:d", "a:w", "w:z", "d:b", "d:x", "d:y", "x:b", "y:b", "z:b", "x:z", "y:z",
        "x:y", "w:x", "w:y", "a:v", "v:x", "v:z", "c:v", "c:w"])",
                                     {"policy=" + policy}),
                      flows);
  CutThreeLinksAmongDelaySpikes(fabric);
  return fabric.CountPackets("a:c", 100 * kProbePeriod);
}

// The hashes keep packets arriving at d.
TEST(LateFailoverTest, LongerDetourIsLeftInTimeAfterThreeOutagesAtItsLastSwitchAmongDelaySpikes) {
  EXPECT_EQ(CountLatePacketsOnLongerDetour("ecmp", 64), 0);
}

TEST(KnownIssueTest, LongerDetourIsLeftInTimeWithoutAPacketAtItsDeadEnd) {
  uint64_t late_count = 0;
  for (HostIndex flow_count = 4; flow_count <= 64; flow_count += 4)
    late_count += CountLatePacketsOnLongerDetour("suvi", flow_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_count, 0), "late_count");
}

struct MapLagOptions {
  // Further switches on both detours, after c and x.
  int added_hop_count = 0;
  // The other neighbor of the switches that report the stalls.
  std::string_view reporters_neighbor = "b";
  // From the start of the last stall to the cut.
  int lead_periods = 10;
};

// Cuts the detour a-c-d-b after stalls of a switch whose neighbors flood more changes than the slow
// links of a may carry. The other detour, through x, has `other_links` beyond y. Returns the data
// packets that a sends to c after the deadline.
uint64_t CountLatePacketsWhileMapLags(std::string_view other_links,
                                      const MapLagOptions& options = {}) {
  std::string switches = R"({name: a, hosts: 1}, {name: b, hosts: 1}, {name: c}, {name: d},
                            {name: x}, {name: y}, {name: z}, {name: hub})";
  std::string links = fmt::format(R"("a:b", "a:c", "d:b", "a:x", {})", other_links);
  for (const auto& [first, last] : {std::pair("c", "d"), std::pair("x", "y")}) {
    std::string previous = first;
    for (int index = 0; index < options.added_hop_count; ++index) {
      const std::string name = fmt::format("{}{}", first, index);
      switches += fmt::format(", {{name: {}}}", name);
      links += fmt::format(R"(, "{}:{}")", std::exchange(previous, name), name);
    }
    links += fmt::format(R"(, "{}:{}")", previous, last);
  }
  for (int index = 0; index < 32; ++index) {
    switches += fmt::format(", {{name: m{}}}", index);
    links += fmt::format(R"(, "{1}:m{0}", "m{0}:hub")", index, options.reporters_neighbor);
  }
  SteadyFabric fabric(BuildTestGraph(fmt::format("switches: [{}]\nlinks: [{}]", switches, links)),
                      std::vector<SteadyFlow>(8, {0, 1, 0.008}));
  fabric.Inject("cut", "a:b");
  for (const char* link : {"a:c", "a:x"}) fabric.Inject("set-rate", link, "10Mbit");
  for (int round = 0; round < 10; ++round) {
    for (const char* action : {"pause", "resume"}) {
      fabric.Inject(action, "hub");
      fabric.RunFor(45 * kProbePeriod);
    }
  }
  fabric.Inject("pause", "hub");
  fabric.RunFor(options.lead_periods * kProbePeriod);
  return CountLatePackets(fabric, "d:b", "a:c");
}

TEST(LateFailoverTest, OnlyShortestDetourIsLeftInTimeWhileTheMapLags) {
  EXPECT_EQ(CountLatePacketsWhileMapLags(R"("y:z", "z:b")"), 0);
}

// The answers that arrive by the other detour keep the source sending.
TEST(LateFailoverTest, OneOfTwoDetoursIsLeftInTimeWhileTheMapLags) {
  EXPECT_EQ(CountLatePacketsWhileMapLags(R"("y:z", "y:b")"), 0);
}

TEST(LateFailoverTest, LongDetourIsLeftInTimeWhileTheMapLags) {
  EXPECT_EQ(CountLatePacketsWhileMapLags(R"("y:z", "y:b")", {.added_hop_count = 6}), 0);
}

TEST(LateFailoverTest, DetourIsLeftInTimeBehindOlderChangesOfNearerSwitches) {
  const MapLagOptions options{.added_hop_count = 2, .reporters_neighbor = "c"};
  EXPECT_EQ(CountLatePacketsWhileMapLags(R"("y:z", "y:b")", options), 0);
}

// The reporters raise their grades 20 periods into the stall, just as d reports the cut.
TEST(LateFailoverTest, DetourIsLeftInTimeAmongSimultaneousChangesOfNearerSwitches) {
  const MapLagOptions options{.added_hop_count = 2, .reporters_neighbor = "c", .lead_periods = 15};
  EXPECT_EQ(CountLatePacketsWhileMapLags(R"("y:z", "y:b")", options), 0);
}

TEST(LateFailoverTest, ShortCutAfterADelaySpikeRevivesNoFailedPath) {
  int revival_count = 0;
  for (int period_count = 16; period_count < 24; ++period_count) {
    SteadyFabric fabric(BuildTestClos(), {{0, 2, 0.01}});
    fabric.Inject("set-rate", "agg-0-0:tor-0-0", "5Mbit");
    fabric.RunFor(50ms);
    InjectDelaySpike(fabric, "agg-0-0:tor-0-0");
    for (const char* neighbor : {"tor-0-0", "tor-0-1", "spine-0-0", "spine-0-1"}) {
      fabric.Inject("cut", fmt::format("agg-0-0:{}", neighbor));
    }
    fabric.RunFor(period_count * kProbePeriod);
    fabric.Inject("heal", "agg-0-0:tor-0-0");
    const RouteTable& routes = fabric.GetSwitch("tor-0-0").core().routes();
    if (fabric.WaitUntil(
            [&] { return (routes.proven_ports() & routes.GetRoute(1).live_hops).contains(0); },
            20ms))
      ++revival_count;
  }
  EXPECT_EQ(revival_count, 0);
}

// In about one seed of ten, the lossy link is silent for longer than the cut one.
TEST(LateFailoverTest, CutLinkStaysUnusedBesideALinkThatHasJustBecomeVeryLossy) {
  uint64_t late_count = 0;
  for (uint64_t seed = 1; seed <= 200 && late_count == 0; ++seed) {
    SteadyFabric fabric(BuildTestClos(), MakeSparseFlows(), seed);
    fabric.Inject("set-loss", "tor-0-0:agg-0-1", "95%");
    fabric.RunFor(100ms);
    late_count += CountLatePackets(fabric, "tor-0-0:agg-0-0", "tor-0-0:agg-0-0");
  }
  EXPECT_EQ(late_count, 0);
}

TEST(LateFailoverTest, CutLinkStaysUnusedBesideAStarvedSwitch) {
  uint64_t late_count = 0;
  for (Duration cut_time = 100ms; cut_time < 300ms && late_count == 0; cut_time += 5ms) {
    SteadyFabric fabric(BuildTestClos(), MakeSparseFlows());
    fabric.SetSlow("[as]*", 100ms);
    fabric.RunFor(cut_time);
    late_count += CountLatePackets(fabric, "tor-0-0:agg-0-0", "tor-0-0:agg-0-0");
  }
  EXPECT_EQ(late_count, 0);
}

// Cuts the link between two racks, whose other path has `hop_count` links, and returns the packets
// that are confirmed afterward. A chord keeps the topology within its limit, and is cut too.
uint64_t CountPacketsOverLongPath(size_t hop_count) {
  std::string switches = "{name: a, hosts: 1}, {name: b, hosts: 1}, {name: m1}";
  std::string links = fmt::format(R"("a:b", "a:m1", "a:m12", "m{}:b")", hop_count - 1);
  for (size_t index = 2; index < hop_count; ++index) {
    switches += fmt::format(", {{name: m{}}}", index);
    links += fmt::format(R"(, "m{}:m{}")", index - 1, index);
  }
  SteadyFabric fabric(BuildTestGraph(fmt::format("switches: [{}]\nlinks: [{}]", switches, links)),
                      {{0, 1, 0.1}});
  for (const char* link : {"a:m12", "a:b"}) fabric.Inject("cut", link);
  fabric.RunFor(50ms);
  const Counter& confirmed = fabric.GetCounters("a").confirmed;
  const uint64_t old_count = confirmed.Get();
  fabric.RunFor(150ms);
  return confirmed.Get() - old_count;
}

TEST(LateFailoverTest, OnlyPathOfSixteenHopsIsUsed) { EXPECT_GT(CountPacketsOverLongPath(16), 0); }

TEST(LateFailoverTest, OnlyPathOfThirtyOneHopsIsUsed) {
  EXPECT_GT(CountPacketsOverLongPath(31), 0);
}

TEST(LateFailoverTest, OnlyPathOfThirtyTwoHopsIsUsed) {
  EXPECT_GT(CountPacketsOverLongPath(32), 0);
}

// The path outgrows a record's one-byte count, a pooled buffer and a header sample. The second flow
// starts after the hub has left the topology, when the path is no longer a detour.
TEST(LateFailoverTest, OnlyPathOf260HopsLosesNothing) {
  constexpr size_t kHopCount = 260;
  std::string switches = "{name: m0, hosts: 1}, {name: hub}";
  std::string links = R"("m0:hub")";
  for (size_t index = 1; index <= kHopCount; ++index) {
    switches += fmt::format(", {{name: m{}{}}}", index, index == kHopCount ? ", hosts: 1" : "");
    links += fmt::format(R"(, "m{}:m{}")", index - 1, index);
    if (index % 10 == 0) links += fmt::format(R"(, "m{}:hub")", index);
  }
  TestFabric fabric(BuildTestGraph(fmt::format("switches: [{}]\nlinks: [{}]", switches, links),
                                   {"probe_period=20ms", "hold_timeout=300ms"}));
  FlowTable flows;
  for (const Duration start : {0ms, 600ms}) flows.AddFlow(MakeFlow(0, 1, 1e6, 100ms, start));
  const SimulationResult result = fabric.Simulate(flows, "0.05,kill,hub,\n");
  EXPECT_TRUE(IsLossless(result));
}

}  // namespace
}  // namespace suvi
