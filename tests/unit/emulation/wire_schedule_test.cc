#include "emulation/wire_schedule.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace suvi {
namespace {

constexpr TimePoint MakeTime(int64_t ns) { return TimePoint(Duration(ns)); }

TEST(WireScheduleTest, EarlierPacketUsesTheIdleTimeBeforeALaterReservation) {
  WireSchedule schedule;
  EXPECT_EQ(schedule.Reserve(MakeTime(100), Duration(10)), MakeTime(110));
  EXPECT_EQ(schedule.Reserve(MakeTime(50), Duration(10)), MakeTime(60));
  EXPECT_EQ(schedule.Reserve(MakeTime(55), Duration(10)), MakeTime(70));
  EXPECT_EQ(schedule.Reserve(MakeTime(95), Duration(10)), MakeTime(115));
}

TEST(WireScheduleTest, FasterRateShortensWhatIsLeftOfTheReservations) {
  WireSchedule schedule;
  schedule.Reserve(MakeTime(0), Duration(1100));
  schedule.ScaleRemainingTime(MakeTime(100), 0.01);
  EXPECT_EQ(schedule.Reserve(MakeTime(100), Duration(5)), MakeTime(115));
}

// The model marks each nanosecond that is in use.
void CompareWithModel(uint64_t seed, int packet_count, bool is_exact) {
  Random random(seed);
  WireSchedule schedule;
  std::vector<bool> is_busy(100'000);
  for (int packet = 0; packet < packet_count; ++packet) {
    const size_t ready_ns = 20 * packet + random.DrawBelow(2000);
    const size_t duration_ns = 1 + random.DrawBelow(30);
    size_t end_ns = ready_ns;
    for (size_t rest_ns = duration_ns; rest_ns > 0; ++end_ns) {
      if (!is_busy[end_ns]) --rest_ns;
      is_busy[end_ns] = true;
    }
    const TimePoint finish_time = schedule.Reserve(MakeTime(ready_ns), Duration(duration_ns));
    ASSERT_GE(finish_time, MakeTime(end_ns)) << "seed " << seed << ", packet " << packet;
    ASSERT_TRUE(!is_exact || finish_time == MakeTime(end_ns)) << "seed " << seed;
  }
}

TEST(WireScheduleTest, EqualsAModelOfEveryNanosecondWithinItsGapLimit) {
  for (uint64_t seed = 0; seed < 200; ++seed) CompareWithModel(seed, 60, true);
}

TEST(WireScheduleTest, IsNeverEarlierThanTheModel) {
  for (uint64_t seed = 0; seed < 50; ++seed) CompareWithModel(seed, 2000, false);
}

}  // namespace
}  // namespace suvi
