#include "core/link/socket_overflows.h"

#include <gtest/gtest.h>

#include <vector>

namespace suvi {
namespace {

// Each period has a number of dropped buffers and one of datagrams that are found lost.
uint64_t CountOverflows(const std::vector<std::pair<int, int>>& periods, bool has_offload = true) {
  Counter counter;
  SocketOverflows overflows(counter, has_offload);
  for (const auto& [buffer_count, lost_count] : periods) {
    counter.Add(buffer_count);
    overflows.EndPeriod(lost_count);
  }
  return counter.Get();
}

TEST(SocketOverflowsTest, CountsEachDatagramOfADroppedBuffer) {
  EXPECT_EQ(CountOverflows({{2, 0}, {0, 80}, {1, 6}, {0, 0}, {0, 40}}), 126);
  EXPECT_EQ(CountOverflows({{0, 80}, {2, 0}, {0, 0}}), 80);
}

TEST(SocketOverflowsTest, CountsNoLossAtAnotherTime) {
  EXPECT_EQ(CountOverflows({{0, 9}, {0, 0}, {2, 0}, {0, 2}, {0, 0}, {0, 9}, {0, 9}}), 2);
}

TEST(SocketOverflowsTest, KeepsTheKernelsCountWithoutOffload) {
  EXPECT_EQ(CountOverflows({{2, 0}, {0, 80}}, /*has_offload=*/false), 2);
}

}  // namespace
}  // namespace suvi
