#include "lab/workload/parallel_tasks.h"

#include <gtest/gtest.h>

#include <sstream>

#include "base/random.h"

namespace suvi {
namespace {

// Enough for four threads, and no multiple of anything.
constexpr size_t kCount = 200'003;

TEST(ParallelTasks, SortGivesTheOrderOfOneThread) {
  Random random(1);
  std::vector<uint32_t> values(kCount);
  for (uint32_t& value : values) value = random.DrawBelow(kCount);
  std::vector<uint32_t> expected = values;
  std::ranges::sort(expected);
  SortInParallel(values);
  EXPECT_TRUE(values == expected);
}

TEST(ParallelTasks, RowsAreWrittenInOrder) {
  const auto append_row = [](size_t row, std::string& text) { text += std::to_string(row); };
  std::string expected;
  for (size_t row = 0; row < kCount; ++row) append_row(row, expected);
  std::ostringstream output;
  WriteRows(kCount, append_row, output);
  EXPECT_TRUE(output.str() == expected);
}

}  // namespace
}  // namespace suvi
