#include "lab/sim/test_fabric.h"
#include "lab/sim/traffic_driver.h"

namespace suvi {
namespace {

// Racks a and b, with one host of 1 Gbit/s each, joined through the switch m.
Topology BuildLine(double first_bps, double second_bps, Duration delay = kDefaultLinkDelay) {
  Topology topology;
  for (const char* name : {"a", "b"}) AddSwitch(topology, name, 1, Rate::FromBitsPerSecond(1e9));
  AddSwitch(topology, "m");
  AddLink(topology, 0, 2, Rate::FromBitsPerSecond(first_bps), delay);
  AddLink(topology, 2, 1, Rate::FromBitsPerSecond(second_bps), delay);
  AssignHostAddresses(topology);
  ApplyTestSettings(topology, {});
  return topology;
}

class SaturatedLine {
 public:
  explicit SaturatedLine(Topology topology) : fabric_(std::move(topology)) {}

  TestFabric& fabric() { return fabric_; }

  // Lets the window settle, and then returns the bit/s on the wire from m to b.
  double MeasureRate() {
    fabric_.RunFor(50ms);
    const Counter& byte_count = fabric_.GetWire("m:b").tx_bytes;
    const uint64_t before = byte_count.Get();
    fabric_.RunFor(200ms);
    return 8.0 * (byte_count.Get() - before) / ToSeconds(200ms);
  }

 private:
  static FlowTable MakeFlows() {
    FlowTable flows;
    flows.AddFlow(MakeFlow(0, 1, 1e9, 10s));
    return flows;
  }

  TestFabric fabric_;
  const FlowTable flows_ = MakeFlows();
  TrafficDriver traffic_{fabric_, flows_, 1};
};

TEST(LinkRateTest, IsWithinTwoPercentBeforeAndAfterSetRate) {
  SaturatedLine line(BuildLine(kLinkBps, kLinkBps));
  EXPECT_NEAR(line.MeasureRate(), kLinkBps, 0.02 * kLinkBps);
  line.fabric().Inject("set-rate", "m:b", "25Mbit");
  EXPECT_NEAR(line.MeasureRate(), 25e6, 0.02 * 25e6);
}

TEST(LinkRateTest, StepDownFromGigabitDiscardsNothing) {
  SaturatedLine line(BuildLine(1e9, kLinkBps));
  EXPECT_NEAR(line.MeasureRate(), kLinkBps, 0.02 * kLinkBps);
  EXPECT_EQ(line.fabric().GetCounters("m").discarded.GetTotal(), 0);
}

TEST(LinkRateTest, ResumedSwitchReportsTheStallAndSendsNoBurst) {
  SaturatedLine line(BuildLine(1e9, kLinkBps));
  TestFabric& fabric = line.fabric();
  fabric.RunFor(50ms);
  fabric.Inject("pause", "m");
  fabric.RunFor(1s);
  const uint64_t before = fabric.GetWire("m:b").tx_bytes.Get();
  fabric.Inject("resume", "m");
  fabric.RunFor(10ms);
  // The shaper makes up for at most one period, and overdraws by one packet.
  const double allowance = kLinkBps / 8 * ToSeconds(10ms + kProbePeriod + kBatchInterval) + 1600;
  EXPECT_LE(fabric.GetWire("m:b").tx_bytes.Get() - before, allowance);
  Duration longest_stall{};
  fabric.GetCounters("m").events.ReadFrom(0, [&](const Event& event) {
    if (event.kind == EventKind::kStall) longest_stall = std::max(longest_stall, event.duration);
  });
  EXPECT_GE(longest_stall, 1s);
  EXPECT_NEAR(line.MeasureRate(), kLinkBps, 0.02 * kLinkBps);
}

TEST(LinkDelayTest, AddsAtMostTwoBatchIntervals) {
  constexpr Duration kDelay = 2ms;
  // The ToRs' first answers take a round trip, for which only a flow that starts at 5 ms waits.
  for (const auto& [start, round_trip_count] : {std::pair{5ms, 2}, std::pair{15ms, 1}}) {
    SCOPED_TRACE(start.count());
    TestFabric fabric(BuildLine(1e9, 1e9, kDelay));
    FlowTable flows;
    flows.AddFlow({.start = start, .size_bytes = 100, .source = 0, .destination = 1});
    const SimulationResult result = fabric.Simulate(flows);
    ASSERT_TRUE(IsLossless(result));
    // The packet crosses two links, and so does the completion notice.
    EXPECT_GE(result.run.flows[0].GetCompletionTime(), 4 * kDelay);
    EXPECT_LE(result.run.flows[0].GetCompletionTime(),
              round_trip_count * 4 * (kDelay + 2 * kBatchInterval));
  }
}

}  // namespace
}  // namespace suvi
