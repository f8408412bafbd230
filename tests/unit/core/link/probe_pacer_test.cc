#include "core/link/probe_pacer.h"

#include <gtest/gtest.h>

#include "test_context.h"

namespace suvi {
namespace {

constexpr Duration kPeriod = std::chrono::milliseconds(5);

ProbePacer CreatePacer(size_t port_count, Duration max_period = 8 * kPeriod) {
  SwitchConfig config = MakeTestConfig();
  config.ports.resize(port_count);
  config.settings.max_probe_period = max_period;
  return ProbePacer(config);
}

// The first links get a probe in each period, with these delays. The others get none.
void RunPeriods(ProbePacer& pacer, int period_count, const std::vector<int>& delay_periods) {
  for (int period = 0; period < period_count; ++period) {
    for (size_t port = 0; port < delay_periods.size(); ++port) {
      pacer.RecordDelay(port, delay_periods[port] * kPeriod);
    }
    pacer.EndPeriod();
  }
}

TEST(ProbePacerTest, LastingDelayLengthensThePeriodUntilRoundTripsAreShort) {
  ProbePacer pacer = CreatePacer(3);
  RunPeriods(pacer, 48, {0, 11, 11});
  EXPECT_EQ(pacer.scale(), 8);
  RunPeriods(pacer, 160, {0, 6, 6});
  RunPeriods(pacer, 160, {});
  EXPECT_EQ(pacer.scale(), 8);
  RunPeriods(pacer, 48, {0, 4, 4});
  EXPECT_EQ(pacer.scale(), 1);
}

TEST(ProbePacerTest, FallbackFollowsAChangedMaximum) {
  ProbePacer pacer = CreatePacer(1);
  RunPeriods(pacer, 48, {11});
  SwitchConfig config = MakeTestConfig();
  config.settings.max_probe_period = 4 * kPeriod;
  pacer.UpdateMaxScale(config);
  EXPECT_EQ(pacer.scale(), 4);
  config.settings.max_probe_period = 16 * kPeriod;
  pacer.UpdateMaxScale(config);
  RunPeriods(pacer, 48, {11});
  EXPECT_EQ(pacer.scale(), 16);
}

TEST(ProbePacerTest, SecondReturnNeedsManyShortRoundTripsInARow) {
  ProbePacer pacer = CreatePacer(1);
  RunPeriods(pacer, 48, {11});
  RunPeriods(pacer, 16, {4});
  RunPeriods(pacer, 48, {11});
  RunPeriods(pacer, 15 * 16, {4});
  RunPeriods(pacer, 16, {6});
  RunPeriods(pacer, 15 * 16, {4});
  EXPECT_EQ(pacer.scale(), 8);
  RunPeriods(pacer, 48, {4});
  EXPECT_EQ(pacer.scale(), 1);
}

TEST(ProbePacerTest, DelayThatEndsWithTheFallbackDoublesTheWaitForEachReturn) {
  ProbePacer pacer = CreatePacer(1);
  for (const int window_count : {16, 32, 64, 128, 256, 256}) {
    RunPeriods(pacer, 48, {11});
    RunPeriods(pacer, (window_count - 1) * 16, {4});
    ASSERT_EQ(pacer.scale(), 8) << window_count;
    RunPeriods(pacer, 48, {4});
    ASSERT_EQ(pacer.scale(), 1) << window_count;
  }
}

TEST(ProbePacerTest, OneSlowNeighborChangesNothing) {
  for (const std::vector<int>& delay_periods : {std::vector{0, 100}, {0, 100, 0}, {0, 100, 0, 0}}) {
    ProbePacer pacer = CreatePacer(4);
    RunPeriods(pacer, 160, delay_periods);
    EXPECT_EQ(pacer.scale(), 1);
  }
}

TEST(ProbePacerTest, OneStallChangesNothing) {
  ProbePacer pacer = CreatePacer(2);
  RunPeriods(pacer, 15, {0, 0});
  RunPeriods(pacer, 2, {1000, 1000});
  for (int period = 0; period < 160; ++period) {
    RunPeriods(pacer, 1, {0, 0});
    ASSERT_EQ(pacer.scale(), 1);
  }
}

TEST(ProbePacerTest, MaximumUnderTwoPeriodsKeepsThePeriod) {
  for (const Duration max_period : {Duration(), kPeriod, 19 * kPeriod / 10}) {
    ProbePacer pacer = CreatePacer(2, max_period);
    RunPeriods(pacer, 160, {100, 100});
    EXPECT_EQ(pacer.scale(), 1);
  }
}

}  // namespace
}  // namespace suvi
