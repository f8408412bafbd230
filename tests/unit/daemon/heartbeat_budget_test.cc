#include "daemon/heartbeat_budget.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeriod = 10ms;
constexpr Duration kRunCpuTime = 100us;

class HeartbeatBudgetTest : public testing::Test {
 protected:
  // Runs the heartbeats in every second period, or in every hundredth while they are suspended.
  // Returns the periods without a suspension.
  int RunPeriods(int period_count, Duration batch_cpu_time_per_period, bool is_timely = false) {
    int active_count = 0;
    for (int index = 0; index < period_count; ++index) {
      usage_.time += kPeriod;
      usage_.batch_cpu_time += batch_cpu_time_per_period;
      if (is_timely) ++usage_.timely_period_count;
      if (!budget_.is_suspended()) ++active_count;
      if (++idle_period_count_ == (budget_.is_suspended() ? 100 : 2)) RecordRun();
    }
    return active_count;
  }

  void RecordRun() {
    idle_period_count_ = 0;
    usage_.heartbeat_cpu_time += run_cpu_time_;
    budget_.RecordRun(usage_, kPeriod, conditions_);
  }

  HeartbeatBudget::Usage usage_;
  HeartbeatBudget budget_{usage_};
  HeartbeatBudget::Conditions conditions_;
  Duration run_cpu_time_ = kRunCpuTime;
  int idle_period_count_ = 0;
};

TEST_F(HeartbeatBudgetTest, ElapsedTimeEarnsAnOrdinaryThreadNoCredit) {
  run_cpu_time_ = 1us;
  EXPECT_EQ(RunPeriods(10'000, 0us), HeartbeatBudget::kMaxCreditPeriods);
}

TEST_F(HeartbeatBudgetTest, RealTimeThreadNeedsNoBatchWithinItsPartOfTheElapsedTime) {
  conditions_.is_real_time = true;
  run_cpu_time_ = 2 * kPeriod / 500;
  EXPECT_EQ(RunPeriods(10'000, 0us), 10'000);
  run_cpu_time_ = 2 * kPeriod / 200;
  EXPECT_LE(RunPeriods(10'000, 0us), 3 * HeartbeatBudget::kMaxCreditPeriods);
}

TEST_F(HeartbeatBudgetTest, SwitchThatAloneIsLateIsNotSuspended) {
  conditions_.are_neighbors_timely = true;
  EXPECT_EQ(RunPeriods(10'000, 0us), 10'000);
  EXPECT_TRUE(budget_.is_exhausted());
  conditions_.are_neighbors_timely = false;
  EXPECT_EQ(RunPeriods(10'000, 0us), 2);
  conditions_.are_neighbors_timely = true;
  EXPECT_GE(RunPeriods(10'000, 0us), 10'000 - 100);
}

TEST_F(HeartbeatBudgetTest, HeartbeatsThatTakeAQuarterOfTheBatchesCpuTimeContinue) {
  EXPECT_EQ(RunPeriods(10'000, 2 * kRunCpuTime), 10'000);
}

TEST_F(HeartbeatBudgetTest, HeartbeatsThatTakeAsMuchAsTheBatchesStaySuspended) {
  EXPECT_LE(RunPeriods(10'000, kRunCpuTime / 2), 2 * HeartbeatBudget::kMaxCreditPeriods + 2);
}

TEST_F(HeartbeatBudgetTest, StreamOfAnIdleSwitchWithTimelyBatchesContinues) {
  EXPECT_EQ(RunPeriods(10'000, 1us, /*is_timely=*/true), 10'000);
}

TEST_F(HeartbeatBudgetTest, SuspensionEndsWithTheShortage) {
  for (const bool is_timely : {false, true}) {
    RunPeriods(1000, 0us);
    ASSERT_TRUE(budget_.is_suspended());
    RunPeriods(200, is_timely ? 1us : 2 * kRunCpuTime, is_timely);
    EXPECT_FALSE(budget_.is_suspended()) << is_timely;
  }
}

TEST_F(HeartbeatBudgetTest, RunsThatAreLateMakeHeartbeatsLookNoCheaper) {
  // A run in every fifth period would take a third of the batches' CPU time.
  for (int index = 0; index < 1000; ++index) {
    usage_.time += 5 * kPeriod;
    usage_.batch_cpu_time += 3 * kRunCpuTime;
    RecordRun();
  }
  EXPECT_TRUE(budget_.is_suspended());
}

TEST_F(HeartbeatBudgetTest, BatchesPayForTheRunsOfASuspension) {
  const auto can_afford_run = [&] {
    return HeartbeatBudget::CanAffordRun(usage_.batch_cpu_time, budget_.paid_cpu_time());
  };
  RunPeriods(HeartbeatBudget::kMaxCreditPeriods + 100, 0us);
  for (int run_index = 0; run_index < 3; ++run_index) {
    SCOPED_TRACE(run_index);
    ASSERT_TRUE(budget_.is_suspended());
    EXPECT_FALSE(can_afford_run());
    RunPeriods(31, kRunCpuTime);
    EXPECT_FALSE(can_afford_run());
    RunPeriods(1, kRunCpuTime);
    EXPECT_TRUE(can_afford_run());
    RecordRun();
  }
}

TEST_F(HeartbeatBudgetTest, OrdinaryThreadThatWaitsForACoreIsSuspendedAfterTwoRuns) {
  conditions_.wake_delay = 90ms;
  EXPECT_EQ(RunPeriods(10'000, 0us), 2 * 2);
}

TEST_F(HeartbeatBudgetTest, LongWaitsBetweenWhichTheBatchesRunCostNoCredit) {
  conditions_.wake_delay = 90ms;
  EXPECT_EQ(RunPeriods(10'000, 2 * kRunCpuTime), 10'000);
}

TEST_F(HeartbeatBudgetTest, WaitsForAnOverloadedCoreCostNoCredit) {
  conditions_.wake_delay = 30ms;
  EXPECT_EQ(RunPeriods(10'000, 2 * kRunCpuTime), 10'000);
}

TEST_F(HeartbeatBudgetTest, PauseOfTheProcessSuspendsNothing) {
  RunPeriods(10, 2 * kRunCpuTime);
  usage_.time += 1000 * kPeriod;
  conditions_.wake_delay = 1000 * kPeriod;
  RecordRun();
  EXPECT_FALSE(budget_.is_suspended());
}

}  // namespace
}  // namespace suvi
