#include "base/index_allocator.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace suvi {
namespace {

TEST(IndexAllocatorTest, AlwaysReturnsTheLowestFreeIndex) {
  // More than one word of the second level covers.
  constexpr size_t kIndexCount = 10'000;
  IndexAllocator allocator;
  Random random(1);
  std::set<size_t> free_indexes;
  for (size_t index = 0; index < kIndexCount; ++index) ASSERT_EQ(allocator.Allocate(), index);
  free_indexes.insert(kIndexCount);

  for (int step = 0; step < 100'000; ++step) {
    const size_t index = random.DrawBelow(kIndexCount);
    if (free_indexes.size() > 1 && random.DrawBelow(2) == 0) {
      ASSERT_EQ(allocator.Allocate(), free_indexes.extract(free_indexes.begin()).value());
    } else if (free_indexes.insert(index).second) {
      allocator.Free(index);
    }
    ASSERT_EQ(allocator.lowest_free_index(), *free_indexes.begin());
  }
}

TEST(IndexAllocatorTest, VisitsIndexesInUseWhileTheyAreFreed) {
  IndexAllocator allocator;
  for (int count = 0; count < 200; ++count) allocator.Allocate();
  allocator.ForEachBelow(SIZE_MAX, [&](size_t index) {
    if (index % 64 != 1) allocator.Free(index);
  });
  std::vector<size_t> indexes;
  allocator.ForEachBelow(193, [&](size_t index) { indexes.push_back(index); });
  EXPECT_EQ(indexes, (std::vector<size_t>{1, 65, 129}));
}

}  // namespace
}  // namespace suvi
