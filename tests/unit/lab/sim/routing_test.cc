// The last resort, detours, evidence of a cut, and delay as a cost.
#include <fmt/format.h>

#include "core/routing/route_table.h"
#include "lab/check/verdict_matchers.h"
#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

FlowTable MakeSingleFlow(HostIndex destination, double rate_bps, Duration duration) {
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, destination, rate_bps, duration));
  return flows;
}

// A fabric with one flow from host 0 that outlasts the test.
class LoadedFabric : public TestFabric {
 public:
  LoadedFabric(Topology topology, HostIndex destination, double rate_bps, uint64_t seed = 1)
      : TestFabric(std::move(topology), {}, seed),
        flows_(MakeSingleFlow(destination, rate_bps, 10s)) {}

  // Runs for `duration`, and returns the data packets that `link` carries in that time.
  uint64_t CountPackets(std::string_view link, Duration duration) {
    const Counter& counter = GetWire(link).tx_data_packets;
    const uint64_t old_count = counter.Get();
    RunFor(duration);
    return counter.Get() - old_count;
  }

 private:
  const FlowTable flows_;
  TrafficDriver traffic_{*this, flows_, 1};
};

TEST(LastResortTest, CutLinkStaysUnusedWhileTheOtherUplinkLosesMostEchoes) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    LoadedFabric fabric(BuildTestClos(), /*destination=*/4, 10e6, seed);
    fabric.Inject("set-loss", "tor-0-0:agg-0-1", std::array{"0.4", "0.6", "0.7"}[seed % 3]);
    fabric.RunFor(140ms);
    fabric.Inject("cut", "tor-0-0:agg-0-0");
    fabric.RunFor(10 * kProbePeriod);
    EXPECT_EQ(fabric.CountPackets("tor-0-0:agg-0-0", 100ms), 0) << "seed " << seed;
  }
}

TEST(LastResortTest, OnlyPathDeliversEveryPacketAtEightyPercentLoss) {
  const Topology topology = BuildTestClos({"probe_period=10ms", "hold_timeout=2s"});
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    TestFabric fabric(topology, {}, seed);
    EXPECT_TRUE(
        IsLossless(fabric.Simulate(MakeRackMesh(topology, 0.2e6, 3s),
                                   "0.1,set-loss,tor-0-0:agg-0-1,0.8\n1.5,cut,tor-0-0:agg-0-0,")))
        << "seed " << seed;
  }
}

TEST(LastResortTest, OnlyPathDeliversEveryPacketAtNinetyPercentLoss) {
  const Topology topology = BuildTestClos({"probe_period=10ms"});
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    TestFabric fabric(topology, {}, seed);
    EXPECT_TRUE(
        IsLossless(fabric.Simulate(MakeRackMesh(topology, 0.2e6, 3s),
                                   "0.1,set-loss,tor-0-0:agg-0-1,0.9\n1.5,cut,tor-0-0:agg-0-0,")))
        << "seed " << seed;
  }
}

TEST(LastResortTest, CutLinkStaysUnusedWhileTheOtherNeighborRestarts) {
  LoadedFabric fabric(BuildTestClos(), /*destination=*/4, 80e6);
  fabric.Inject("cut", "tor-0-0:agg-0-0");
  fabric.RunFor(10 * kProbePeriod);
  for (int restart = 0; restart < 5; ++restart) {
    fabric.Inject("wipe", "agg-0-1");
    EXPECT_EQ(fabric.CountPackets("tor-0-0:agg-0-0", 20ms), 0);
  }
  EXPECT_GT(fabric.CountPackets("tor-0-0:agg-0-1", 10ms), 0);
}

TEST(LastResortTest, OutdatedMapBehindDelaySpikesBringsBackNoFailedHop) {
  Topology topology = BuildTestClos({"probe_period=11ms", "batch_interval=2800us"});
  PlaceOnMachines(topology, 8);
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TestFabric fabric(topology, {}, seed);
    fabric.model().underlay_delay = kHeavyTailedDelays;
    EXPECT_TRUE(IsLossless(fabric.Simulate(MakeRackMesh(topology, 0.5e6, 4s),
                                           "0.1,cut,tor-0-0:agg-0-1,\n0.1,pause,spine-1-0,")))
        << "seed " << seed;
  }
}

// The link's probe budget repeats a change of flags only once in several periods.
TEST(HealedLinkTest, RevivesNoPathThatFailedDuringTheCut) {
  for (const char* action : {"cut", "cut-one-way"}) {
    for (int period_count = 80; period_count < 88; ++period_count) {
      TestFabric fabric(BuildTestClos());
      fabric.Inject("set-rate", "agg-0-0:tor-0-0", "5Mbit");
      fabric.Inject(action, "agg-0-0:tor-0-0");
      for (const char* link : {"agg-0-0:tor-0-1", "agg-0-0:spine-0-0", "agg-0-0:spine-0-1"}) {
        fabric.Inject("cut", link);
      }
      fabric.RunFor(period_count * kProbePeriod);
      fabric.Inject("heal", "agg-0-0:tor-0-0");
      const RouteTable& routes = fabric.GetSwitch("tor-0-0").core().routes();
      ASSERT_TRUE(fabric.WaitUntil([&] { return routes.proven_ports().contains(0); }, 20ms));
      EXPECT_FALSE(routes.GetRoute(1).live_hops.contains(0)) << action << " " << period_count;
    }
  }
}

// The flow from a to b is on the shorter of two detours, whose switches have no other links.
class DetourTest : public testing::Test {
 protected:
  static Topology BuildTopology() {
    Topology topology = ParseTopology(R"(
defaults: {link_rate: 100Mbit, host_link_rate: 100Mbit}
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: c}, {name: d}, {name: x}, {name: y},
           {name: z}]
links: ["a:b", "a:c", "c:d", "d:b", "a:x", "x:y", "y:z", "z:b"])",
                                      "detours.yaml");
    ApplyTestSettings(topology, {});
    return topology;
  }

  DetourTest() {
    fabric_.Inject("cut", "a:b");
    EXPECT_GT(fabric_.CountPackets("a:c", 50ms), 0);
  }

  void ExpectFailoverToTheLongerDetour(std::string_view abandoned_link) {
    fabric_.Inject("cut", "d:b");
    fabric_.RunFor(10 * kProbePeriod);
    EXPECT_EQ(fabric_.CountPackets(abandoned_link, 50ms), 0);
    EXPECT_GT(fabric_.CountPackets("z:b", 10ms), 0);
  }

  LoadedFabric fabric_{BuildTopology(), /*destination=*/1, 50e6};
};

TEST_F(DetourTest, QueuedCopiesLeaveASourceRouteThatFailsFurtherOn) {
  fabric_.Inject("set-rate", "c:d", "10Mbit");
  ExpectFailoverToTheLongerDetour("c:d");
}

// c has a shortest path through d, and so drops the source route. x has none through y.
TEST_F(DetourTest, QueuedCopiesLeaveASourceRouteThatIsNoShortestPath) {
  fabric_.Inject("cut", "a:c");
  EXPECT_GT(fabric_.CountPackets("x:y", 50ms), 0);
  fabric_.Inject("set-rate", "x:y", "10Mbit");
  fabric_.RunFor(3 * kProbePeriod);
  fabric_.Inject("heal", "a:c");
  fabric_.Inject("cut", "z:b");
  fabric_.RunFor(10 * kProbePeriod);
  EXPECT_EQ(fabric_.CountPackets("x:y", 50ms), 0);
  EXPECT_GT(fabric_.CountPackets("d:b", 10ms), 0);
}

TEST_F(DetourTest, FailsOverInTimeUnderJitter) {
  for (const char* delay : {"800us", "100us"}) {
    fabric_.Inject("set-delay", "d:b", delay);
    fabric_.RunFor(4 * kProbePeriod);
  }
  ASSERT_TRUE(fabric_.GetSwitch("d").core().routes().has_jitter());
  ExpectFailoverToTheLongerDetour("a:c");
}

// The slow link's probe budget carries as few floods as that of a large fabric.
TEST_F(DetourTest, FailsOverInTimeUnderJitterWithASmallProbeBudget) {
  fabric_.Inject("set-rate", "a:b", "1Mbit");
  fabric_.Inject("set-rate", "c:d", "4Mbit");
  for (const char* delay : {"800us", "100us"}) {
    fabric_.Inject("set-delay", "d:b", delay);
    fabric_.RunFor(4 * kProbePeriod);
  }
  ASSERT_TRUE(fabric_.GetSwitch("d").core().routes().has_jitter());
  ExpectFailoverToTheLongerDetour("c:d");
}

class RackStatusTest : public testing::Test {
 protected:
  static constexpr Duration kHoldTimeout = 100ms;

  // That of tor-1-1, at tor-0-0.
  [[nodiscard]] RouteStatus GetStatus() const {
    return fabric_.GetSwitch("tor-0-0").core().routes().GetStatus(3);
  }

  void ExpectCutAfterHoldTimeout() {
    fabric_.RunFor(10 * kProbePeriod);
    EXPECT_FALSE(fabric_.WaitUntil([this] { return GetStatus() != RouteStatus::kSuspect; },
                                   kHoldTimeout - 10 * kProbePeriod));
    fabric_.RunFor(15 * kProbePeriod);
    EXPECT_EQ(GetStatus(), RouteStatus::kNone);
  }

  TestFabric fabric_{BuildTestClos({"hold_timeout=100ms"})};
};

TEST_F(RackStatusTest, IsCutOffOneHoldTimeoutAfterItsNeighborRestarts) {
  fabric_.Inject("kill", "tor-1-1");
  fabric_.RunFor(20ms);
  fabric_.Inject("wipe", "agg-1-0");
  ExpectCutAfterHoldTimeout();
}

TEST_F(RackStatusTest, IsCutOffOneHoldTimeoutAfterItDiesInAHandshake) {
  for (const char* link : {"tor-1-1:agg-1-0", "tor-1-1:agg-1-1"}) {
    fabric_.Inject("set-delay", link, "1ms");
  }
  // The third hello starts a session at the neighbors, which no echo ever confirms.
  fabric_.Inject("wipe", "tor-1-1");
  fabric_.RunFor(2500us);
  fabric_.Inject("kill", "tor-1-1");
  ExpectCutAfterHoldTimeout();
}

TEST_F(RackStatusTest, IsNeverCutOffWhileSwitchesRunOncePerHoldTimeout) {
  fabric_.SetSlow("*", kHoldTimeout - kProbePeriod);
  fabric_.Inject("cut", "tor-1-1:agg-1-0");
  EXPECT_FALSE(
      fabric_.WaitUntil([this] { return GetStatus() == RouteStatus::kNone; }, 30 * kHoldTimeout));
}

TEST(LastingDelayTest, DelayedLinkOfAnyTierCarriesNothingWhileOthersHaveRoom) {
  for (const char* link :
       {"tor-0-0:agg-0-1", "agg-0-1:spine-1-0", "spine-1-0:agg-1-1", "agg-1-1:tor-1-0"}) {
    for (const char* delay : {"500us", "3ms"}) {
      SCOPED_TRACE(fmt::format("{} on {}", delay, link));
      LoadedFabric fabric(BuildTestClos(), /*destination=*/4, 0.5 * kLinkBps);
      fabric.Inject("set-delay", link, delay);
      fabric.RunFor(50 * kProbePeriod);
      EXPECT_EQ(fabric.CountPackets(link, 100ms), 0);
      fabric.Inject("set-delay", link, "100us");
      fabric.RunFor(50 * kProbePeriod);
      EXPECT_GT(fabric.CountPackets(link, 10ms), 0);
    }
  }
}

TEST(LastingDelayTest, DelayedLinkTakesOnlyWhatWouldFillTheOtherOne) {
  LoadedFabric fabric(BuildTestClos(), /*destination=*/4, 0.9 * kLinkBps);
  fabric.Inject("set-delay", "tor-0-0:agg-0-1", "1ms");
  fabric.RunFor(150 * kProbePeriod);
  const Counter& byte_count = fabric.GetWire("tor-0-0:agg-0-0").tx_bytes;
  const uint64_t old_count = byte_count.Get();
  fabric.RunFor(200ms);
  const double utilization = static_cast<double>(byte_count.Get() - old_count) /
                             Rate::FromBitsPerSecond(kLinkBps).GetBytesIn(200ms);
  EXPECT_NEAR(utilization, 0.85, 0.03);
}

}  // namespace
}  // namespace suvi
