// A slow machine or network costs time in proportion to its slowness, and nothing more.
#include <fmt/format.h>

#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

struct SlowTier {
  const char* name_pattern;
  // How many switches of a shortest path between pods match.
  int switches_per_path;
};

// The tier, the gap in probe periods, and whether the switches stall together.
class SlowTierTest : public testing::TestWithParam<std::tuple<SlowTier, int, SlicePhases>> {
 protected:
  SimulationResult Simulate(const FlowTable& flows, uint64_t seed) const {
    TestFabric fabric(BuildTestClos(), {}, seed);
    fabric.SetSlow(tier_.name_pattern, gap_, {}, std::get<2>(GetParam()));
    SimulationResult result = fabric.Simulate(flows);
    EXPECT_TRUE(IsLossless(result));
    EXPECT_EQ(fabric.CountSessionResets(), 0);
    return result;
  }

  // A packet and its completion notice each wait up to one gap at every slow switch. All else on
  // their way takes under 3 periods.
  [[nodiscard]] Duration GetRoundTripBound() const {
    return 2 * tier_.switches_per_path * gap_ + 3 * kProbePeriod;
  }

  const SlowTier tier_ = std::get<0>(GetParam());
  const Duration gap_ = std::get<1>(GetParam()) * kProbePeriod;
};

TEST_P(SlowTierTest, LonePacketsAreLateOnlyByTheGaps) {
  // Each pair of pods, at start times that cover the gap.
  FlowTable flows;
  for (HostIndex index = 0; index < 12; ++index) {
    flows.AddFlow({.start = index * (gap_ / 5 + 170us),
                   .size_bytes = 1000,
                   .source = index,
                   .destination = (index + 4 + index % 2 * 4) % 12});
  }
  // The seed sets the phases of the probes against those of the gaps.
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    const SimulationResult result = Simulate(flows, seed);
    // Every path falls silent, so a request and its answer precede the packet, and the notice.
    EXPECT_LE(result.run.flow_statistics.completion_seconds.max,
              ToSeconds(3 * GetRoundTripBound()));
  }
}

TEST_P(SlowTierTest, SteadyFlowsLoseNothingAndNeverStop) {
  // 20 packets for each flow in each gap, for two round trips.
  const double rate_bps = 20 * kDefaultPacketBytes * 8 / ToSeconds(gap_);
  FlowTable flows;
  for (HostIndex source = 0; source < 12; source += 2) {
    flows.AddFlow(MakeFlow(source, (source + 5) % 12, rate_bps, 2 * GetRoundTripBound()));
  }
  const SimulationResult result = Simulate(flows, /*seed=*/1);
  // A sender whose window is full waits for one round trip. If it and its silent paths are all
  // slow, its request for an answer can add another.
  const int round_trip_count = std::string_view(tier_.name_pattern) == "*" ? 2 : 1;
  EXPECT_LE(ToSeconds(result.records.GetLongestDeliveryGap()),
            ToSeconds(round_trip_count * GetRoundTripBound()));
}

std::string FormatSlowTier(const testing::TestParamInfo<SlowTierTest::ParamType>& info) {
  const auto [tier, gap_periods, phases] = info.param;
  const std::string_view pattern = tier.name_pattern;
  return fmt::format("{}_{}_{}", pattern == "*" ? "all" : pattern.substr(0, pattern.find('-')),
                     gap_periods, phases == SlicePhases::kEqual ? "together" : "unrelated");
}

INSTANTIATE_TEST_SUITE_P(
    Tiers, SlowTierTest,
    testing::Combine(testing::Values(SlowTier{"tor-*", 2}, SlowTier{"agg-*", 2},
                                     SlowTier{"spine-*", 1}, SlowTier{"*", 5}),
                     testing::Values(6, 12, 100),
                     testing::Values(SlicePhases::kUnrelated, SlicePhases::kEqual)),
    FormatSlowTier);

// bench/underlay_delay.py measures the same on the reference shape.
class DelaySpikeTest : public testing::Test {
 protected:
  static Topology BuildTopology() {
    Topology topology = BuildTestClos({"probe_period=11ms", "batch_interval=2800us"});
    PlaceOnMachines(topology, 8);
    return topology;
  }

  SimulationResult Simulate(std::string_view fault_rows) {
    fabric_.model().underlay_delay = kHeavyTailedDelays;
    return fabric_.Simulate(MakeRackMesh(fabric_.topology(), 1e6, 10s), fault_rows);
  }

  TestFabric fabric_{BuildTopology()};
};

TEST_F(DelaySpikeTest, CostsNoSessionAndFewCopies) {
  const SimulationResult result = Simulate("");
  EXPECT_TRUE(IsLossless(result));
  EXPECT_EQ(fabric_.CountSessionResets(), 0);
  EXPECT_LT(result.run.evidence.fabric.totals.retransmitted,
            0.003 * result.run.evidence.hosts.packets.sent);
}

TEST_F(DelaySpikeTest, CutsAndPausesBreakNoPromiseAndResetNoSession) {
  // Copies that enter the cut link or go to the paused spine must be resent.
  struct FailedWire {
    const Counter* counter;
    Duration begin;
    uint64_t previous_count = 0;
  };
  std::vector<FailedWire> wires;
  for (const char* name : {"tor-0-0:agg-0-1", "agg-0-1:tor-0-0"}) {
    wires.push_back({&fabric_.GetWire(name).tx_data_packets, 2s});
  }
  for (const char* name : {"agg-0-1:spine-1-0", "agg-1-1:spine-1-0", "agg-2-1:spine-1-0"}) {
    wires.push_back({&fabric_.GetWire(name).tx_data_packets, 6s});
  }
  uint64_t lost_count = 0;
  const TimePoint start_time = fabric_.now();
  fabric_.SetBatchObserver([&](const SimulatedSwitch& /*process*/) {
    const Duration time = fabric_.now() - start_time;
    for (FailedWire& wire : wires) {
      const uint64_t count = wire.counter->Get();
      if (time >= wire.begin && time < wire.begin + 2s) lost_count += count - wire.previous_count;
      wire.previous_count = count;
    }
  });
  const SimulationResult result = Simulate(
      "2,cut,tor-0-0:agg-0-1,\n4,heal,tor-0-0:agg-0-1,\n6,pause,spine-1-0,\n8,resume,spine-1-0,");
  EXPECT_TRUE(IsLossless(result));
  EXPECT_EQ(fabric_.CountSessionResets(), 0);
  EXPECT_LT(result.run.evidence.fabric.totals.retransmitted,
            lost_count + 0.003 * result.run.evidence.hosts.packets.sent);
}

}  // namespace
}  // namespace suvi
