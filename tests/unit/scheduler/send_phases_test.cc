#include "scheduler/send_phases.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <set>

namespace suvi {
namespace {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;

constexpr Duration kInterval = 10ms;

size_t CountWakeUps(const BatchCycle& cycle, bool is_saturated) {
  std::set<int64_t> times;
  for (const auto [offset, advance] : cycle.phases) {
    times.insert(
        std::llround(1000 * (is_saturated ? offset - advance + cycle.interval_count : offset)) %
        (int64_t{1000} * cycle.interval_count));
  }
  return times.size();
}

TEST(SendPhasesTest, FollowAPacketsPathWithinOneInterval) {
  for (const int top_tier : {1, 2, 3}) {
    for (const int group_count : {1, 2, 4}) {
      const SendPhases phases(top_tier, group_count, kInterval);
      std::vector<double> offsets;
      for (int stage = 0; stage <= 2 * top_tier; ++stage) {
        const int tier = std::min(stage, 2 * top_tier - stage);
        const size_t index = SendPhases::GetPhaseIndex(tier, {.is_uplink = stage < top_tier});
        offsets.push_back(phases.GetSwitchCycle(tier, 0).phases.at(index).offset);
      }
      if (group_count == 4) {
        EXPECT_DOUBLE_EQ(offsets.back(), 1);
      } else {
        offsets.insert(offsets.end(), {phases.GetHostCycle().phases.at(0).offset, 1});
      }
      EXPECT_EQ(std::ranges::adjacent_find(offsets, std::greater_equal()), offsets.end());
    }
  }
}

TEST(SendPhasesTest, GroupsHalveTheWakeUpsAboveTheTors) {
  for (const int group_count : {2, 4}) {
    const SendPhases phases(2, group_count, kInterval);
    EXPECT_EQ(phases.GetSwitchCycle(0, 0).interval_count, 2);
    EXPECT_EQ(CountWakeUps(phases.GetSwitchCycle(0, 0), false), 4);
    EXPECT_EQ(CountWakeUps(phases.GetSwitchCycle(0, 0), true), 2);
    EXPECT_EQ(CountWakeUps(phases.GetSwitchCycle(1, 1), false), 2);
    EXPECT_EQ(CountWakeUps(phases.GetSwitchCycle(2, 1), false), 1);
  }
}

}  // namespace
}  // namespace suvi
