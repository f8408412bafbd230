#include "scheduler/batch_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace suvi {
namespace {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr Duration kInterval = 10ms;
constexpr size_t kPortCount = 16;
constexpr size_t kUpPhase = 0;
constexpr size_t kDownPhase = 1;
constexpr double kUpOffset = 0.25;
constexpr double kDownOffset = 0.5;
constexpr TimePoint kStartTime{100s};
constexpr Duration kBusyWakeDelay = 2ms;
const std::vector<Rate> kPortRates(kPortCount, Rate::FromBitsPerSecond(100e6));

class BatchSchedulerTest : public testing::Test {
 protected:
  void RunBatch(TimePoint time, size_t transfer_count, Duration wake_delay = kBusyWakeDelay) {
    now = time;
    scheduler.BeginBatch(now, wake_delay);
    for (size_t index = 0; index < transfer_count; ++index) scheduler.RecordTransfer(transfer_size);
  }

  // Runs batches as early as allowed for one second, and returns their number.
  size_t Saturate(size_t transfer_count, Duration wake_delay = kBusyWakeDelay) {
    size_t batch_count = 0;
    for (const TimePoint end_time = now + 1s; now < end_time; ++batch_count) {
      const TimePoint time = std::max(scheduler.GetEarliestTime(), now);
      EXPECT_LE(time, now + scheduler.GetCycleDuration());
      RunBatch(time, transfer_count, wake_delay);
    }
    return batch_count;
  }

  [[nodiscard]] bool CanSend(size_t phase) const {
    return scheduler.GetSendWait(phase, {}) == Duration::zero();
  }

  BatchScheduler scheduler{kInterval, kPortRates, {.phases = {{kUpOffset}, {kDownOffset}}}};
  TimePoint now = kStartTime;
  size_t transfer_size = 100;
};

TEST_F(BatchSchedulerTest, IdleSwitchHandlesAnExchangeAtOnce) {
  for (int batch = 0; batch < 8; ++batch) {
    RunBatch(now + 10us, 2, 50us);
    EXPECT_TRUE(CanSend(kUpPhase) && CanSend(kDownPhase));
    EXPECT_EQ(scheduler.GetEarliestTime(), now);
  }
}

TEST_F(BatchSchedulerTest, LoadedSwitchRunsAtItsPhasesAndEachPortSendsOncePerInterval) {
  Saturate(kPortCount);
  for (int batch = 0; batch < 20; ++batch) {
    RunBatch(scheduler.GetEarliestTime(), kPortCount);
    const Duration offset = now.time_since_epoch() % kInterval;
    ASSERT_TRUE(offset == kUpOffset * kInterval || offset == kDownOffset * kInterval);
    EXPECT_EQ(CanSend(kUpPhase), offset == kUpOffset * kInterval);
    EXPECT_EQ(CanSend(kDownPhase), offset == kDownOffset * kInterval);
  }
}

TEST_F(BatchSchedulerTest, LateBatchServesEveryPhaseThatItMissed) {
  Saturate(kPortCount);
  RunBatch(now + kInterval, kPortCount);
  EXPECT_TRUE(CanSend(kUpPhase) && CanSend(kDownPhase));
}

TEST_F(BatchSchedulerTest, BudgetGrowsWithIdleCoresAndShrinksWithoutThem) {
  const size_t interval_count = 1s / kInterval;
  // Each batch costs 36 us. The least budget is 0.4 * 276 us in each interval, and the most 5 ms,
  // divided by 1.15 for a load of 0.6%.
  EXPECT_NEAR(Saturate(2), 3.1 * interval_count, 0.2 * interval_count);
  EXPECT_NEAR(Saturate(2, 10us), 120 * interval_count, 5 * interval_count);
  EXPECT_NEAR(Saturate(2), 3.1 * interval_count, 0.3 * interval_count);
}

TEST_F(BatchSchedulerTest, BudgetShrinksWithLoad) {
  const size_t light_batch_count = Saturate(2, 10us);
  transfer_size = 10'000;
  EXPECT_LT(Saturate(2, 10us), light_batch_count / 3);
}

TEST_F(BatchSchedulerTest, LastinglyLateSwitchRunsOncePerInterval) {
  Saturate(kPortCount);
  RunBatch(scheduler.GetEarliestTime(), kPortCount, 1s);
  EXPECT_NEAR(Saturate(kPortCount), 2 * (1s / kInterval), 2);
  Saturate(kPortCount, kInterval / 2);
  EXPECT_EQ(Saturate(kPortCount, kInterval / 2), 1s / kInterval);
  EXPECT_TRUE(CanSend(kUpPhase) && CanSend(kDownPhase));
}

TEST_F(BatchSchedulerTest, FullPortsLeaveThePhasesOnlyOnABusyMachine) {
  // One batch in each interval then fills both directions of every port.
  transfer_size = 125'000;
  Saturate(2 * kPortCount);
  EXPECT_EQ(Saturate(2 * kPortCount), 1s / kInterval);
  Saturate(2 * kPortCount, 10us);
  EXPECT_EQ(Saturate(2 * kPortCount, 10us), 2 * (1s / kInterval));
}

TEST_F(BatchSchedulerTest, BatchingEndsTwoIntervalsAfterTheLoad) {
  Saturate(10 * kPortCount);
  RunBatch(now + 2 * kInterval, 0);
  EXPECT_TRUE(CanSend(kUpPhase) && CanSend(kDownPhase));
}

TEST_F(BatchSchedulerTest, UnreadInputExemptsOneBatch) {
  Saturate(kPortCount);
  scheduler.AllowNextBatch();
  EXPECT_EQ(scheduler.GetEarliestTime(), now);
  RunBatch(now, kPortCount);
  EXPECT_TRUE(CanSend(kUpPhase) && CanSend(kDownPhase));
  EXPECT_GT(scheduler.GetEarliestTime(), now);
}

TEST_F(BatchSchedulerTest, PreferredTimeHoldsAPortBackUntilItsPhaseAtMost) {
  RunBatch(kStartTime, 1);
  RunBatch(kStartTime + 1ms, 1);
  EXPECT_EQ(scheduler.GetSendWait(kDownPhase, now + 1ms), 1ms);
  EXPECT_EQ(scheduler.GetSendWait(kDownPhase, now + 1s), 4ms);
  RunBatch(kStartTime + 5ms, 1);
  EXPECT_EQ(scheduler.GetSendWait(kDownPhase, now + 1s), Duration::zero());
}

TEST(BatchSchedulerWithoutIntervalTest, NeverWaits) {
  BatchScheduler scheduler({}, kPortRates, {.phases = {{0}}});
  scheduler.BeginBatch(kStartTime, 1s);
  scheduler.RecordTransfer(1 << 20);
  EXPECT_EQ(scheduler.GetEarliestTime(), kStartTime);
  EXPECT_EQ(scheduler.GetSendWait(0, kStartTime + 1s), Duration::zero());
}

TEST_F(BatchSchedulerTest, StaggeredPhaseSendsOnceInEachCycle) {
  scheduler = {kInterval, kPortRates, {2, {{kUpOffset}, {kDownOffset}}}};
  Saturate(kPortCount);
  EXPECT_NEAR(Saturate(kPortCount), 1s / kInterval, 1);
  if (!CanSend(kUpPhase)) RunBatch(scheduler.GetEarliestTime(), kPortCount);
  EXPECT_EQ(scheduler.GetStaggeredWaits(kUpPhase).current, Duration::zero());
  EXPECT_EQ(scheduler.GetStaggeredWaits(kUpPhase).next, 2 * kInterval);
  EXPECT_EQ(scheduler.GetStaggeredWaits(kDownPhase).current, kInterval / 4);
}

TEST_F(BatchSchedulerTest, FirstSleepOfAStaggeredCycleLastsOneIntervalAtMost) {
  scheduler = {kInterval, kPortRates, {2, {{0}}}};
  RunBatch(kStartTime + 1ms, 100 * kPortCount);
  EXPECT_EQ(scheduler.GetStaggeredWaits(0).next, Duration::zero());
  EXPECT_EQ(scheduler.GetEarliestTime(), now + kInterval);
}

TEST_F(BatchSchedulerTest, StaggeredPhasesMergeWhenLateButNotWhenFull) {
  scheduler = {kInterval, kPortRates, {2, {{1, 1 - kDownOffset}, {kDownOffset}}}};
  transfer_size = 250'000;
  Saturate(2 * kPortCount);
  EXPECT_NEAR(Saturate(2 * kPortCount), 1s / kInterval, 1);
  Saturate(2 * kPortCount, kInterval / 2);
  EXPECT_EQ(Saturate(2 * kPortCount, kInterval / 2), 1s / (2 * kInterval));
  EXPECT_TRUE(CanSend(kUpPhase) && CanSend(kDownPhase));
}

}  // namespace
}  // namespace suvi
