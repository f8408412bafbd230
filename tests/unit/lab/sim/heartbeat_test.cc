// Late batches change no link's state, and hide no failure.
#include "core/wire/heartbeat.h"

#include <fmt/format.h>

#include "core/routing/route_table.h"
#include "lab/sim/scripted_hosts.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

constexpr std::string_view kLink = "tor-0-0:agg-0-0";

// From now on, the switches that match `name_pattern` run one batch in every `gap`.
void DelayBatches(TestFabric& fabric, std::string_view name_pattern, Duration gap) {
  fabric.model().heartbeats_preempt = true;
  fabric.SetSlow(name_pattern, gap);
}

uint64_t CountLinkFailures(const TestFabric& fabric) {
  uint64_t count = 0;
  for (const SimulatedSwitch& process : fabric.switches()) {
    for (const LinkCounters& link : process.shared_state().counters().links) {
      count += link.down_count.Get();
    }
  }
  return count;
}

// The name pattern of the late switches, and their gap in probe periods.
class LateBatchTest : public testing::TestWithParam<std::tuple<const char*, int>> {
 protected:
  LateBatchTest() { DelayBatchesAfterConvergence(fabric_); }

  void DelayBatchesAfterConvergence(TestFabric& fabric) const {
    fabric.WaitUntilConverged();
    fabric.RunFor(100ms);
    DelayBatches(fabric, std::get<0>(GetParam()), gap_);
  }

  const Duration gap_ = std::get<1>(GetParam()) * kProbePeriod + 70us;
  TestFabric fabric_{BuildTestClos({"max_probe_period=8ms"})};
};

TEST_P(LateBatchTest, ChangesNoMapAndNoProbePeriod) {
  const auto list_map_versions = [&] {
    std::vector<uint64_t> versions;
    for (const SimulatedSwitch& process : fabric_.switches()) {
      versions.push_back(process.core().routes().map().version());
    }
    return versions;
  };
  const std::vector<uint64_t> expected_versions = list_map_versions();
  size_t untrusted_count = 0;
  Duration longest_period{};
  fabric_.SetBatchObserver([&](const SimulatedSwitch& process) {
    const WireService& service = process.shared_state().service();
    longest_period = std::max(longest_period, service.due_time.Get() - service.last_time.Get());
    if (!process.config().is_tor()) return;
    for (size_t rack = 0; rack < fabric_.topology().addresses.rack_count(); ++rack) {
      if (rack != process.config().id &&
          process.core().routes().GetStatus(rack) != RouteStatus::kTrusted) {
        ++untrusted_count;
      }
    }
  });
  ScriptedHosts hosts(fabric_);
  hosts.Send(0, 4, 50);
  hosts.Send(8, 1, 50);
  fabric_.RunFor(80 * gap_);
  EXPECT_EQ(hosts.CountMissingPackets(), 0);
  EXPECT_EQ(CountLinkFailures(fabric_), 0);
  EXPECT_EQ(untrusted_count, 0);
  EXPECT_EQ(list_map_versions(), expected_versions);
  EXPECT_LT(longest_period, 2 * kProbePeriod);
}

TEST_P(LateBatchTest, KeepsLinksUpDuringAKeyRotation) {
  TestFabric fabric(fabric_.topology(), {.has_fabric_key = true});
  DelayBatchesAfterConvergence(fabric);
  ScriptedHosts hosts(fabric);
  for (const FabricKeys& keys : {FabricKeys{{{1}, {2}}}, {{{2}, {1}}}, {{{2}, {}}}}) {
    for (const SimulatedSwitch& process : fabric.switches()) {
      SwitchConfig config = process.config();
      config.key = keys[0];
      config.second_key = keys[1];
      fabric.UpdateConfig(config);
      hosts.Send(0, 4, 1);
      fabric.RunFor(kProbePeriod);
    }
    fabric.RunFor(4 * gap_);
  }
  fabric.RunFor(40 * gap_);
  EXPECT_EQ(CountLinkFailures(fabric), 0);
  // A new process has only the new key.
  fabric.Inject("restart", "agg-0-0");
  fabric.RunFor(40 * gap_);
  EXPECT_EQ(hosts.CountMissingPackets(), 0);
  for (const SimulatedSwitch& process : fabric.switches()) {
    const SwitchCounters& counters = process.shared_state().counters();
    EXPECT_EQ(counters.ignored_datagrams[IgnoreReason::kAuthentication].Get(), 0);
  }
}

// No batch of tor-0-0 that begins 10 periods after the fault or later has the link as a next hop.
TEST_P(LateBatchTest, HidesNoFailure) {
  const std::vector<std::array<std::string_view, 3>> faults = {
      {"kill", "restart", "agg-0-0"},
      {"pause", "resume", "agg-0-0"},
      {"cut", "heal", kLink},
      {"cut-one-way", "heal", kLink},
      {"cut-one-way", "heal", "agg-0-0:tor-0-0"}};
  const RouteTable& routes = fabric_.GetSwitch("tor-0-0").core().routes();
  const auto is_link_live = [&] { return routes.proven_ports().contains(0); };
  TimePoint last_use_time;
  fabric_.SetBatchObserver([&](const SimulatedSwitch& process) {
    if (process.config().name == "tor-0-0" && is_link_live()) last_use_time = fabric_.now();
  });
  for (int index = 0; index < 30; ++index) {
    const auto [action, repair, target] = faults[index % faults.size()];
    SCOPED_TRACE(fmt::format("{}: {} {}", index, action, target));
    ASSERT_TRUE(fabric_.WaitUntil(is_link_live, 20 * gap_));
    // The faults fall into different phases of the gap.
    fabric_.RunFor(2 * gap_ + index * 430us);
    const TimePoint fault_time = fabric_.now();
    fabric_.Inject(action, target);
    fabric_.RunFor(10 * kProbePeriod + 2 * gap_);
    EXPECT_LT(ToSeconds(last_use_time - fault_time), ToSeconds(10 * kProbePeriod));
    fabric_.Inject(repair, target);
  }
}

TEST_P(LateBatchTest, LeavesFailoverToBeJudged) {
  const SimulationResult result =
      fabric_.Simulate(MakeRackMesh(fabric_.topology(), 2e6, 900ms),
                       "0.02,cut,tor-2-0:agg-2-0,\n0.05,heal,tor-2-0:agg-2-0,\n"
                       "0.06,cut,tor-0-0:agg-0-1,\n0.09,heal,tor-0-0:agg-0-1,\n"
                       "0.13,cut,tor-1-0:agg-1-0,\n0.16,heal,tor-1-0:agg-1-0,\n"
                       "0.2,kill,agg-0-0,\n0.4,pause,agg-1-0,\n0.6,cut-one-way,tor-2-0:agg-2-0,");
  EXPECT_TRUE(IsLossless(result));
  const FailoverStatistics& statistics = result.run.verdicts.failover;
  // A wire that has been idle for 10 periods has nothing to fail over, so only some faults count.
  EXPECT_GE(statistics.fault_count, gap_ < 10 * kProbePeriod ? 3 : 2);
  EXPECT_EQ(statistics.judged_fault_count, statistics.fault_count);
}

// The three faults of a run fall into different thirds of the longest gap, so that one of them
// finds recent data on its wires.
TEST_P(LateBatchTest, LeavesEachKindOfFaultToBeJudged) {
  for (const std::string_view rows :
       {"0.1,kill,agg-0-0,\n0.14,kill,agg-1-0,\n0.18,kill,agg-2-0,",
        "0.1,pause,agg-0-0,\n0.14,pause,agg-1-0,\n0.18,pause,agg-2-0,",
        "0.1,cut-one-way,tor-0-0:agg-0-0,\n0.14,cut-one-way,tor-1-0:agg-1-0,\n"
        "0.18,cut-one-way,tor-2-0:agg-2-0,"}) {
    SCOPED_TRACE(rows);
    TestFabric fabric(fabric_.topology());
    DelayBatchesAfterConvergence(fabric);
    const SimulationResult result =
        fabric.Simulate(MakeRackMesh(fabric.topology(), 2e6, 250ms), rows);
    EXPECT_TRUE(IsLossless(result));
    const FailoverStatistics& statistics = result.run.verdicts.failover;
    EXPECT_GE(statistics.fault_count, 1);
    EXPECT_EQ(statistics.judged_fault_count, statistics.fault_count);
  }
}

std::string FormatLateTier(const testing::TestParamInfo<LateBatchTest::ParamType>& info) {
  const std::string_view pattern = std::get<0>(info.param);
  return fmt::format("{}_{}", pattern == "*" ? "all" : pattern.substr(0, 3),
                     std::get<1>(info.param));
}

INSTANTIATE_TEST_SUITE_P(Tiers, LateBatchTest,
                         testing::Combine(testing::Values("tor-*", "agg-*", "*"),
                                          testing::Values(3, 6, 12, 30)),
                         FormatLateTier);

TEST(HeartbeatTest, HealthyFabricSendsNone) {
  TestFabric fabric(BuildTestClos());
  size_t count = 0;
  fabric.SetDatagramFilter([&](DatagramTrain& train) { count += IsHeartbeat(train.bytes); });
  EXPECT_TRUE(IsLossless(fabric.Simulate(MakeRackMesh(fabric.topology(), 10e6, 200ms))));
  EXPECT_EQ(count, 0);
}

TEST(HeartbeatTest, LateSwitchesSendOneOnEachLinkInTwoPeriodsAndThenStop) {
  TestFabric fabric(BuildTestClos());
  fabric.WaitUntilConverged();
  DelayBatches(fabric, "*", 20ms);
  fabric.RunFor(40ms);
  size_t count = 0;
  fabric.SetDatagramFilter([&](DatagramTrain& train) { count += IsHeartbeat(train.bytes); });
  fabric.RunFor(200ms);
  // A heartbeat leaves up to a quarter of a period early.
  const size_t end_count = 2 * fabric.topology().links.size();
  EXPECT_GE(count, end_count * 200 / 2.5);
  EXPECT_LE(count, end_count * 200 / 1.75);
  fabric.model().duty_cycles.clear();
  fabric.RunFor(40ms);
  count = 0;
  fabric.RunFor(100ms);
  EXPECT_EQ(count, 0);
}

// Returns the heartbeats that one gap of `duration` between the batches of tor-0-0 causes.
size_t CountHeartbeatsOfOneGap(Duration duration) {
  TestFabric fabric(BuildTestClos());
  fabric.WaitUntilConverged();
  fabric.RunFor(100ms);
  size_t count = 0;
  fabric.SetDatagramFilter([&](DatagramTrain& train) { count += IsHeartbeat(train.bytes); });
  const WireService& service = fabric.GetSwitch("tor-0-0").shared_state().service();
  DelayBatches(fabric, "tor-0-0", 1s);
  fabric.RunFor(1500us);
  fabric.RunFor(service.last_time.Get() + duration - fabric.now());
  fabric.model().duty_cycles.clear();
  fabric.Inject("pause", "tor-0-0");
  fabric.Inject("resume", "tor-0-0");
  fabric.RunFor(100ms);
  EXPECT_EQ(CountLinkFailures(fabric), 0);
  return count;
}

TEST(HeartbeatTest, GapThatEndangersNoLinkCostsNone) {
  EXPECT_EQ(CountHeartbeatsOfOneGap(2200us), 0);
}

TEST(HeartbeatTest, GapOfFourPeriodsCostsOneRequestAndOneAnswerOnEachLink) {
  EXPECT_EQ(CountHeartbeatsOfOneGap(4ms), 2 * 2);
}

// The spines of its plane have no other hop into its pod, and the senders must learn of that.
TEST(HeartbeatTest, SwitchThatRarelyRunsGetsNoTransitTrafficUntilItRecovers) {
  TestFabric fabric(BuildTestClos());
  ScriptedHosts hosts(fabric);
  fabric.WaitUntilConverged();
  const auto count_packets = [&] {
    return fabric.GetWire("spine-0-0:agg-1-0").tx_data_packets.Get() +
           fabric.GetWire("spine-0-1:agg-1-0").tx_data_packets.Get();
  };
  const auto send_packets = [&](int round_count) {
    for (int round = 0; round < round_count; ++round) {
      hosts.Send(0, 4, 20);
      fabric.RunFor(10ms);
    }
  };
  DelayBatches(fabric, "agg-1-0", 100ms);
  fabric.RunFor(150ms);
  send_packets(40);
  EXPECT_EQ(count_packets(), 0);
  EXPECT_EQ(hosts.CountMissingPackets(), 0);
  EXPECT_EQ(CountLinkFailures(fabric), 0);
  fabric.model().duty_cycles.clear();
  fabric.RunFor(150ms);
  send_packets(10);
  EXPECT_GT(count_packets(), 0);
}

// The flags that it last sent may be out of date.
TEST(HeartbeatTest, HealedLinkOfALateSwitchWaitsForItsProbe) {
  TestFabric fabric(BuildTestClos());
  fabric.WaitUntilConverged();
  fabric.Inject("cut", kLink);
  fabric.RunFor(10ms);
  DelayBatches(fabric, "agg-0-0", 1s);
  fabric.RunFor(5ms);
  const TimePoint batch_time = fabric.GetSwitch("agg-0-0").shared_state().service().last_time.Get();
  fabric.Inject("heal", kLink);
  fabric.RunFor(50ms);
  ASSERT_EQ(fabric.GetSwitch("agg-0-0").shared_state().service().last_time.Get(), batch_time);
  EXPECT_GT(fabric.GetWire(kLink).last_heartbeat_time.Get(), fabric.now() - 3ms);
  EXPECT_EQ(fabric.GetLink(kLink).is_up.Get(), 0);
  EXPECT_EQ(fabric.GetLink("tor-0-1:agg-0-0").is_up.Get(), 1);
}

TEST(HeartbeatTest, LossAndDelayOfAWireApply) {
  for (const auto& [action, value] : {std::pair("set-loss", "1"), std::pair("set-delay", "20ms")}) {
    TestFabric fabric(BuildTestClos());
    fabric.WaitUntilConverged();
    DelayBatches(fabric, "agg-0-0", 30ms);
    fabric.RunFor(60ms);
    fabric.Inject(action, kLink, value);
    fabric.RunFor(10ms);
    EXPECT_EQ(fabric.GetLink(kLink).is_up.Get(), 0) << action;
  }
}

TEST(HeartbeatTest, ReplaysKeepNoDeadSwitchAlive) {
  TestFabric fabric(BuildTestClos({"hold_timeout=100ms"}));
  fabric.WaitUntilConverged();
  std::vector<DatagramTrain> trains;
  fabric.SetDatagramFilter([&](DatagramTrain& train) {
    if (IsHeartbeat(train.bytes)) trains.push_back(train);
  });
  DelayBatches(fabric, "tor-0-1", 30ms);
  fabric.RunFor(30ms);
  fabric.SetDatagramFilter({});
  ASSERT_FALSE(trains.empty());
  fabric.Inject("kill", "tor-0-1");
  const RouteTable& routes = fabric.GetSwitch("tor-0-0").core().routes();
  for (int period_index = 1; period_index <= 300; ++period_index) {
    for (DatagramTrain train : trains) {
      train.arrival_time = fabric.now();
      fabric.DeliverTrain(std::move(train));
    }
    fabric.RunFor(kProbePeriod);
    ASSERT_TRUE(period_index < 10 || fabric.GetLink("agg-0-0:tor-0-1").is_up.Get() == 0);
    ASSERT_TRUE(period_index < 120 || routes.GetStatus(1) == RouteStatus::kNone) << period_index;
  }
  EXPECT_GT(fabric.GetCounters("agg-0-0").ignored_datagrams[IgnoreReason::kReplay].Get(), 0);
}

TEST(HeartbeatTest, ChangedOnesAreIgnored) {
  TestFabric fabric(BuildTestClos());
  fabric.WaitUntilConverged();
  size_t count = 0;
  fabric.SetDatagramFilter([&](DatagramTrain& train) {
    // Each byte after the kind takes its turn.
    if (IsHeartbeat(train.bytes)) train.bytes[2 + count++ % (kHeartbeatSize - 2)] ^= 1;
  });
  DelayBatches(fabric, "agg-0-0", 30ms);
  fabric.RunFor(300ms);
  ASSERT_GT(count, kHeartbeatSize);
  EXPECT_EQ(fabric.GetWire(kLink).last_heartbeat_time.Get(), TimePoint());
  EXPECT_GT(fabric.GetCounters("tor-0-0").ignored_datagrams[IgnoreReason::kAuthentication].Get(),
            0);
}

}  // namespace
}  // namespace suvi
