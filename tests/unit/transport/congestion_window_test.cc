#include "transport/congestion_window.h"

#include <gtest/gtest.h>

#include "test_context.h"

namespace suvi {
namespace {

constexpr Duration kRoundTrip = std::chrono::milliseconds(2);

class CongestionWindowTest : public testing::Test {
 protected:
  // Fills the window, or sends one packet, and acknowledges it. Returns the packet count.
  uint32_t RunRound(bool fills_window, bool is_marked) {
    now_ = std::max(now_, window_.GetSendTime());
    uint32_t count = 0;
    for (; window_.GetSendTime() <= now_ && (fills_window || count == 0); ++count) {
      window_.RecordSent(1500, now_, kRoundTrip);
    }
    now_ += kRoundTrip;
    window_.RecordLeftFabric(size_t{count} * 1500);
    window_.RecordArrivals(count, is_marked ? count : 0, now_, kRoundTrip);
    return count;
  }

  SwitchLimits limits_{MakeTestConfig()};
  CongestionWindow window_{limits_};
  TimePoint now_;
};

TEST_F(CongestionWindowTest, PersistentMarksPaceBelowOnePacketPerRoundTrip) {
  for (int round = 0; round < 100; ++round) ASSERT_GE(RunRound(true, true), 1);
  const TimePoint start = now_;
  RunRound(true, true);
  EXPECT_GT(now_ - start, 2 * kRoundTrip);
}

TEST_F(CongestionWindowTest, GrowsOnlyWhileItIsTheLimit) {
  const double initial_size = window_.size();
  for (int round = 0; round < 10; ++round) RunRound(false, false);
  EXPECT_EQ(window_.size(), initial_size);
  RunRound(true, false);
  EXPECT_GT(window_.size(), initial_size);
}

}  // namespace
}  // namespace suvi
