#include "daemon/io/memory_budget.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <vector>

namespace suvi {
namespace {

constexpr size_t kChunkSize = 64 << 10;
constexpr size_t kIdleSize = 4 << 20;

// ToRs with small packets under one limit.
class SharedLimit {
 public:
  SharedLimit(size_t tor_count, size_t limit) : sizes(tor_count, kIdleSize), limit_(limit) {
    for (size_t index = 0; index < tor_count; ++index) {
      budgets_.emplace_back(tor_count, [this, index] {
        ++measurement_count;
        return MemoryBudget::Measurement{{limit_, GetAvailableSize()}, sizes[index]};
      });
    }
  }

  [[nodiscard]] size_t GetAvailableSize() const {
    return limit_ - std::min(limit_, std::reduce(sizes.begin(), sizes.end()));
  }

  bool AddChunk(size_t index) {
    if (!budgets_[index].Reserve(kChunkSize, now)) return false;
    sizes[index] += kChunkSize * 8 / 5;
    return true;
  }

  std::vector<size_t> sizes;
  size_t measurement_count = 0;
  TimePoint now{std::chrono::seconds(1)};

 private:
  size_t limit_;
  std::vector<MemoryBudget> budgets_;
};

TEST(MemoryBudgetTest, BacklogLeavesMemoryForItsRestartAndForAnotherTor) {
  SharedLimit memory(2, 256 << 20);
  while (memory.AddChunk(0)) ASSERT_GT(memory.GetAvailableSize(), memory.sizes[0]);
  EXPECT_GT(memory.sizes[0], 100 << 20);
  EXPECT_TRUE(memory.AddChunk(1));
}

TEST(MemoryBudgetTest, TorsThatGrowTogetherLeaveATenthOfTheLimit) {
  for (const size_t tor_count : {1, 2, 16, 128}) {
    const size_t limit = tor_count * (32 << 20);
    SharedLimit memory(tor_count, limit);
    for (size_t round = 0; round < limit / tor_count / kChunkSize; ++round) {
      for (size_t index = 0; index < tor_count; ++index) memory.AddChunk(index);
    }
    EXPECT_GT(memory.GetAvailableSize(), limit / 10) << tor_count;
    EXPECT_GT(std::ranges::min(memory.sizes), 3 * kIdleSize) << tor_count;
  }
}

TEST(MemoryBudgetTest, MeasuresRarelyAndFollowsOtherProcesses) {
  SharedLimit memory(2, size_t{8} << 30);
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(memory.AddChunk(0));
  EXPECT_EQ(memory.measurement_count, 1);

  memory.sizes[1] = size_t{8} << 30;
  memory.now += std::chrono::seconds(1);
  for (int count = 0; count < 1000; ++count) ASSERT_FALSE(memory.AddChunk(0));
  EXPECT_EQ(memory.measurement_count, 2);

  memory.sizes[1] = kIdleSize;
  memory.now += std::chrono::milliseconds(100);
  EXPECT_TRUE(memory.AddChunk(0));
}

}  // namespace
}  // namespace suvi
