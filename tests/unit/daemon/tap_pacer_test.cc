#include "daemon/io/tap_pacer.h"

#include <gmock/gmock.h>

namespace suvi {
namespace {

constexpr uint64_t kLimit = 6'000'000;
constexpr double kIntervalS = 0.05;

// Each lane has a sender without end, and a destination that takes the lane's drain rate.
class LaneRatePolicyTest : public testing::Test {
 protected:
  // Returns whether the ring was read throughout the interval.
  bool RunInterval() {
    uint64_t open_backlog = 0;
    size_t open_count = 0;
    for (size_t index = 0; index < kLaneCount; ++index) {
      if (drain_rates_[index] == 0) continue;
      LaneLoad& load = loads_[index];
      const bool is_open = policy_.rates()[index] == kUnlimitedLaneRate;
      const auto size = static_cast<uint64_t>(drain_rates_[index] * kIntervalS);
      load.backlog += is_open ? size : static_cast<uint64_t>(policy_.rates()[index] * kIntervalS);
      EXPECT_GE(load.backlog, size) << "the destination of lane " << index << " is idle";
      load = {load.backlog - size, load.taken_charge + size, load.taken_size + size};
      open_backlog += is_open ? load.backlog : 0;
      open_count += is_open ? 1 : 0;
    }
    for (size_t index = 0; index < kLaneCount; ++index) {
      if (drain_rates_[index] != 0 && policy_.rates()[index] == kUnlimitedLaneRate) {
        loads_[index].backlog += (kLimit - std::min(kLimit, open_backlog)) / open_count;
      }
    }
    policy_.Update(loads_, now_ += LaneRatePolicy::kInterval);
    return open_count == 0;
  }

  PerLane<double> drain_rates_{};
  PerLane<LaneLoad> loads_{};
  LaneRatePolicy policy_{kLimit};
  TimePoint now_;
};

TEST_F(LaneRatePolicyTest, SlowLanesStopTheRingOnlyBrieflyAndKeepTheirDestinationsBusy) {
  drain_rates_[3] = 125'000;
  drain_rates_[20] = 1'250'000;
  int stopped_count = 0;
  int total_count = 0;
  for (int count = 0; count < 10'000; ++count) {
    stopped_count = RunInterval() ? 0 : stopped_count + 1;
    total_count += stopped_count > 0 ? 1 : 0;
    ASSERT_LE(stopped_count, 4) << count;
    ASSERT_LE(loads_[3].backlog + loads_[20].backlog, 2 * kLimit);
  }
  EXPECT_LT(total_count, 200);
}

TEST_F(LaneRatePolicyTest, BacklogThatDrainsQuicklyIsNeverSlowed) {
  drain_rates_[0] = 125'000'000;
  for (int count = 0; count < 100; ++count) {
    RunInterval();
    ASSERT_THAT(policy_.rates(), testing::Each(kUnlimitedLaneRate));
  }
}

}  // namespace
}  // namespace suvi
