#include "core/runtime/overload_control.h"

#include <gtest/gtest.h>

#include <cmath>

#include "test_context.h"

namespace suvi {
namespace {

class OverloadControlTest : public testing::Test, protected TestContext {
 protected:
  // Runs batches that are late by `lateness`, each with one datagram that has waited as long, and
  // returns the last one's delay.
  uint8_t RunBatches(int batch_count, Duration lateness) {
    for (int batch = 0; batch < batch_count; ++batch) {
      control.BeginBatch(lateness);
      control.FinishDatagram();
      control.BeginDatagram(lateness + context.limits.batch_interval);
    }
    return control.input_delay();
  }
  [[nodiscard]] double GetBudget() const { return control.GetInputBudget(rate); }

  OverloadControl& control = context.overload;
  const Duration period = context.limits.probe_period;
  const Rate rate = context.limits.host_rate;
};

TEST_F(OverloadControlTest, OneLongStallHasNoEffect) {
  EXPECT_EQ(RunBatches(1, 1000 * period), 0);
  RunBatches(1, Duration());
  control.BeginDatagram(period);
  EXPECT_EQ(control.input_delay(), 0);
  EXPECT_TRUE(std::isinf(GetBudget()));
}

TEST_F(OverloadControlTest, LastingLatenessThrottlesInProportionAndEnds) {
  const uint8_t moderate_delay = RunBatches(50, period / 2);
  const double moderate_budget = GetBudget();
  EXPECT_GT(moderate_delay, kDelayUnitsPerTarget);
  EXPECT_GT(RunBatches(50, period), moderate_delay);
  EXPECT_LT(GetBudget(), moderate_budget);
  // Less than arrives between two batches, so that the next one is shorter.
  EXPECT_LT(GetBudget(), rate.GetBytesIn(period));

  RunBatches(50, 4 * period);
  EXPECT_GT(GetBudget(), 0);
  RunBatches(20, Duration());
  EXPECT_TRUE(std::isinf(GetBudget()));
}

TEST_F(OverloadControlTest, OldDatagramsCountAsLateness) {
  for (int batch = 0; batch < 10; ++batch) {
    control.BeginBatch(Duration());
    control.BeginDatagram(period);
  }
  EXPECT_GT(control.input_delay(), 0);
  control.FinishDatagram();
  EXPECT_EQ(control.input_delay(), 0);
}

}  // namespace
}  // namespace suvi
