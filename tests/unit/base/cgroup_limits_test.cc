#include "base/cgroup_limits.h"

#include <gtest/gtest.h>

#include <fstream>

namespace suvi {
namespace {

TEST(CgroupLimitsTest, TakesTheSmallestLimitOfAllAncestors) {
  std::string directory = testing::TempDir() + "suvi-cgroup-XXXXXX";
  ASSERT_NE(mkdtemp(directory.data()), nullptr);
  const std::filesystem::path parent = directory;
  const std::filesystem::path child = parent / "child";
  std::filesystem::create_directory(child);
  std::ofstream(child / "memory.max") << "max\n";
  std::ofstream(child / "cpu.max") << "max 100000\n";
  EXPECT_EQ(GetMemoryLimit({parent, child}), GetMemoryLimit({}));

  std::ofstream(parent / "memory.max") << "1048576\n";
  std::ofstream(parent / "cpu.max") << "150000 100000\n";
  EXPECT_EQ(GetMemoryLimit({parent, child}), 1048576);
  EXPECT_EQ(GetCpuQuota({parent, child}), 1.5);
  std::filesystem::remove_all(parent);
}

}  // namespace
}  // namespace suvi
