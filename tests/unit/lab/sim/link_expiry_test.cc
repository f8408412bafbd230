// A link is removed if, and only if, its neighbor has been unreachable for hold_timeout.
#include "core/routing/route_table.h"
#include "core/wire/heartbeat.h"
#include "lab/sim/scripted_hosts.h"
#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"
#include "management/topology/clos.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

constexpr Duration kHoldTimeout = 100ms;
constexpr std::string_view kUplink = "agg-0-0:tor-0-1";

// One pod with one host in each rack.
Topology BuildPod(size_t tor_count, size_t agg_count, std::vector<std::string> settings = {},
                  double link_bps = kLinkBps) {
  Topology topology = BuildClos({.pods = 1,
                                 .tors_per_pod = static_cast<uint32_t>(tor_count),
                                 .aggs_per_pod = static_cast<uint32_t>(agg_count),
                                 .spines_per_plane = 0,
                                 .hosts_per_rack = 1,
                                 .link_rate = Rate::FromBitsPerSecond(link_bps)});
  settings.insert(settings.begin(), "hold_timeout=100ms");
  ApplyTestSettings(topology, settings);
  return topology;
}

// Whether tor-0-0 takes the rack of tor-0-1 for cut off.
bool IsCutOff(const TestFabric& fabric) {
  return fabric.GetSwitch("tor-0-0").core().routes().GetStatus(1) <= RouteStatus::kSilent;
}

bool WaitForCutOff(TestFabric& fabric, bool is_cut_off, Duration timeout) {
  return fabric.WaitUntil([&] { return IsCutOff(fabric) == is_cut_off; }, timeout);
}

TEST(LinkExpiryTest, SlowSwitchRemovesADeadNeighborInTime) {
  TestFabric fabric(BuildPod(2, 2));
  fabric.SetSlow("agg-0-0", 20ms, 5ms);
  fabric.Inject("kill", "tor-0-1");
  EXPECT_TRUE(WaitForCutOff(fabric, true, kHoldTimeout + 50ms));
}

TEST(LinkExpiryTest, StallOfBothEndsKeepsTheSession) {
  TestFabric fabric(BuildPod(2, 1));
  for (const char* name : {"agg-0-0", "tor-0-0", "tor-0-1"}) fabric.Inject("pause", name);
  fabric.RunFor(2 * kHoldTimeout);
  for (const char* name : {"agg-0-0", "tor-0-0", "tor-0-1"}) {
    fabric.Inject("resume", name);
    fabric.RunFor(2ms);
  }
  EXPECT_EQ(fabric.CountSessionResets(), 0);
}

TEST(LinkExpiryTest, OwnStallWithASocketOverflowIsNotSilence) {
  TestFabric fabric(BuildPod(2, 1));
  fabric.Inject("pause", "tor-0-1");
  fabric.RunFor(5ms);
  fabric.Inject("pause", "agg-0-0");
  fabric.RunFor(90ms);
  fabric.Inject("resume", "agg-0-0");
  fabric.RunFor(2ms);
  SwitchCounters& counters = fabric.GetSwitch("agg-0-0").shared_state().counters();
  counters.ignored_datagrams[IgnoreReason::kSocketOverflow].Add();
  EXPECT_FALSE(WaitForCutOff(fabric, true, 80ms));
  EXPECT_TRUE(WaitForCutOff(fabric, true, 40ms));
}

TEST(LinkExpiryTest, RefusedNeighborIsRemovedLikeADeadOne) {
  TestFabric fabric(BuildPod(2, 1));
  SwitchConfig config = fabric.GetSwitch("tor-0-1").config();
  config.key[0] ^= 1;
  fabric.Reconfigure(config);
  EXPECT_TRUE(WaitForCutOff(fabric, true, kHoldTimeout + 10ms));
}

TEST(LinkExpiryTest, RestartDoesNotDeferTheRemovalOfALinkCutOneWay) {
  for (const char* direction : {"agg-0-0:tor-0-1", "tor-0-1:agg-0-0"}) {
    for (const char* name : {"tor-0-1", "agg-0-0"}) {
      SCOPED_TRACE(testing::Message() << direction << ", " << name);
      TestFabric fabric(BuildPod(2, 1));
      fabric.Inject("cut-one-way", direction);
      fabric.RunFor(10ms);
      fabric.Inject("restart", name);
      EXPECT_TRUE(WaitForCutOff(fabric, true, kHoldTimeout + 20ms));
      EXPECT_FALSE(WaitForCutOff(fabric, false, 8 * kHoldTimeout));
      fabric.Inject("heal", direction);
      EXPECT_TRUE(WaitForCutOff(fabric, false, 10ms));
    }
  }
}

TEST(LinkExpiryTest, SilenceOutlastsRestarts) {
  TestFabric fabric(BuildPod(2, 2));
  fabric.Inject("kill", "tor-0-1");
  for (int index = 0; index < 10; ++index) {
    fabric.Inject("restart", "agg-0-0");
    fabric.RunFor(30ms);
    EXPECT_EQ(IsCutOff(fabric), index >= 3) << index;
  }
}

TEST(LinkExpiryTest, FirstHelloEndsARemovalOfAnyLength) {
  TestFabric fabric(BuildPod(2, 1));
  fabric.Inject("cut", kUplink);
  fabric.RunFor(8 * kHoldTimeout);
  fabric.Inject("heal", kUplink);
  // The replies are lost, as on a lossy link.
  fabric.Inject("cut-one-way", kUplink);
  EXPECT_TRUE(WaitForCutOff(fabric, false, 10ms));
}

// tor-0-1 floods kUplink as removed. Its other uplink is then cut, `outage` before kUplink heals.
void FloodRemovalAndHealUplink(TestFabric& fabric, Duration outage) {
  fabric.Inject("cut", kUplink);
  fabric.RunFor(2 * kHoldTimeout);
  fabric.Inject("cut", "agg-0-1:tor-0-1");
  fabric.RunFor(outage);
  fabric.Inject("heal", kUplink);
}

TEST(LinkExpiryTest, FarEndsRemovalIsNoCutWhileTheNearEndHearsIt) {
  TestFabric fabric(BuildPod(2, 2));
  FloodRemovalAndHealUplink(fabric, kHoldTimeout / 2);
  // Without a session, the newer map entry of tor-0-1 cannot arrive.
  fabric.Inject("cut-one-way", kUplink);
  EXPECT_FALSE(WaitForCutOff(fabric, true, kHoldTimeout));
  EXPECT_EQ(fabric.GetSwitch("tor-0-0").core().routes().GetRoute(1).distance, kUnreachable);
  // The near end removes a link whose hellos stay unanswered.
  EXPECT_TRUE(WaitForCutOff(fabric, true, kHoldTimeout / 2));
  EXPECT_FALSE(WaitForCutOff(fabric, false, 8 * kHoldTimeout));
}

TEST(LinkExpiryTest, ReturningLinkDoesNotDeferTheCutOffOfAnotherRack) {
  TestFabric fabric(BuildPod(3, 2));
  fabric.Inject("kill", "tor-0-2");
  FloodRemovalAndHealUplink(fabric, kHoldTimeout / 2);
  fabric.Inject("cut-one-way", kUplink);
  const RouteTable& routes = fabric.GetSwitch("tor-0-0").core().routes();
  EXPECT_FALSE(fabric.WaitUntil([&] { return routes.GetStatus(2) != RouteStatus::kNone; },
                                2 * kHoldTimeout));
}

TEST(LinkExpiryTest, RemovedLinkThatHealsWithLossKeepsThePacketsOfBothRacks) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TestFabric fabric(BuildPod(2, 2, {"hold_timeout=500ms"}), {}, seed);
    ScriptedHosts hosts(fabric);
    fabric.Inject("set-loss", kUplink, "90%");
    fabric.Inject("cut", kUplink);
    fabric.RunFor(600ms);
    fabric.Inject("cut", "agg-0-1:tor-0-1");
    hosts.Send(0, 1, 10);
    hosts.Send(1, 0, 10);
    fabric.RunFor(350ms);
    fabric.Inject("heal", kUplink);
    EXPECT_TRUE(fabric.WaitUntil([&] { return hosts.CountMissingPackets() == 0; }, 10s)) << seed;
  }
}

TEST(LinkExpiryTest, RemovedLinkThatHealsWithLossIsHeardBeforeTheLastPathExpires) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    TestFabric fabric(BuildPod(2, 2), {}, seed);
    fabric.Inject("set-loss", kUplink, "95%");
    FloodRemovalAndHealUplink(fabric, kHoldTimeout - 10ms);
    EXPECT_FALSE(WaitForCutOff(fabric, true, 2 * kHoldTimeout)) << seed;
  }
}

// Removes kUplink by `action`, and cuts the other uplink. Returns kUplink's rate of hellos and
// heartbeats in bit/s before and after that cut.
std::pair<double, double> MeasureRemovedLinkRates(TestFabric& fabric, std::string_view action) {
  const auto measure_rate = [&] {
    const uint64_t start_count = fabric.GetLink(kUplink).tx_probe_bytes.Get();
    fabric.RunFor(40ms);
    return 8 * static_cast<double>(fabric.GetLink(kUplink).tx_probe_bytes.Get() - start_count) /
           0.04;
  };
  fabric.Inject(action, kUplink);
  fabric.RunFor(2 * fabric.topology().settings.hold_timeout);
  const double start_bps = measure_rate();
  fabric.Inject("cut", "agg-0-1:tor-0-1");
  fabric.RunFor(20ms);
  return {start_bps, measure_rate()};
}

// The stream has 2,048 heartbeats in each hold_timeout, and at least one in each period.
TEST(LinkExpiryTest, RemovedLinkSendsASteadyStream) {
  // One hello of under 200 bytes in four periods.
  constexpr double kMaxHelloBps = 8 * 200 / 4e-3;
  for (const auto& [setting, copies_per_period] :
       {std::pair("hold_timeout=100ms", 20), std::pair("hold_timeout=2100ms", 1)}) {
    TestFabric fabric(BuildPod(2, 2, {setting}));
    const auto [start_bps, end_bps] = MeasureRemovedLinkRates(fabric, "cut");
    const double stream_bps = 8 * copies_per_period * kHeartbeatSize / 1e-3;
    for (const double rate_bps : {start_bps, end_bps}) {
      EXPECT_GT(rate_bps, stream_bps) << setting;
      EXPECT_LT(rate_bps, stream_bps + kMaxHelloBps) << setting;
    }
  }
}

TEST(LinkExpiryTest, StreamContinuesAfterOnlyOneEndHasHeardARepair) {
  TestFabric fabric(BuildPod(2, 2, {"hold_timeout=2100ms"}));
  const double stream_bps = MeasureRemovedLinkRates(fabric, "cut").second;
  // agg-0-0 hears the repair first, and tor-0-1 has yet to hear it.
  fabric.Inject("heal", kUplink);
  fabric.Inject("cut-one-way", kUplink);
  fabric.RunFor(5ms);
  fabric.Inject("cut", kUplink);
  fabric.RunFor(5ms);
  const uint64_t start_size = fabric.GetLink(kUplink).tx_probe_bytes.Get();
  fabric.RunFor(40ms);
  const uint64_t sent_size = fabric.GetLink(kUplink).tx_probe_bytes.Get() - start_size;
  EXPECT_GE(8 * static_cast<double>(sent_size) / 0.04, 0.95 * stream_bps);
}

TEST(LinkExpiryTest, HeartbeatsDoNotOverloadASlowRemovedLink) {
  for (const char* action : {"cut", "cut-one-way"}) {
    for (const double link_bps : {1e6, 2e6, 3e6, 4e6}) {
      TestFabric fabric(BuildPod(2, 2, {}, link_bps));
      EXPECT_LT(MeasureRemovedLinkRates(fabric, action).second, link_bps) << action;
    }
  }
}

TEST(LinkExpiryTest, OnlyALinkBetweenMachinesWaitsForAnArpRetry) {
  for (const bool is_remote : {false, true}) {
    SCOPED_TRACE(is_remote);
    Topology topology = BuildPod(2, 1);
    PlaceOnMachines(topology, 1);
    if (is_remote) ++topology.switches[1].endpoint.address;
    TestFabric fabric(topology);
    SwitchConfig config = fabric.GetSwitch("agg-0-0").config();
    config.arp_retry_interval = kArpRetryInterval;
    fabric.Reconfigure(config);
    fabric.RunFor(kHoldTimeout);
    fabric.Inject("cut", kUplink);
    EXPECT_FALSE(WaitForCutOff(fabric, true, kHoldTimeout + (is_remote ? kArpRetryInterval : 0s)));
    EXPECT_TRUE(WaitForCutOff(fabric, true, 20ms));
  }
}

TEST(LinkExpiryTest, VeryLossyLinkIsNotRemoved) {
  TestFabric fabric(BuildPod(2, 1));
  fabric.Inject("set-loss", kUplink, "99%");
  EXPECT_FALSE(WaitForCutOff(fabric, true, 30 * kHoldTimeout));
  EXPECT_EQ(fabric.CountSessionResets(), 0);
}

TEST(LinkExpiryTest, RestartBehindALossyLinkDoesNotRemoveIt) {
  TestFabric fabric(BuildPod(2, 1));
  fabric.Inject("set-loss", kUplink, "95%");
  for (int index = 0; index < 100; ++index) {
    fabric.Inject("restart", "tor-0-1");
    ASSERT_FALSE(WaitForCutOff(fabric, true, 4 * kHoldTimeout)) << index;
  }
}

TEST(LinkExpiryTest, FallbackToAPeriodAboveHoldTimeoutKeepsSessions) {
  TestFabric fabric(BuildPod(2, 1, {"hold_timeout=40ms", "max_probe_period=80ms"}));
  for (const char* delay : {"8ms", "100us"}) {
    for (const char* link : {"agg-0-0:tor-0-0", "agg-0-0:tor-0-1"})
      fabric.Inject("set-delay", link, delay);
    fabric.RunFor(200ms);
  }
  fabric.RunFor(4s);
  EXPECT_EQ(fabric.CountSessionResets(), 0);
}

TEST(LinkExpiryTest, ReturnOvertakesABacklogOfGrades) {
  TestFabric fabric(BuildPod(64, 4, {}, /*link_bps=*/24e6));
  fabric.Inject("kill", "tor-0-1");
  ASSERT_TRUE(WaitForCutOff(fabric, true, 2 * kHoldTimeout));
  for (const char* name : {"agg-0-1", "agg-0-2", "agg-0-3"}) fabric.Inject("kill", name);
  fabric.RunFor(44ms);
  fabric.Inject("restart", "tor-0-1");
  EXPECT_TRUE(WaitForCutOff(fabric, false, 4ms));
}

TEST(DrainedRestartTest, SwitchGetsNoData) {
  TestFabric fabric(BuildPod(3, 2));
  fabric.GetSwitch("agg-0-0").shared_state().is_drained().Set(true);
  fabric.Inject("cut", "agg-0-0:tor-0-2");
  ScriptedHosts hosts(fabric);
  hosts.Send(0, 1, 300);
  fabric.RunFor(5ms);
  fabric.Inject("restart", "agg-0-0");
  fabric.RunFor(60ms);
  EXPECT_EQ(hosts.CountMissingPackets(), 0);
  EXPECT_EQ(fabric.GetWire("tor-0-0:agg-0-0").tx_data_packets.Get(), 0);
}

TEST(ImpairedLinkTest, UplinkThatItsProbesFillIsAvoided) {
  for (const char* policy : {"policy=suvi", "policy=ecmp", "policy=letflow"}) {
    for (const char* link : {"tor-0-0:agg-0-0", "tor-0-0:agg-0-1"}) {
      TestFabric fabric(BuildPod(2, 2, {policy}));
      ScriptedHosts hosts(fabric);
      hosts.Send(0, 1, 500);
      hosts.Send(1, 0, 500);
      fabric.RunFor(5ms);
      fabric.Inject("set-rate", link, "100kbit");
      fabric.RunFor(400ms);
      EXPECT_EQ(hosts.CountMissingPackets(), 0) << policy << ", " << link;
    }
  }
}

TEST(ImpairedLinkTest, BrieflySlowedLinkDoesNotStopItsFlowForLong) {
  TestFabric fabric(BuildPod(2, 1));
  ScriptedHosts hosts(fabric);
  // The link has budget at the change in only some phases of the period.
  for (int index = 0; index < 10; ++index) {
    fabric.Inject("set-rate", "tor-0-0:agg-0-0", "1kbit");
    hosts.Send(0, 1, 10);
    fabric.RunFor(3100us);
    fabric.Inject("set-rate", "tor-0-0:agg-0-0", "100Mbit");
    fabric.RunFor(150ms);
    ASSERT_EQ(hosts.CountMissingPackets(), 0) << index;
  }
}

TEST(LinkExpiryTest, PacketsSentAfterTheRepairOfAVeryLossyOnlyLinkArrive) {
  size_t missing_count = 0;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    TestFabric fabric(BuildPod(2, 1), {}, seed);
    ScriptedHosts hosts(fabric);
    fabric.Inject("set-loss", kUplink, "99%");
    fabric.Inject("cut", kUplink);
    hosts.Send(0, 1, 1);
    fabric.RunFor(2 * kHoldTimeout);
    ASSERT_EQ(hosts.CountMissingPackets(), 1);
    fabric.Inject("heal", kUplink);
    hosts.Send(0, 1, 10);
    fabric.RunFor(2 * kHoldTimeout);
    fabric.Inject("set-loss", kUplink, "0");
    fabric.RunFor(2 * kHoldTimeout);
    missing_count += hosts.CountMissingPackets() - 1;
  }
  EXPECT_EQ(missing_count, 0);
}

TEST(LinkExpiryTest, OneWayCutThatHealsWithLossJustBeforeTheLastPathExpiresLosesNoPacket) {
  size_t missing_count = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TestFabric fabric(BuildPod(2, 2), {}, seed);
    ScriptedHosts hosts(fabric);
    fabric.Inject("cut-one-way", kUplink);
    fabric.RunFor(2 * kHoldTimeout);
    fabric.Inject("set-loss", kUplink, "95%");
    fabric.Inject("cut", "agg-0-1:tor-0-1");
    hosts.Send(0, 1, 10);
    fabric.RunFor(kHoldTimeout - 4ms);
    fabric.Inject("heal", kUplink);
    fabric.RunFor(2 * kHoldTimeout);
    fabric.Inject("set-loss", kUplink, "0");
    fabric.RunFor(2 * kHoldTimeout);
    missing_count += hosts.CountMissingPackets();
  }
  EXPECT_EQ(missing_count, 0);
}

TEST(LinkExpiryTest, PacketsBehindAVeryLossyOneWayLinkAreGivenUpInTime) {
  size_t late_count = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    TestFabric fabric(BuildPod(2, 2), {}, seed);
    ScriptedHosts hosts(fabric);
    fabric.Inject("cut-one-way", kUplink);
    fabric.Inject("set-loss", kUplink, "90%");
    fabric.RunFor(10 * kHoldTimeout);
    fabric.Inject("cut", "agg-0-1:tor-0-1");
    // A packet that has been transmitted would count as unconfirmed.
    fabric.RunFor(kHoldTimeout / 2);
    const auto& drop_count = fabric.GetCounters("tor-0-0").dropped[LossReason::kHoldTimeout];
    for (int index = 0; index < 20; ++index) {
      hosts.Send(0, 1, 1);
      const auto is_given_up = [&] { return drop_count.Get() == hosts.CountMissingPackets(); };
      if (!fabric.WaitUntil(is_given_up, 3 * kHoldTimeout / 2)) ++late_count;
      ASSERT_TRUE(fabric.WaitUntil(is_given_up, 20 * kHoldTimeout)) << seed;
      fabric.RunFor(kHoldTimeout / 2);
    }
  }
  EXPECT_EQ(late_count, 0);
}

// The parameter is the seed.
class ImpairedLinkSeedTest : public testing::TestWithParam<uint64_t> {};

// The other seeds up to 20 pass too, but each takes over 15 s under ASan.
INSTANTIATE_TEST_SUITE_P(Seeds, ImpairedLinkSeedTest,
                         testing::Values(5, 7, 8, 10, 11, 13, 14, 16, 18, 20),
                         testing::PrintToStringParamName());

// Nothing is dropped, but a delivery gap exceeds the hosts' silence timeout.
TEST_P(ImpairedLinkSeedTest, RunOutlastsTheGapsOfAVeryLossyOnlyPath) {
  FlowTable flows;
  flows.AddFlow({.size_bytes = 100'000, .source = 0, .destination = 1});
  flows.AddFlow({.size_bytes = 100'000, .source = 1, .destination = 0});
  TestFabric fabric(BuildPod(2, 1, {"probe_period=5ms", "hold_timeout=1s"}, 10e6), {}, GetParam());
  const RunResult run = fabric.Simulate(flows, "0,set-loss,agg-0-0:tor-0-1,98%\n").run;
  const SwitchTotals& totals = run.evidence.fabric.totals;
  EXPECT_EQ(totals.dropped.GetTotal() + totals.unconfirmed.GetTotal(), 0);
  EXPECT_FALSE(run.HasBrokenPromise()) << FormatRunResult(run);
}

// The ToR's stalls do not count toward hold_timeout.
TEST(LinkExpiryTest, RunWaitsUntilAStarvedTorHasGivenUpItsPackets) {
  FlowTable flows;
  flows.AddFlow({.start = 100ms, .size_bytes = 10'000, .source = 0, .destination = 1});
  TestFabric fabric(BuildPod(2, 2, {"hold_timeout=1s"}));
  fabric.SetSlow("tor-0-0", 200ms, 2ms);
  const RunResult run = fabric.Simulate(flows, "0.02,kill,tor-0-1,\n").run;
  EXPECT_EQ(run.evidence.fabric.totals.final_in_custody, 0);
  EXPECT_FALSE(run.HasBrokenPromise()) << FormatRunResult(run);
}

TEST(LinkExpiryTest, ResumedSwitchAttractsNoDataToALinkCutOneWay) {
  TestFabric fabric(BuildPod(2, 2, {"hold_timeout=5s"}));
  ScriptedHosts hosts(fabric);
  hosts.Send(0, 1, 3000);
  fabric.Inject("pause", "agg-0-0");
  fabric.RunFor(20ms);
  fabric.Inject("cut-one-way", kUplink);
  fabric.RunFor(100ms);
  const Counter& packet_count = fabric.GetWire("tor-0-0:agg-0-0").tx_data_packets;
  const uint64_t expected_count = packet_count.Get();
  fabric.Inject("resume", "agg-0-0");
  fabric.RunFor(50ms);
  EXPECT_EQ(packet_count.Get(), expected_count);
}

// Returns when all 1,500 packets of a flow of 3 s have been delivered.
Duration MeasureSmallFlowBesideJumboPackets(uint64_t seed) {
  TestFabric fabric(BuildTestClos({"host_mtu=9000", "underlay_mtu=1500"}), {}, seed);
  fabric.Inject("cut", "tor-0-0:agg-0-1");
  fabric.Inject("set-loss", "tor-0-0:agg-0-0", "60%");
  Flow jumbo_flow = MakeFlow(0, 2, 16e6, 4s);
  jumbo_flow.packet_bytes = 8900;
  Flow small_flow = MakeFlow(1, 4, 400e3, 3s);
  small_flow.packet_bytes = 100;
  FlowTable flows;
  flows.AddFlow(jumbo_flow);
  flows.AddFlow(small_flow);
  TrafficDriver hosts(fabric, flows, 1);
  const TimePoint start_time = fabric.now();
  fabric.WaitUntil([&] { return fabric.GetCounters("tor-1-0").delivered.Get() >= 1500; }, 4s);
  return fabric.now() - start_time;
}

// The last packets' delay depends on which copies are lost, and exceeds 150 ms in a quarter of the
// seeds.
TEST(ImpairedLinkTest, SmallFlowKeepsUpBesideRepeatedPiecesOfJumboPackets) {
  std::vector<double> times_s;
  for (uint64_t seed = 1; seed <= 9; ++seed) {
    times_s.push_back(ToSeconds(MeasureSmallFlowBesideJumboPackets(seed)));
  }
  std::ranges::sort(times_s);
  EXPECT_LE(times_s[times_s.size() / 2], 3.15);
  EXPECT_LE(times_s.back(), 3.5);
}

TEST(ImpairedLinkTest, OnlyUplinkThatItsProbesFillStillDelivers) {
  TestFabric fabric(BuildPod(2, 1));
  ScriptedHosts hosts(fabric);
  fabric.Inject("set-rate", kUplink, "100kbit");
  hosts.Send(0, 1, 10);
  hosts.Send(1, 0, 10);
  fabric.RunFor(30s);
  EXPECT_EQ(hosts.CountMissingPackets(), 0);
}

// The link needs 600 periods for the packet, but a wire stamp covers at most 64 of them.
TEST(ImpairedLinkTest, PacketCrossesAVerySlowLinkNoSoonerThanItsRateAllows) {
  TestFabric fabric(BuildPod(2, 1));
  ScriptedHosts hosts(fabric);
  fabric.Inject("set-rate", kUplink, "20kbit");
  hosts.Send(0, 1, 1);
  fabric.RunFor(Rate::FromBitsPerSecond(20e3).GetTransferTime(1500));
  EXPECT_EQ(hosts.CountMissingPackets(), 1);
  fabric.RunFor(3s);
  EXPECT_EQ(hosts.CountMissingPackets(), 0);
}

// The packet needs 12 s at the first rate.
TEST(ImpairedLinkTest, PacketOnAVerySlowLinkArrivesSoonAfterTheRateReturns) {
  TestFabric fabric(BuildPod(2, 1));
  ScriptedHosts hosts(fabric);
  fabric.Inject("set-rate", kUplink, "1kbit");
  hosts.Send(0, 1, 1);
  fabric.RunFor(20 * kProbePeriod);
  EXPECT_EQ(hosts.CountMissingPackets(), 1);
  fabric.Inject("set-rate", kUplink, "100Mbit");
  fabric.RunFor(20 * kProbePeriod);
  EXPECT_EQ(hosts.CountMissingPackets(), 0);
}

TEST(ImpairedLinkTest, LinkThatItsProbesFilledDelaysNothingOnceItIsFast) {
  TestFabric fabric(BuildPod(2, 1));
  ScriptedHosts hosts(fabric);
  fabric.Inject("set-rate", kUplink, "20kbit");
  fabric.RunFor(3s);
  hosts.Send(0, 1, 10);
  hosts.Send(1, 0, 10);
  fabric.RunFor(3s);
  fabric.Inject("set-rate", kUplink, "100Mbit");
  fabric.RunFor(500ms);
  EXPECT_EQ(hosts.CountMissingPackets(), 0);
}

TEST(ImpairedLinkTest, LinkThatItsAcknowledgmentsFillIsAvoidedUntilItIsFast) {
  Topology topology = ParseTopology(R"(
defaults: {link_rate: 10Mbit, host_link_rate: 10Mbit}
switches: [{name: a, hosts: 1}, {name: b, hosts: 1}, {name: s}, {name: y}, {name: z}]
links: ["a:s", "s:b", "a:y", "y:z", "z:b"])",
                                    "detour.yaml");
  ApplyTestSettings(topology, {"probe_period=20ms"});
  Flow small_flow = MakeFlow(1, 0, 4e3, 30s);
  small_flow.packet_bytes = 100;
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 1, 240e3, 30s));
  flows.AddFlow(small_flow);
  // Probes take about 15 kbit/s.
  for (const char* rate : {"16kbit", "18kbit", "20kbit", "22kbit"}) {
    SCOPED_TRACE(rate);
    TestFabric fabric(topology);
    TrafficDriver hosts(fabric, flows, 1);
    fabric.RunFor(500ms);
    fabric.Inject("set-rate", "a:s", rate);
    fabric.RunFor(9500ms);
    // The flows have sent 50 and 200 packets.
    EXPECT_GE(fabric.GetCounters("a").delivered.Get(), 45);
    EXPECT_GE(fabric.GetCounters("b").delivered.Get(), 180);

    fabric.Inject("set-rate", "a:s", "10Mbit");
    fabric.RunFor(1s);
    for (const char* link : {"a:s", "s:a"}) EXPECT_EQ(fabric.GetLink(link).is_degraded.Get(), 0);
  }
}

TEST(ImpairedLinkTest, RecordsOfManyDatagramsCrossALossyLink) {
  for (const size_t machine_count : {1, 3}) {
    Topology topology = BuildPod(2, 1, {"host_mtu=9000", "underlay_mtu=576"});
    if (machine_count > 1) PlaceOnMachines(topology, machine_count);
    TestFabric fabric(topology);
    Flow flow = MakeFlow(0, 1, 10e6, 150ms, /*start=*/50ms);
    flow.packet_bytes = 8900;
    FlowTable flows;
    flows.AddFlow(flow);
    EXPECT_TRUE(IsLossless(fabric.Simulate(flows, "0,set-loss,agg-0-0:tor-0-1,30%\n")));
    EXPECT_EQ(fabric.GetCounters("tor-0-1").ignored_datagrams[IgnoreReason::kReplay].Get(), 0);
  }
}

}  // namespace
}  // namespace suvi
