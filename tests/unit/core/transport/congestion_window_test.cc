#include "core/transport/congestion_window.h"

#include <gtest/gtest.h>

#include <cmath>

#include "test_context.h"

namespace suvi {
namespace {

constexpr Duration kRoundTrip = std::chrono::milliseconds(2);

// Keeps a window full for 100 round trips in which its packets wait for `queue_delay`.
class Sender {
 public:
  explicit Sender(CongestionControl law) : window(limits, delay, law) {}

  // Returns the time that the last round took.
  Duration Run(uint8_t queue_delay) {
    TimePoint start;
    for (int round = 0; round < 100; ++round) {
      if (window.GetSendTime() == kNever)
        throw std::logic_error("an empty window allows no packet");
      start = std::exchange(now_, std::max(now_, window.GetSendTime()));
      uint32_t count = 0;
      for (; window.GetSendTime() <= now_; ++count) window.RecordSent(1500, now_, kRoundTrip);
      EXPECT_GE(count, 1);
      now_ += kRoundTrip;
      window.RecordLeftFabric(size_t{count} * 1500);
      window.RecordArrivals(count, queue_delay, now_, kRoundTrip);
    }
    return now_ - start;
  }

  const SwitchLimits limits{MakeTestConfig()};
  const PathDelay delay{limits};
  CongestionWindow window;

 private:
  TimePoint now_;
};

TEST(CongestionWindowTest, LongQueuesPaceBelowOnePacketPerRoundTrip) {
  for (const CongestionControl law : {CongestionControl::kDelay, CongestionControl::kDctcp}) {
    EXPECT_GT(Sender(law).Run(UINT8_MAX), 2 * kRoundTrip);
  }
}

TEST(CongestionWindowTest, FullWindowShrinksQuicklyBehindAVeryLongQueue) {
  const SwitchLimits limits{MakeTestConfig()};
  const PathDelay delay(limits);
  CongestionWindow window(limits, delay, CongestionControl::kDelay);
  const Duration round_trip = 35 * limits.queue_target;
  const double initial_size = window.size();
  for (int round = 0; round < 4; ++round) {
    const auto count = static_cast<uint32_t>(std::ceil(window.size() / 1500));
    window.RecordSent(size_t{count} * 1500, {}, round_trip);
    window.RecordArrivals(count, UINT8_MAX, {}, round_trip);
    window.RecordLeftFabric(size_t{count} * 1500);
  }
  EXPECT_LT(window.size(), initial_size / 4);
}

TEST(CongestionWindowTest, QuarterOfQueueTargetGivesLineRateWhateverCameBefore) {
  Sender sender(CongestionControl::kDelay);
  const double expected = sender.limits.host_rate.GetBytesIn(kRoundTrip);
  for (const uint8_t earlier_delay : {0, UINT8_MAX}) {
    sender.Run(earlier_delay);
    sender.Run(kDelayUnitsPerTarget / 4);
    EXPECT_NEAR(sender.window.size(), expected, 1);
  }
}

TEST(CongestionWindowTest, IdleChannelDefersOnePauseAndKeepsItsMeanRate) {
  Sender sender(CongestionControl::kDelay);
  const Duration pause = sender.Run(UINT8_MAX);
  CongestionWindow& window = sender.window;
  const TimePoint pause_end = window.GetSendTime();
  const TimePoint now = pause_end - pause / 2;
  window.DeferPause();
  ASSERT_LE(window.GetSendTime(), now);
  window.RecordSent(1500, now, kRoundTrip);
  window.RecordLeftFabric(1500);
  EXPECT_EQ(window.GetSendTime(), pause_end + pause);
  window.DeferPause();
  EXPECT_EQ(window.GetSendTime(), pause_end);
}

TEST(CongestionWindowTest, BacklogStartsWithItsFlightAndOneReportAddsAtMostAQuarter) {
  const SwitchLimits limits{MakeTestConfig()};
  const PathDelay delay(limits);
  CongestionWindow window(limits, delay, CongestionControl::kDelay);
  window.RecordSent(8000, {}, kRoundTrip);
  window.ShrinkToFlight();
  window.RecordLeftFabric(8000);
  window.RecordBacklogArrivals(/*count=*/50, /*queue_delay=*/0, {}, kRoundTrip);
  EXPECT_EQ(window.size(), 10'000);
}

}  // namespace
}  // namespace suvi
