#include "lab/workload/timer_queue.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace suvi {
namespace {

TEST(TimerQueueTest, PopsInTheOrderOfTimeAndFlow) {
  Random random(1);
  TimerQueue queue;
  std::set<TimerQueue::Timer> expected;
  Duration now{};
  FlowIndex flow_count = 0;
  // The queue grows to thousands of timers, and is empty again, several times.
  for (int step = 0; step < 100'000; ++step) {
    const uint64_t push_percent = step / 10'000 % 2 == 0 ? 65 : 30;
    if (expected.empty() || random() % 100 < push_percent) {
      const TimerQueue::Timer timer{now + Duration(random() % (2 << random() % 20)), flow_count++};
      queue.Push(timer);
      expected.insert(timer);
    } else {
      ASSERT_EQ(queue.GetEarliest(), *expected.begin()) << step;
      now = expected.extract(expected.begin()).value().first;
      queue.Pop();
    }
    ASSERT_EQ(queue.GetEarliest().first == Duration::max(), expected.empty()) << step;
  }
}

}  // namespace
}  // namespace suvi
