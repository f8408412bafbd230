#include <gmock/gmock.h>

#include <algorithm>

#include "core/config/values.h"
#include "lab/sim/record_filter.h"
#include "lab/sim/test_fabric.h"

namespace suvi {
namespace {

std::vector<TimePoint> RecordBatchTimes(TestFabric& fabric, std::string_view name) {
  std::vector<TimePoint> times;
  fabric.SetBatchObserver([&](const SimulatedSwitch& process) {
    if (process.config().name == name) times.push_back(fabric.now());
  });
  fabric.RunFor(120ms);
  fabric.SetBatchObserver({});
  return times;
}

TEST(DutyCycleTest, SlowSwitchRunsOneBatchInEachPeriod) {
  TestFabric fabric(BuildTestClos());
  fabric.SetSlow("AGG-*", 12ms);
  fabric.RunFor(12ms);
  EXPECT_EQ(RecordBatchTimes(fabric, "agg-1-0").size(), 10);
  EXPECT_GE(RecordBatchTimes(fabric, "tor-1-0").size(), 10);
}

TEST(DutyCycleTest, RunsOnlyInItsSlices) {
  const DutyCycle duty_cycle{.period = 60ms, .run_time = 3ms, .phase = 10ms};
  EXPECT_EQ(duty_cycle.GetNextRunTime(TimePoint(5ms)), TimePoint(10ms));
  EXPECT_EQ(duty_cycle.GetNextRunTime(TimePoint(12ms)), TimePoint(12ms));
  EXPECT_EQ(duty_cycle.GetNextRunTime(TimePoint(14ms)), TimePoint(70ms));
}

TEST(DutyCycleTest, OnlyAGroupSharesItsPhase) {
  const Topology topology = BuildTestClos();
  MachineModel model;
  SetDutyCycle(model, topology, "tor-0-*", {.period = 60ms}, SlicePhases::kEqual);
  SetDutyCycle(model, topology, "tor-1-*", {.period = 60ms});
  EXPECT_EQ(model.duty_cycles[0].phase, model.duty_cycles[1].phase);
  EXPECT_NE(model.duty_cycles[2].phase, model.duty_cycles[3].phase);
  EXPECT_EQ(model.duty_cycles[4].period, Duration::zero());
  EXPECT_THROW(SetDutyCycle(model, topology, "leaf-*", {.period = 60ms}), InputError);
  EXPECT_THROW(SetDutyCycle(model, topology, "*", {.period = 1ms, .run_time = 1ms}), InputError);
}

class DelayFitTest : public testing::TestWithParam<const char*> {};

TEST_P(DelayFitTest, PreservesOrderAndMatchesTheQuantiles) {
  const DelayQuantiles expected = ParseDelayQuantiles(GetParam());
  MachineInput input(expected, /*seed=*/1);
  std::vector<Duration> delays;
  TimePoint last_arrival_time;
  // About 500 long stalls, which leaves a sampling error of 5% in their share of the time.
  for (TimePoint time(1s); delays.size() < 100'000; time += expected.longest / 5) {
    const TimePoint arrival_time = input.GetArrivalTime(time);
    ASSERT_GE(arrival_time, std::exchange(last_arrival_time, arrival_time));
    delays.push_back(arrival_time - time);
  }
  std::ranges::sort(delays);
  const auto get_ratio = [](Duration actual, Duration bound) {
    return ToSeconds(actual) / ToSeconds(bound);
  };
  EXPECT_NEAR(get_ratio(delays[50'000], expected.p50), 1, 0.05);
  EXPECT_NEAR(get_ratio(delays[99'000], expected.p99), 1, 0.1);
  EXPECT_THAT(get_ratio(delays.back(), expected.longest),
              testing::AllOf(testing::Gt(0.9), testing::Le(1)));
  RecordProperty("p50_p99_longest_ms",
                 fmt::format("{:.1f} {:.0f} {:.0f}", 1e3 * ToSeconds(delays[50'000]),
                             1e3 * ToSeconds(delays[99'000]), 1e3 * ToSeconds(delays.back())));
}

INSTANTIATE_TEST_SUITE_P(Measured, DelayFitTest,
                         testing::Values("1.7ms,7ms,39ms", "4.6ms,61ms,78ms", "7.9ms,24ms,77ms",
                                         "380ms,904ms,960ms", "10ms,35ms,132ms", "19ms,161ms,203ms",
                                         "3.3ms,33ms,126ms", "27ms,258ms,587ms"));

TEST(UnderlayDelayTest, RejectsQuantilesOutOfOrder) {
  for (const char* text : {"1ms,2ms", "0,1ms,2ms", "2ms,1ms,3ms", "1ms,2ms,2ms"}) {
    EXPECT_THROW(ParseDelayQuantiles(text), InputError) << text;
  }
}

TEST(UnderlayDelayTest, MachinesSpanTheMedianAndTheWorst) {
  const std::vector<DelayQuantiles> machines = InterpolateMachines(kHeavyTailedDelays, 96);
  EXPECT_EQ(machines[0].p99, 258ms);
  EXPECT_GT(machines[46].p99, 33ms);
  EXPECT_EQ(machines[47].p99, 33ms);
  EXPECT_EQ(machines[95].p99, 33ms);
}

TEST(UnderlayDelayTest, LinksIntoAMachineShareItsStalls) {
  Topology topology = BuildTestClos();
  for (const SwitchId id : {2, 3}) topology.switches[id].endpoint.address = 0xc0000201;
  UnderlayDelay delay(topology, kHeavyTailedDelays, /*seed=*/1);
  for (TimePoint time(1s); time < TimePoint(2s); time += 10ms) {
    EXPECT_EQ(delay.GetArrivalTime(0, 2, time), delay.GetArrivalTime(1, 3, time));
    EXPECT_EQ(delay.GetArrivalTime(0, 1, time), time);
  }
  EXPECT_GT(delay.GetArrivalTime(0, 2, TimePoint(2s)), TimePoint(2s));
}

TEST(RecordFilterTest, LostReportsCostOnlyTime) {
  TestFabric fabric(BuildTestClos());
  const TimePoint end_time = fabric.now() + 20ms;
  uint64_t confirmed_count = 0;
  int lost_report_count = 0;
  fabric.SetDatagramFilter(MakeReportFilter([&](const Ack&) {
    if (fabric.now() >= end_time) return false;
    confirmed_count = fabric.GetCounters("tor-0-0").confirmed.Get();
    ++lost_report_count;
    return true;
  }));
  FlowTable flows;
  flows.AddFlow(MakeFlow(0, 4, 10e6, 40ms));
  EXPECT_TRUE(IsLossless(fabric.Simulate(flows)));
  EXPECT_EQ(confirmed_count, 0);
  EXPECT_GT(lost_report_count, 0);
  EXPECT_EQ(fabric.GetCounters("tor-0-0").retransmitted.Get(), 0);
}

}  // namespace
}  // namespace suvi
