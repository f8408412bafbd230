#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"

namespace suvi {
namespace {

struct FailoverCase {
  const char* name;
  const char* fault_rows;
  // The longest path that is needed afterwards, in links.
  uint32_t hop_count = 4;
};

class FailoverTest : public testing::TestWithParam<FailoverCase> {};

TEST_P(FailoverTest, AvoidsTheFailedHopWithinTenPeriodsAndLosesNothing) {
  TestFabric fabric(BuildTestClos());
  const SimulationResult result =
      fabric.Simulate(MakeRackMesh(fabric.topology(), 8e6, 60ms), GetParam().fault_rows);
  const Verdicts& verdicts = result.run.verdicts;
  ASSERT_TRUE(IsLossless(result));
  EXPECT_EQ(verdicts[Promise::kFailover].outcome, Outcome::kPass);
  EXPECT_LE(verdicts.failover.longest, 10 * kProbePeriod);
  EXPECT_GE(result.run.evidence.fabric.max_hop_count, GetParam().hop_count);
  // Detection takes 5 periods, and repair one reordering window and two round trips.
  EXPECT_LE(result.records.GetLongestDeliveryGap(), 20 * kProbePeriod);
  RecordProperty("failover_periods",
                 std::to_string(verdicts.failover.longest / (1.0 * kProbePeriod)));
  RecordProperty("gap_periods",
                 std::to_string(result.records.GetLongestDeliveryGap() / (1.0 * kProbePeriod)));
}

constexpr auto kFailoverCases = std::to_array<FailoverCase>({
    {"KilledSpine", "0.02,kill,spine-0-0,"},
    {"PausedSpine", "0.02,pause,spine-0-0,"},
    {"KilledAggregationSwitch", "0.02,kill,agg-1-0,"},
    {"PausedAggregationSwitch", "0.02,pause,agg-1-0,"},
    {"CutSpineLink", "0.02,cut,agg-0-0:spine-0-0,"},
    {"OneUplinkLeft", "0.02,cut,tor-0-0:agg-0-0,"},
    {"OneWayCutUp", "0.02,cut-one-way,tor-0-0:agg-0-0,"},
    {"OneWayCutDown", "0.02,cut-one-way,agg-0-0:tor-0-0,"},
    {"OneWayCutAtSpine", "0.02,cut-one-way,spine-1-1:agg-2-1,"},
    {"DeadPlane", "0.02,kill,spine-0-0,\n0.02,kill,spine-0-1,"},
    {"RacksShareNoPlane", "0.02,cut,tor-0-0:agg-0-0,\n0.02,cut,tor-1-0:agg-1-1,", 6},
    {"RacksShareAPlaneButNoSpine",
     "0.02,cut,tor-0-0:agg-0-1,\n0.02,cut,tor-1-0:agg-1-1,\n"
     "0.02,cut,agg-0-0:spine-0-0,\n0.02,cut,agg-1-0:spine-0-1,",
     6},
});

INSTANTIATE_TEST_SUITE_P(Faults, FailoverTest, testing::ValuesIn(kFailoverCases),
                         [](const auto& instance) { return instance.param.name; });

// Without the explicit infinity, two neighbors count up to 16 through each other.
TEST(RoutingTest, WithdrawsADeadRackWithoutCountingToInfinity) {
  Topology topology;
  const Rate rate = Rate::FromBitsPerSecond(kLinkBps);
  for (const char* name : {"a", "b", "c"}) AddSwitch(topology, name, 1, rate);
  AddLink(topology, 0, 1, rate, kProbePeriod);
  AddLink(topology, 1, 2, rate, kProbePeriod);
  AssignHostAddresses(topology);
  ApplyTestSettings(topology, {});
  TestFabric fabric(topology);
  fabric.Inject("kill", "a");
  // The last probe's delay, the dead interval, and the withdrawal's delay.
  fabric.RunFor((1 + kDeadIntervalPeriods + 1) * kProbePeriod + 5 * kBatchInterval);
  EXPECT_EQ(fabric.GetCounters("b").reachable_rack_count.Get(), 2);
  EXPECT_EQ(fabric.GetCounters("c").reachable_rack_count.Get(), 2);
}

TEST(PauseTest, SpineThatResumesWithFullQueuesReordersOnlyWithoutTheEdgeOrdering) {
  const auto run = [](const std::vector<std::string>& settings) {
    TestFabric fabric(BuildTestClos(settings));
    return fabric.Simulate(MakeRackMesh(fabric.topology(), 15e6, 80ms),
                           "0.02,pause,spine-0-0,\n0.024,resume,spine-0-0,\n"
                           "0.03,pause,spine-1-0,\n0.06,resume,spine-1-0,");
  };
  EXPECT_TRUE(IsLossless(run({"policy=hula"})));
  const SimulationResult unordered = run({"policy=hula", "unsafe_disable_ordering=true"});
  EXPECT_EQ(unordered.run.verdicts[Promise::kOrder].outcome, Outcome::kFail);
}

TEST(PauseTest, TorThatPausesForLessThanHoldTimeoutLosesNothing) {
  TestFabric fabric(BuildTestClos({"hold_timeout=100ms"}));
  EXPECT_TRUE(IsLossless(fabric.Simulate(MakeRackMesh(fabric.topology(), 8e6, 40ms),
                                         "0.02,pause,tor-0-0,\n0.119,resume,tor-0-0,")));
}

class DegradedLinkTest : public testing::Test {
 protected:
  uint64_t CountPackets(Duration duration) {
    const uint64_t before = wire_.tx_data_packets.Get();
    fabric_.RunFor(duration);
    return wire_.tx_data_packets.Get() - before;
  }

  static constexpr const char* kLink = "agg-0-0:spine-0-0";
  TestFabric fabric_{BuildTestClos()};
  const FlowTable flows_ = MakeRackMesh(fabric_.topology(), 8e6, 2s);
  TrafficDriver traffic_{fabric_, flows_, 1};
  const WireCounters& wire_ = fabric_.GetWire(kLink);
};

TEST_F(DegradedLinkTest, LossyLinkIsAvoidedUntilItRecovers) {
  const uint64_t healthy_count = CountPackets(100ms);
  fabric_.Inject("set-loss", kLink, "0.1");
  fabric_.RunFor(30ms);
  EXPECT_LT(CountPackets(100ms), healthy_count / 5);
  fabric_.Inject("set-loss", kLink, "0");
  fabric_.RunFor(50ms);
  EXPECT_GT(CountPackets(100ms), healthy_count * 2 / 3);
}

TEST_F(DegradedLinkTest, OnlyALinkThatIsLossierThanItsPeersIsAvoided) {
  const Topology& topology = fabric_.topology();
  for (const TopologyLink& link : topology.links) {
    fabric_.ApplyFault({{}, FaultAction::kSetLoss, link.switches[0], link.switches[1], 0.01});
  }
  fabric_.RunFor(200ms);
  constexpr size_t kSampleCount = 40;
  size_t degraded_count = 0;
  for (size_t sample = 0; sample < kSampleCount; ++sample) {
    fabric_.RunFor(10ms);
    for (const SimulatedSwitch& process : fabric_.switches()) {
      for (size_t port = 0; port < process.config().ports.size(); ++port) {
        degraded_count += process.shared_state().counters().links[port].is_degraded.Get();
      }
    }
  }
  EXPECT_LT(degraded_count, 2 * topology.links.size() * kSampleCount / 50);

  // The time to detection depends on which datagrams are lost, so one trial is too noisy.
  uint64_t usual_count = 0;
  uint64_t lossy_count = 0;
  for (int trial = 0; trial < 5; ++trial) {
    usual_count += CountPackets(100ms);
    // A link that is still avoided would pass the trial without a detection.
    EXPECT_EQ(fabric_.GetLink(kLink).is_degraded.Get(), 0) << "trial " << trial;
    fabric_.Inject("set-loss", kLink, "0.1");
    fabric_.RunFor(30ms);
    lossy_count += CountPackets(100ms);
    fabric_.Inject("set-loss", kLink, "0.01");
    fabric_.RunFor(50ms);
  }
  EXPECT_GT(usual_count, 0);
  EXPECT_LT(lossy_count, usual_count / 5);
}

TEST_F(DegradedLinkTest, FlappingLinkIsAvoidedWhileItIsUp) {
  uint64_t count = 0;
  for (int flap = 0; flap < 5; ++flap) {
    fabric_.Inject("cut", kLink);
    fabric_.RunFor(8ms);
    fabric_.Inject("heal", kLink);
    count = CountPackets(10ms);
    if (flap == 0) {
      EXPECT_GT(count, 0);
    }
  }
  EXPECT_EQ(fabric_.GetLink(kLink).is_up.Get(), 1);
  EXPECT_EQ(count, 0);
}

TEST(LossyLinkTest, CarriesTrafficWhenItIsTheOnlyPath) {
  TestFabric fabric(BuildTestClos());
  EXPECT_TRUE(
      IsLossless(fabric.Simulate(MakeRackMesh(fabric.topology(), 4e6, 60ms),
                                 "0,cut,tor-0-0:agg-0-0,\n0,set-loss,tor-0-0:agg-0-1,0.2")));
}

// No later packet reveals such a loss, so only the retry timer repairs it.
TEST(LossyFabricTest, LonePacketsOnIdlePathsAreRetriedWithLittleBackoff) {
  FlowTable flows;
  for (HostIndex source = 0; source < 12; ++source) {
    for (HostIndex offset = 4; offset < 8; ++offset) {
      flows.AddFlow(MakeFlow(source, (source + offset) % 12, 1e6, 1ms, 10ms));
    }
  }
  Duration total_completion_time{};
  int flow_count = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    TestFabric fabric(BuildTestClos(), {}, seed);
    for (const TopologyLink& link : fabric.topology().links) {
      fabric.ApplyFault({{}, FaultAction::kSetLoss, link.switches[0], link.switches[1], 0.2});
    }
    const SimulationResult result = fabric.Simulate(flows);
    ASSERT_TRUE(IsLossless(result));
    for (const SenderRecord& sender : result.records.senders) {
      total_completion_time += sender.finish - sender.scheduled_start;
      ++flow_count;
    }
  }
  EXPECT_LT(ToSeconds(total_completion_time / flow_count), 0.15);
}

}  // namespace
}  // namespace suvi
