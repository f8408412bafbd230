#include "scheduler/delivery_pacer.h"

#include <gtest/gtest.h>

#include <functional>

namespace suvi {
namespace {

class DeliveryPacerTest : public testing::Test {
 protected:
  static constexpr Duration kInterval = std::chrono::milliseconds(25);
  // From the ToR's other phase to its delivery phase.
  static constexpr Duration kPhaseWait = std::chrono::milliseconds(16);
  static constexpr int kSamplePeriod = DeliveryPacer::kIntervalsPerSample + 1;

  // The port has frames at both phases. `is_unread` gets the index of the interval. Returns the
  // number of writes outside the delivery phase.
  int RunIntervals(int interval_count, const std::function<bool(int)>& is_unread,
                   bool is_blocked = false) {
    int write_count = 0;
    for (int index = 0; index < interval_count; ++index) {
      if (pacer_.GetWriteWait(now_, kPhaseWait) == Duration::zero()) {
        pacer_.RecordWrite(now_, kPhaseWait, is_blocked);
        ++write_count;
      }
      EXPECT_FALSE(pacer_.IsSampleDue(now_));
      now_ += kPhaseWait;
      if (pacer_.IsSampleDue(now_)) pacer_.RecordSample(now_, is_unread(index), kInterval);
      EXPECT_EQ(pacer_.GetWriteWait(now_, {}), Duration::zero());
      pacer_.RecordWrite(now_, {}, is_blocked);
      now_ += kInterval - kPhaseWait;
    }
    return write_count;
  }

  DeliveryPacer pacer_;
  TimePoint now_{std::chrono::seconds(1)};
};

TEST_F(DeliveryPacerTest, BatchingHostGetsOnlyTheSampledWrites) {
  const auto is_unread = [](int /*index*/) { return true; };
  EXPECT_EQ(RunIntervals(DeliveryPacer::kMinUnreadCount, is_unread),
            DeliveryPacer::kMinUnreadCount);
  EXPECT_EQ(pacer_.GetWriteWait(now_, kPhaseWait), kPhaseWait);
  EXPECT_EQ(RunIntervals(10 * kSamplePeriod, is_unread), 10);
}

TEST_F(DeliveryPacerTest, HostThatSometimesReadsAtOnceGetsEveryWrite) {
  EXPECT_EQ(
      RunIntervals(1000, [](int index) { return index % DeliveryPacer::kMinUnreadCount != 0; }),
      1000);
}

TEST_F(DeliveryPacerTest, HostThatStopsBatchingGetsEveryWriteAfterOneSample) {
  RunIntervals(100, [](int /*index*/) { return true; });
  const auto is_unread = [](int /*index*/) { return false; };
  RunIntervals(kSamplePeriod, is_unread);
  EXPECT_EQ(RunIntervals(100, is_unread), 100);
}

TEST_F(DeliveryPacerTest, FullSocketGetsEveryWrite) {
  EXPECT_EQ(RunIntervals(
                100, [](int /*index*/) { return true; }, /*is_blocked=*/true),
            100);
}

}  // namespace
}  // namespace suvi
