#include "core/link/send_lease.h"

#include <gtest/gtest.h>

#include "test_context.h"

namespace suvi {
namespace {

class SendLeaseTest : public testing::Test {
 protected:
  // In each of `period_count` periods, echoes a probe that is `age_periods` old. Returns the number
  // of those periods in which the lease allowed data.
  int CountAllowedPeriods(int period_count, int age_periods) {
    int allowed_count = 0;
    for (int index = 0; index < period_count; ++index) {
      now_ += limits_.probe_period;
      lease_.HandleEcho(lease_.GetTimestamp(now_ - age_periods * limits_.probe_period), now_);
      lease_.CheckExpiry(now_);
      if (lease_.AllowsData(now_)) ++allowed_count;
    }
    return allowed_count;
  }

  const SwitchLimits limits_{MakeTestConfig()};
  SendLease lease_{limits_, TimePoint()};
  TimePoint now_{std::chrono::seconds(1)};
};

TEST_F(SendLeaseTest, EndsEightPeriodsAfterTheEchoedProbeWasSent) {
  ASSERT_EQ(CountAllowedPeriods(1, /*age_periods=*/1), 1);
  ASSERT_EQ(CountAllowedPeriods(1, /*age_periods=*/6), 1);
  EXPECT_TRUE(lease_.AllowsData(now_ + 2 * limits_.probe_period));
  EXPECT_FALSE(lease_.AllowsData(now_ + 2 * limits_.probe_period + Duration(1)));
}

TEST_F(SendLeaseTest, ResumesOnlyWithThreePeriodsLeft) {
  ASSERT_EQ(CountAllowedPeriods(1, /*age_periods=*/1), 1);
  ASSERT_EQ(CountAllowedPeriods(1, /*age_periods=*/9), 0);
  EXPECT_EQ(CountAllowedPeriods(5, /*age_periods=*/6), 0);
  EXPECT_EQ(CountAllowedPeriods(1, /*age_periods=*/5), 1);
}

TEST_F(SendLeaseTest, AdoptsALastingRoundTripUntilAShorterOneArrives) {
  ASSERT_EQ(CountAllowedPeriods(1, /*age_periods=*/1), 1);
  EXPECT_EQ(CountAllowedPeriods(24, /*age_periods=*/12), 0);
  EXPECT_EQ(CountAllowedPeriods(100, /*age_periods=*/12), 100);
  ASSERT_EQ(CountAllowedPeriods(1, /*age_periods=*/1), 1);
  EXPECT_EQ(CountAllowedPeriods(1, /*age_periods=*/12), 0);
}

TEST_F(SendLeaseTest, MeasuresAgesAcrossTheTimestampWraparound) {
  const TimePoint wraparound_time{std::chrono::microseconds(int64_t{1} << 32)};
  now_ = wraparound_time - 10 * limits_.probe_period;
  EXPECT_EQ(CountAllowedPeriods(11, /*age_periods=*/2), 11);
  EXPECT_EQ(CountAllowedPeriods(5, /*age_periods=*/9), 0);
  EXPECT_EQ(CountAllowedPeriods(5, /*age_periods=*/2), 5);
}

}  // namespace
}  // namespace suvi
