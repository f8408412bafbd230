// Fabrics on a network that limits each machine's datagrams and each pair's rate.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "base/errors.h"
#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"
#include "lab/sim/underlay_queues.h"

namespace suvi {
namespace {

TEST(UnderlayQueuesTest, ChargesDatagramsAndBytesToTheMachineAndThePair) {
  // A datagram counts as 1,000 more bytes.
  const UnderlayLimits limits = ParseUnderlayLimits("8Mbit,1000,2Mbit");
  const TimePoint now(1s);
  UnderlayQueues queues;
  EXPECT_EQ(queues.Enqueue(limits, 1, 2, now, 2000, 1), now + 12ms);
  EXPECT_EQ(queues.Enqueue(limits, 1, 2, now, 0, 2), now + 20ms);
  // The pair needs 4 ms, but the machine has queued 5 ms already.
  EXPECT_EQ(queues.Enqueue(limits, 1, 3, now, 0, 1), now + 6ms);
  EXPECT_EQ(queues.Enqueue(limits, 2, 1, now, 0, 100), now + 400ms);
  EXPECT_EQ(queues.Enqueue(limits, 2, 1, now, 0, 1), std::nullopt);
  EXPECT_EQ(queues.Enqueue(limits, 2, 3, now, 0, 1), now + 101ms);
}

TEST(UnderlayQueuesTest, RefusesMalformedLimits) {
  for (const char* text : {"", "1Gbit,1000", "1Gbit,0,1Gbit", "0Mbit,1,1Gbit", "1Gbit,1,fast"}) {
    EXPECT_THROW(ParseUnderlayLimits(text), InputError) << text;
  }
}

// Each pod and each spine has a machine, so a pod's machine has four remote links.
Topology BuildDistributedClos(const std::vector<std::string>& settings) {
  Topology topology = BuildTestClos(settings);
  for (TopologySwitch& entry : topology.switches) {
    entry.endpoint.address = 0xc0000201 + entry.placement_group;
  }
  return topology;
}

// Runs a mesh of 200 ms that fills half of each sender's link, and returns its slowest flow's time.
Duration RunRackMesh(TestFabric& fabric) {
  const SimulationResult result =
      fabric.Simulate(MakeRackMesh(fabric.topology(), 0.1 * kLinkBps, 200ms));
  EXPECT_TRUE(IsLossless(result));
  return std::ranges::max(result.run.flows, {}, &FlowResult::finish).finish;
}

// Sending in every batch would need 40,000 datagrams a second, and once a period 4,000.
TEST(UnderlayLimitsTest, BatchesGrowUntilTheDatagramsFit) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    TestFabric fabric(BuildDistributedClos({}), {}, seed);
    fabric.model().underlay_limits = ParseUnderlayLimits("10Gbit,6000,10Gbit");
    EXPECT_LT(RunRackMesh(fabric), 200ms + 10 * kProbePeriod) << seed;
    EXPECT_EQ(fabric.GetLink("agg-0-0:spine-0-0").lost_datagrams.Get(), 0) << seed;
  }
}

// The configured probes alone would need 4,000 datagrams a second. A ToR has only local links.
TEST(UnderlayLimitsTest, EveryTierLeavesAnInfeasibleProbePeriodAndReturnsToIt) {
  TestFabric fabric(BuildDistributedClos({"max_probe_period=20ms"}));
  const auto count_idle_datagrams = [&] {
    fabric.RunFor(1s);
    const Counter& counter = fabric.GetWire("tor-0-0:agg-0-0").tx_datagrams;
    const uint64_t initial_count = counter.Get();
    fabric.RunFor(100 * kProbePeriod);
    return counter.Get() - initial_count;
  };
  fabric.model().underlay_limits = ParseUnderlayLimits("10Gbit,3000,10Gbit");
  fabric.model().underlay_delay = {{3ms, 4ms, 5ms}, {3ms, 4ms, 5ms}};
  EXPECT_LE(count_idle_datagrams(), 8);
  EXPECT_LT(RunRackMesh(fabric), 200ms + 2 * 20ms);
  EXPECT_EQ(fabric.GetLink("tor-0-0:agg-0-0").down_count.Get(), 0);

  fabric.model() = {};
  EXPECT_GE(count_idle_datagrams(), 99);
}

TEST(UnderlayLimitsTest, FlowsStartAsFastAfterAFallbackAsWithTheLongPeriodConfigured) {
  // The phases of the batches change one run's time by over a batch interval, so this is a mean.
  const auto run_flow = [](const std::vector<std::string>& settings) {
    constexpr int kSeedCount = 10;
    Duration total{};
    for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
      TestFabric fabric(BuildDistributedClos(settings), {}, seed);
      fabric.model().underlay_delay = {{6ms, 7ms, 8ms}, {6ms, 7ms, 8ms}};
      fabric.RunFor(1s);
      FlowTable flows;
      flows.AddFlow(MakeFlow(0, 4, kLinkBps, 200ms));
      total += fabric.Simulate(flows).run.flows.front().finish;
    }
    return total / kSeedCount;
  };
  EXPECT_LT(run_flow({"batch_interval=500us", "max_probe_period=24ms"}),
            run_flow({"batch_interval=12ms", "probe_period=24ms"}) + 12ms);
}

// In a stall all of a switch's remote links are down, and it must hold the records of them all.
TEST(UnderlayLimitsTest, StallsDiscardNoCopyForLackOfANextHop) {
  TestFabric fabric(
      BuildDistributedClos({"probe_period=24ms", "batch_interval=12ms", "transit_buffer=256"}));
  fabric.model().underlay_delay = {{2ms, 100ms, 300ms}, {2ms, 100ms, 300ms}};
  const SimulationResult result =
      fabric.Simulate(MakeRackMesh(fabric.topology(), 0.1 * kLinkBps, 4s));
  EXPECT_TRUE(IsLossless(result));
  EXPECT_EQ(result.run.evidence.fabric.totals.discarded[DiscardReason::kNoNextHop].Get(), 0);
}

// Each pod sends 120 Mbit/s to the next.
FlowTable MakePodRing(Duration duration) {
  FlowTable flows;
  for (HostIndex host = 0; host < 12; ++host) {
    flows.AddFlow(MakeFlow(host, (host + 4) % 12, 0.3 * kLinkBps, duration));
  }
  return flows;
}

// Returns the bit rate of the IP packets that the first pod's hosts receive during `duration`.
double MeasurePodGoodput(TestFabric& fabric, Duration duration) {
  const auto count_packets = [&] {
    return fabric.GetCounters("tor-0-0").delivered.Get() +
           fabric.GetCounters("tor-0-1").delivered.Get();
  };
  const uint64_t initial_count = count_packets();
  fabric.RunFor(duration);
  return 8.0 * 1428 * static_cast<double>(count_packets() - initial_count) / ToSeconds(duration);
}

// Headers, probes and acknowledgments take 12% of the limit.
TEST(UnderlayLimitsTest, SaturatedUnderlayKeepsItsLinksUpAndMostlyCarriesData) {
  TestFabric fabric(BuildDistributedClos({"underlay_mtu=1500", "max_probe_period=1ms"}));
  const FlowTable flows = MakePodRing(3s);
  TrafficDriver hosts(fabric, flows, 1);
  fabric.model().underlay_limits = ParseUnderlayLimits("60Mbit,1000000,10Gbit");
  fabric.RunFor(100ms);
  const LinkCounters& link = fabric.GetLink("agg-0-0:spine-0-0");
  const uint64_t initial_down_count = link.down_count.Get();
  EXPECT_GT(MeasurePodGoodput(fabric, 500ms), 0.8 * 60e6);
  EXPECT_EQ(link.down_count.Get(), initial_down_count);

  fabric.model().underlay_limits.reset();
  fabric.RunFor(50 * kProbePeriod);
  EXPECT_GT(MeasurePodGoodput(fabric, 50ms), 120e6) << "the limit must end with its cause";
}

TEST(KnownIssueTest, UnderlayThatCarriesAnEighthOfTheLoadKeepsItsLinksUp) {
  TestFabric fabric(BuildDistributedClos({"underlay_mtu=1500", "max_probe_period=1ms"}));
  const FlowTable flows = MakePodRing(2s);
  TrafficDriver hosts(fabric, flows, 1);
  fabric.model().underlay_limits = ParseUnderlayLimits("16Mbit,1000000,10Gbit");
  fabric.RunFor(300ms);
  const LinkCounters& link = fabric.GetLink("agg-0-0:spine-0-0");
  const uint64_t initial_down_count = link.down_count.Get();
  fabric.RunFor(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(link.down_count.Get(), initial_down_count), "down_count");
}

TEST(UnderlayLimitsTest, LongerPathBetweenMachinesLeavesNoLimit) {
  TestFabric fabric(BuildDistributedClos({"underlay_mtu=1500", "max_probe_period=1ms"}));
  const FlowTable flows = MakePodRing(1s);
  TrafficDriver hosts(fabric, flows, 1);
  fabric.RunFor(50ms);
  for (const char* link :
       {"agg-0-0:spine-0-0", "agg-0-0:spine-0-1", "agg-0-1:spine-1-0", "agg-0-1:spine-1-1"}) {
    fabric.Inject("set-delay", link, "1.5ms");
  }
  EXPECT_GT(MeasurePodGoodput(fabric, 100ms), 0.95 * 120e6);
  EXPECT_GT(MeasurePodGoodput(fabric, 100ms), 120e6);
}

// Returns the packets that tor-0-0 delivers during `duration`.
uint64_t CountDeliveries(TestFabric& fabric, Duration duration) {
  const Counter& counter = fabric.GetCounters("tor-0-0").delivered;
  const uint64_t initial_count = counter.Get();
  fabric.RunFor(duration);
  return counter.Get() - initial_count;
}

// tor-0-0 and tor-1-0 exchange 200 packets a second in each direction.
FlowTable MakeLightExchange(Duration duration) {
  constexpr double kRateBps = 200 * 8 * 1428;
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 4, kRateBps, duration));
  flows.AddFlow(MakeFlow(4, 0, kRateBps, duration));
  return flows;
}

// A pod's probes need 4,000 datagrams a second, and a spine's stream to a dead pod 20,000.
TEST(UnderlayLimitsTest, HeartbeatsToADeadMachineLeaveTheUnderlayToTheSurvivors) {
  TestFabric fabric(BuildDistributedClos({"max_probe_period=1ms", "hold_timeout=100ms"}));
  const FlowTable flows = MakeLightExchange(4s);
  TrafficDriver hosts(fabric, flows, 1);
  fabric.model().underlay_limits = ParseUnderlayLimits("10Gbit,8000,10Gbit");
  fabric.RunFor(200ms);
  for (const char* name : {"tor-2-0", "tor-2-1", "agg-2-0", "agg-2-1"}) fabric.Inject("kill", name);
  for (int window = 0; window < 20; ++window) {
    // Of 20, a delay of 10 probe periods can move two into the next window.
    EXPECT_GE(CountDeliveries(fabric, 100ms), 18) << window;
  }
  EXPECT_EQ(fabric.GetLink("agg-0-0:spine-0-0").down_count.Get(), 0);
}

// The queues of 250 ms fill while the underlay carries a quarter of the probes. Before and after,
// the probes and the load take 70% of it.
TEST(UnderlayLimitsTest, ProbesLetAFullQueueDrainOnceTheUnderlayHasRoom) {
  TestFabric fabric(BuildDistributedClos({"max_probe_period=1ms", "hold_timeout=500ms"}));
  const FlowTable flows = MakeLightExchange(2s);
  TrafficDriver hosts(fabric, flows, 1);
  const UnderlayLimits limits = ParseUnderlayLimits("10Gbit,6500,10Gbit");
  fabric.model().underlay_limits = limits;
  fabric.RunFor(400ms);
  fabric.model().underlay_limits = ParseUnderlayLimits("10Gbit,1000,10Gbit");
  fabric.RunFor(300ms);
  fabric.model().underlay_limits = limits;
  // The spare 30% would drain a queue in 830 ms.
  fabric.RunFor(830ms);
  EXPECT_GE(CountDeliveries(fabric, 100ms), 18);
  EXPECT_LT(fabric.GetLink("agg-0-0:spine-0-0").round_trip.Get(), 2 * kProbePeriod);
}

// A pod's probes need 4,000 datagrams a second, and get 3,000. At half their rate, the rest would
// carry 333 full packets, of which half are for each rack.
class SaturatedFabric {
 public:
  static constexpr uint64_t kMinRackPacketCount = 333 / 2 / 2;

  explicit SaturatedFabric(uint64_t seed)
      : fabric_(BuildDistributedClos({"underlay_mtu=576", "max_probe_period=1ms"}), {}, seed) {
    fabric_.RunFor(50ms);
    fabric_.model().underlay_limits = ParseUnderlayLimits("10Gbit,3000,10Gbit");
    fabric_.RunFor(1s);
  }

  TestFabric& fabric() { return fabric_; }

  // Returns the packets that each rack receives in the next second.
  std::vector<uint64_t> CountRackDeliveries() {
    const std::vector<uint64_t> initial_counts = GetDeliveredCounts();
    fabric_.RunFor(1s);
    std::vector<uint64_t> counts = GetDeliveredCounts();
    std::ranges::transform(counts, initial_counts, counts.begin(), std::minus());
    return counts;
  }

 private:
  static FlowTable MakeFlows() {
    FlowTable flows;
    for (HostIndex host = 0; host < 12; host += 2) {
      flows.AddFlow(MakeFlow(host, (host + 5) % 12, 0.4 * kLinkBps, 3s));
    }
    return flows;
  }

  std::vector<uint64_t> GetDeliveredCounts() {
    std::vector<uint64_t> counts;
    for (const char* name : {"tor-0-0", "tor-0-1", "tor-1-0", "tor-1-1", "tor-2-0", "tor-2-1"})
      counts.push_back(fabric_.GetCounters(name).delivered.Get());
    return counts;
  }

  TestFabric fabric_;
  FlowTable flows_ = MakeFlows();
  TrafficDriver hosts_{fabric_, flows_, 1};
};

TEST(UnderlayLimitsTest, SaturatedUnderlayCarriesDataBesideTheProbes) {
  SaturatedFabric saturated(1);
  const std::vector<uint64_t> counts = saturated.CountRackDeliveries();
  const uint64_t mean_count = std::reduce(counts.begin(), counts.end()) / counts.size();
  EXPECT_GE(mean_count, SaturatedFabric::kMinRackPacketCount);

  TestFabric& fabric = saturated.fabric();
  fabric.model().underlay_limits.reset();
  fabric.RunFor(500ms);
  EXPECT_GT(MeasurePodGoodput(fabric, 100ms), 0.75 * kLinkBps)
      << "the limit must end with its cause";
}

TEST(KnownIssueTest, SaturatedUnderlayCarriesEachRacksShareBesideTheProbes) {
  uint64_t min_rack_count = UINT64_MAX;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const std::vector<uint64_t> counts = SaturatedFabric(seed).CountRackDeliveries();
    min_rack_count = std::min(min_rack_count, std::ranges::min(counts));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(min_rack_count, SaturatedFabric::kMinRackPacketCount),
                          "min_rack_count");
}

}  // namespace
}  // namespace suvi
