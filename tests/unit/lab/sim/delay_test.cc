// Failover and delivery over links whose delay is, or becomes, several probe periods.
#include <fmt/format.h>

#include "lab/check/verdict_matchers.h"
#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"

namespace suvi {
namespace {

// From 20 ms on, the delay of `link` grows by half a period each period, as behind a queue.
std::string FormatDelayRamp(std::string_view link, int step_count) {
  std::string rows;
  for (int step = 1; step <= step_count; ++step) {
    rows += fmt::format("{},set-delay,{},{}us\n", (20 + step) / 1000.0, link, 500 * step);
  }
  return rows;
}

TEST(DelayedLinkTest, FailoverDoesNotWaitForADeadNeighborsQueuedDatagrams) {
  for (const int delayed_link_count : {1, 2}) {
    std::string fault_rows = "0.04,kill,spine-0-0,\n";
    for (int spine = 0; spine < delayed_link_count; ++spine) {
      fault_rows += FormatDelayRamp(fmt::format("agg-0-0:spine-0-{}", spine), 19);
    }
    TestFabric fabric(BuildTestClos());
    const SimulationResult result =
        fabric.Simulate(MakeRackMesh(fabric.topology(), 8e6, 100ms), fault_rows);
    EXPECT_TRUE(IsLossless(result));
    EXPECT_THAT(result.run.verdicts[Promise::kFailover], Passes());
  }
}

TEST(DelayedLinkTest, AutoProbePeriodKeepsFailoverOverLongLinks) {
  Topology topology = BuildTestClos();
  for (TopologyLink& link : topology.links) link.delay = 100ms;
  topology.settings.probe_period.reset();
  TestFabric fabric(ResolveSimulatedTopology(topology));
  const SimulationResult result =
      fabric.Simulate(MakeRackMesh(fabric.topology(), 1e6, 3s), "1.5,kill,agg-1-0,");
  EXPECT_TRUE(IsLossless(result));
  EXPECT_THAT(result.run.verdicts[Promise::kFailover], Passes());
}

Topology BuildTwoRacks(Duration link_delay) {
  Topology topology;
  const Rate rate = Rate::FromBitsPerSecond(kLinkBps);
  for (const char* name : {"a", "b"}) AddSwitch(topology, name, 1, rate);
  AddLink(topology, 0, 1, rate, link_delay);
  AssignHostAddresses(topology);
  ApplyTestSettings(topology, {});
  return topology;
}

TEST(DelayedLinkTest, LinkWithAConstantDelayIsNeverHeld) {
  for (const Duration delay : {3000us, 3700us, 4200us, 30000us}) {
    FlowTable flows;
    flows.AddFlow(MakeFlow(0, 1, 20e6, 200ms));
    const SimulationResult result = TestFabric(BuildTwoRacks(delay)).Simulate(flows);
    EXPECT_TRUE(IsLossless(result));
    EXPECT_EQ(result.run.evidence.fabric.totals.retransmitted, 0);
    EXPECT_LT(result.records.GetLongestDeliveryGap(), delay + 2 * kProbePeriod);
  }
}

// The topology gives buffers of 256 to 384 packets, which would carry under 20 Mbit/s.
TEST(DelayedLinkTest, WindowsAndBuffersFollowADelayThatTheTopologyLacks) {
  TestFabric fabric(BuildTwoRacks({}));
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 1, 80e6, 4s));
  const TrafficDriver hosts(fabric, flows, 1);
  fabric.Inject("set-delay", "a:b", "100ms");
  fabric.RunFor(3s);
  const Counter& delivered = fabric.GetCounters("b").delivered;
  const uint64_t old_count = delivered.Get();
  fabric.RunFor(1s);
  EXPECT_GT(8.0 * kDefaultPacketBytes * static_cast<double>(delivered.Get() - old_count), 72e6);
  EXPECT_LT(fabric.GetCounters("a").retransmitted.Get(), delivered.Get() / 1000);
}

TEST(DelayedLinkTest, OnlyLinkResumesWhenItsDelayStaysLong) {
  for (int step_count = 6; step_count <= 20; ++step_count) {
    FlowTable flows;
    flows.AddFlow(MakeFlow(0, 1, 2e6, 200ms));
    const SimulationResult result =
        TestFabric(BuildTwoRacks({})).Simulate(flows, FormatDelayRamp("a:b", step_count));
    EXPECT_TRUE(IsLossless(result));
    EXPECT_LT(result.records.GetLongestDeliveryGap(), 40 * kProbePeriod);
  }
}

}  // namespace
}  // namespace suvi
