#include "core/link/answer_timer.h"

#include <gtest/gtest.h>

#include "test_context.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;

// The answer interval is 250 us, and the margin twice that.
class AnswerTimerTest : public testing::Test {
 protected:
  static constexpr Duration kLinkRoundTrip = 200us;

  // Sends data without an answer, and returns the time until the link is overdue, up to 10 ms.
  Duration MeasureTimeout() {
    const TimePoint start_time = now_ += 1ms;
    timer_.RecordOutput(/*data_count=*/4, now_);
    while (!timer_.is_overdue() && now_ < start_time + 10ms)
      timer_.Update(now_ += 10us, kLinkRoundTrip);
    timer_.RecordInput(now_);
    return now_ - start_time;
  }

  const SwitchConfig config_ = MakeTestConfig();
  SwitchLimits limits_{config_};
  AnswerTimer timer_{config_, limits_, 0};
  TimePoint now_;
};

TEST_F(AnswerTimerTest, SeveralRecordsAreAnsweredOnceInEachInterval) {
  timer_.RecordOutput(0, now_);
  for (int count = 0; count < 3; ++count) timer_.RecordDataInput();
  EXPECT_FALSE(timer_.IsAnswerDue(now_ + 1ms));
  timer_.RecordDataInput();
  EXPECT_FALSE(timer_.IsAnswerDue(now_ + 249us));
  EXPECT_TRUE(timer_.IsAnswerDue(now_ + 250us));
  timer_.RecordOutput(0, now_ + 250us);
  EXPECT_FALSE(timer_.IsAnswerDue(now_ + 1ms));
}

TEST_F(AnswerTimerTest, RecordsThatNeedNotCauseAnAnswerExpectNone) {
  timer_.RecordInput(now_);
  timer_.RecordOutput(100, now_ + 249us);
  timer_.Update(now_ + 10ms, kLinkRoundTrip);
  EXPECT_FALSE(timer_.is_overdue());
  timer_.RecordInput(now_ += 10ms);
  timer_.RecordOutput(3, now_ + 1ms);
  timer_.Update(now_ + 10ms, kLinkRoundTrip);
  EXPECT_FALSE(timer_.is_overdue());
}

TEST_F(AnswerTimerTest, EachLateAnswerDoublesTheMarginUntilItDecays) {
  for (const Duration margin : {500us, 1000us, 2000us})
    EXPECT_EQ(MeasureTimeout(), kLinkRoundTrip + margin);
  for (int period = 0; period < 500; ++period) timer_.EndPeriod();
  EXPECT_LE(MeasureTimeout(), kLinkRoundTrip + 510us);
}

TEST_F(AnswerTimerTest, ShortProbePeriodNeedsNoAnswers) {
  limits_.probe_period = 1ms;
  EXPECT_EQ(MeasureTimeout(), 10ms);
}

}  // namespace
}  // namespace suvi
