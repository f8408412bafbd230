#include "daemon/custody_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace suvi {
namespace {

TEST(CustodyFileTest, HugePageKeepsContentsAndReleasedChunksBecomeZero) {
  constexpr size_t kChunkSize = CustodyMemory::kChunkSize;
  constexpr size_t kSize = 2 * kHugePageSize;
  const std::string path = "/dev/shm/custody-file-test-" + std::to_string(getpid());
  CustodyFile file(path, kSize);
  std::filesystem::remove(path);
  for (size_t offset = 0; offset < kSize; offset += kChunkSize) ASSERT_TRUE(file.Allocate(offset));
  std::ranges::fill(file.bytes(), 1);

  file.PinHugePage(1);
  file.Release(kHugePageSize - kChunkSize, 2 * kChunkSize);
  EXPECT_EQ(std::ranges::count(file.bytes(), 1), kSize - 2 * kChunkSize);
  EXPECT_EQ(std::ranges::count(file.bytes().subspan(kHugePageSize - kChunkSize, 2 * kChunkSize), 0),
            2 * kChunkSize);
}

TEST(CustodyFileTest, StartAfterABacklogMapsNoMoreThanTheFirst) {
  constexpr size_t kChunkSize = CustodyMemory::kChunkSize;
  const std::filesystem::path path = ::testing::TempDir() + "backlog-" + std::to_string(getpid());
  ASSERT_TRUE(CustodyFile(path, 100 * kChunkSize).Allocate(99 * kChunkSize));
  EXPECT_EQ(CustodyFile(path, 100 * kChunkSize).bytes().size(), 100 * kChunkSize);
  std::filesystem::remove(path);
}

TEST(CustodyFileTest, BacklogOfLargerBuffersLeavesTheConfiguredSizeFree) {
  constexpr size_t kChunkSize = CustodyMemory::kChunkSize;
  const std::string path = "/dev/shm/custody-file-test-" + std::to_string(getpid());
  ASSERT_TRUE(CustodyFile(path, 100 * kChunkSize).Allocate(99 * kChunkSize));
  CustodyFile file(path, 10 * kChunkSize);
  std::filesystem::remove(path);
  ASSERT_EQ(file.bytes().size(), 110 * kChunkSize);
  ASSERT_TRUE(file.Allocate(109 * kChunkSize));
  EXPECT_EQ(file.bytes().back(), 0);
}

}  // namespace
}  // namespace suvi
