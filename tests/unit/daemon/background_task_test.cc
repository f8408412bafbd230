#include "daemon/io/background_task.h"

#include <gtest/gtest.h>

#include <semaphore>

namespace suvi {
namespace {

TEST(BackgroundTaskTest, PollDoesNotWaitAndRepeatsACallThatBeganBeforeTheRequest) {
  std::counting_semaphore<2> permits(0);
  int call_count = 0;
  const auto count_call = [&] {
    permits.acquire();
    return ++call_count;
  };
  BackgroundTask<int> task;
  EXPECT_FALSE(task.Poll(true, count_call));
  EXPECT_FALSE(task.Poll(true, count_call));
  permits.release(2);
  std::optional<int> result;
  while (task.is_running()) result = task.Poll(false, count_call);
  EXPECT_EQ(result, 2);
}

}  // namespace
}  // namespace suvi
