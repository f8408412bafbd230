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

TEST(ParallelTest, SecondStagesRunInOrderUntilTheFirstException) {
  for (const bool is_thrown_early : {false, true}) {
    size_t committed_count = 0;
    const auto prepare = [&](size_t index) -> std::function<void()> {
      if (index > 500 || (index == 500 && is_thrown_early))
        throw std::runtime_error(std::to_string(index));
      return [&, index] {
        if (index == 500) throw std::runtime_error(std::to_string(index));
        EXPECT_EQ(committed_count++, index);
      };
    };
    try {
      RunInOrder(/*thread_count=*/4, /*count=*/1000, prepare);
      ADD_FAILURE();
    } catch (const std::runtime_error& error) {
      EXPECT_STREQ(error.what(), "500");
    }
    EXPECT_EQ(committed_count, 500);
  }
}

}  // namespace
}  // namespace suvi
