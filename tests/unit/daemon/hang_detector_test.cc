#include "daemon/hang_detector.h"

#include <gtest/gtest-spi.h>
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

// Whether a thread is found hung within `duration`, while it waits for children that run `step` for
// 20 ms each.
bool IsParentFoundHung(void (*step)(), Duration duration) {
  const auto run_child = [](void* argument) {
    const TimePoint end_time = GetMonotonicTime() + 20ms;
    while (GetMonotonicTime() < end_time) (*static_cast<void (**)()>(argument))();
    return 0;
  };
  return IsFoundHung([&] { ASSERT_TRUE(RunChildProcess(run_child, &step)); }, 1000s, duration);
}

TEST(HangDetectorTest, ThreadThatWaitsForARunnableChildDoesNotHang) {
  EXPECT_FALSE(IsParentFoundHung([] {}, 100ms));
}

TEST(HangDetectorTest, ThreadThatWaitsForASleepingChildHangs) {
  EXPECT_TRUE(IsParentFoundHung([] { usleep(5000); }, 30s));
}

// Its neighbors leave it within 10 periods if its heartbeats end within 5. The thread spins for the
// CPU time that it gets in those, and the elapsed time is an argument.
bool IsBusyLoopFoundInTime(int switches_per_core) {
  constexpr Duration kPeriod = 1s;
  HangDetector detector;
  detector.SampleCpuTime();
  const TimePoint progress_time = GetMonotonicTime();
  detector.RecordProgress(progress_time);
  const Duration end_cpu_time = detector.GetCpuTime() + 5 * kPeriod / switches_per_core;
  while (detector.GetCpuTime() < end_cpu_time) {
  }
  return detector.IsHung(progress_time + 5 * kPeriod, kPeriod / 2, GetMaxStepCpuTime(kPeriod));
}

TEST(HangDetectorTest, BusyLoopIsFoundInTimeAmongTwelveSwitchesOnACore) {
  EXPECT_TRUE(IsBusyLoopFoundInTime(12));
}

TEST(KnownIssueTest, BusyLoopIsFoundInTimeOnAnOverloadedCore) {
  const bool is_found = IsBusyLoopFoundInTime(52);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_found), "is_found");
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
