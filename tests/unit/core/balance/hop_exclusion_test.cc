#include "core/balance/hop_exclusion.h"

#include <gtest/gtest.h>

namespace suvi {
namespace {

class HopExclusionTest : public testing::Test {
 protected:
  // Reports the utilizations of ports 0 and 1 in each of `period_count` periods. Returns the number
  // of those periods in which port 0 was excluded.
  int CountExcludedPeriods(int period_count, float first_utilization, float second_utilization) {
    PortSet hops;
    hops.Insert(0);
    hops.Insert(1);
    const Congestion congestion{
        .utilizations = {first_utilization, second_utilization}, .queues = {}, .gain_factor = 1};
    int excluded_count = 0;
    for (int index = 0; index < period_count; ++index) {
      exclusion_.Update(hops, hops, congestion, ++period_index_);
      if (exclusion_.hops().contains(0)) ++excluded_count;
    }
    return excluded_count;
  }

 private:
  HopExclusion exclusion_;
  uint32_t period_index_ = 0;
};

TEST_F(HopExclusionTest, ExcludesOnlyAFullHopBesideAMuchEmptierOne) {
  EXPECT_EQ(CountExcludedPeriods(1, 0.75F, 0.1F), 0);
  EXPECT_EQ(CountExcludedPeriods(1, 1, 0.75F), 0);
  EXPECT_EQ(CountExcludedPeriods(1, 1, 0.6F), 1);
}

TEST_F(HopExclusionTest, ReadmissionWaits32PeriodsAfterTheHopWasLastBusy) {
  ASSERT_EQ(CountExcludedPeriods(1, 1, 0.2F), 1);
  EXPECT_EQ(CountExcludedPeriods(20, 0.2F, 0.2F), 20);
  ASSERT_EQ(CountExcludedPeriods(1, 0.6F, 0.2F), 1);
  EXPECT_EQ(CountExcludedPeriods(100, 0.2F, 0.2F), 31);
}

TEST_F(HopExclusionTest, ReadmissionIsImmediateOnceAnAdmittedHopIsFull) {
  ASSERT_EQ(CountExcludedPeriods(1, 1, 0.2F), 1);
  EXPECT_EQ(CountExcludedPeriods(1, 0.2F, 0.85F), 0);
}

}  // namespace
}  // namespace suvi
