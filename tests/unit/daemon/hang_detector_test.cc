#include "daemon/hang_detector.h"

#include <gtest/gtest.h>

#include <functional>
#include <future>
#include <thread>

#include "base/system_time.h"

namespace suvi {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Returns whether another thread finds the calling one hung within `duration`, while it repeats
// `step` without progress.
bool IsFoundHung(const std::function<void()>& step, Duration max_cpu_time, Duration duration) {
  HangDetector detector;
  std::atomic<bool> is_started = false;
  std::atomic<bool> is_finished = false;
  std::future<bool> result = std::async(std::launch::async, [&] {
    while (!is_started) std::this_thread::yield();
    const TimePoint end_time = GetMonotonicTime() + duration;
    bool is_hung = false;
    while (!is_hung && GetMonotonicTime() < end_time) {
      std::this_thread::sleep_for(1ms);
      is_hung = detector.IsHung(GetMonotonicTime(), 1ms, max_cpu_time);
    }
    is_finished = true;
    return is_hung;
  });
  detector.SampleCpuTime();
  detector.RecordProgress(GetMonotonicTime());
  is_started = true;
  while (!is_finished) step();
  return result.get();
}

TEST(HangDetectorTest, SleepingThreadHangs) {
  EXPECT_TRUE(IsFoundHung([] { std::this_thread::sleep_for(5ms); }, 1000s, 30s));
}

TEST(HangDetectorTest, BusyThreadHangsOnceItHasUsedItsCpuTime) {
  EXPECT_TRUE(IsFoundHung([] {}, 5ms, 30s));
}

// It gets no more CPU time than the limit, as if it waited for a core.
TEST(HangDetectorTest, RunnableThreadDoesNotHang) {
  EXPECT_FALSE(IsFoundHung([] {}, 1000s, 20ms));
}

TEST(HangDetectorTest, ThreadThatSleepsUntilItsDeadlineDoesNotHang) {
  HangDetector detector;
  const TimePoint deadline = GetMonotonicTime() + 1000s;
  detector.RecordProgress(deadline);
  EXPECT_FALSE(std::async(std::launch::async, [&] {
                 return detector.IsHung(deadline + 1ms, 1ms, Duration::zero());
               }).get());
}

}  // namespace
}  // namespace suvi
