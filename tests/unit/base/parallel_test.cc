#include "base/parallel.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace suvi {
namespace {

TEST(ParallelTest, RunsEachIndexOnceAndReportsOnTheCallersThread) {
  std::vector<std::atomic<int>> call_counts(1000);
  const std::thread::id caller = std::this_thread::get_id();
  RunOnThreads(/*thread_count=*/4, call_counts.size(), [&](size_t index) { ++call_counts[index]; },
               [&](size_t /*index*/) { EXPECT_EQ(std::this_thread::get_id(), caller); });
  for (const std::atomic<int>& count : call_counts) EXPECT_EQ(count, 1);
}

TEST(ParallelTest, ExceptionOfAnyThreadEndsTheLoop) {
  const auto run = [](size_t index) {
    if (index == 500) throw std::range_error("index 500");
  };
  EXPECT_THROW(RunOnThreads(/*thread_count=*/4, SIZE_MAX / 2, run), std::range_error);
}

}  // namespace
}  // namespace suvi
