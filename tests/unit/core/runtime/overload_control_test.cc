#include "core/runtime/overload_control.h"

#include <gtest/gtest.h>

#include "test_context.h"

namespace suvi {
namespace {

class OverloadControlTest : public testing::Test, protected TestContext {
 protected:
  // Runs batches that are late by `lateness`, each with one datagram that has waited as long.
  void RunBatches(int batch_count, Duration lateness) {
    for (int batch = 0; batch < batch_count; ++batch) {
      control.BeginBatch(lateness);
      control.RecordDatagramWait(lateness + context.limits.batch_interval);
    }
  }

  OverloadControl& control = context.overload;
  const Duration period = context.limits.probe_period;
};

TEST_F(OverloadControlTest, OneLongStallHasNoEffect) {
  for (const Duration lateness : {1000 * period, Duration(), Duration()}) {
    RunBatches(1, lateness);
    EXPECT_FALSE(control.is_overloaded());
    EXPECT_FALSE(control.is_fabric_overloaded());
  }
}

TEST_F(OverloadControlTest, LastingLatenessIsOverloadAndEnds) {
  RunBatches(50, period / 2);
  EXPECT_TRUE(control.is_overloaded());
  RunBatches(50, 4 * period);
  RunBatches(20, Duration());
  EXPECT_FALSE(control.is_overloaded());
  EXPECT_TRUE(control.is_fabric_overloaded());
  RunBatches(32, Duration());
  EXPECT_FALSE(control.is_fabric_overloaded());
}

TEST_F(OverloadControlTest, OldDatagramsCountAsLateness) {
  for (int batch = 0; batch < 10; ++batch) {
    control.BeginBatch(Duration());
    control.RecordDatagramWait(period);
  }
  EXPECT_TRUE(control.is_overloaded());
}

// A ToR that marked records for that reason would keep the others' reports marked.
TEST_F(OverloadControlTest, ManyMarkedReportsShowAnOverloadedFabricButNoOverloadedSwitch) {
  for (const int reports_per_mark : {10, 2}) {
    for (int report = 0; report < 1000; ++report) {
      control.RecordReport(report % reports_per_mark == 0);
      if (report % 10 == 0) control.BeginBatch(Duration());
    }
    EXPECT_EQ(control.is_fabric_overloaded(), reports_per_mark == 2);
    EXPECT_FALSE(control.is_overloaded());
  }
  RunBatches(100, Duration());
  EXPECT_FALSE(control.is_fabric_overloaded());
}

}  // namespace
}  // namespace suvi
