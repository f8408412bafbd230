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

class FakeCgroupTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string directory = testing::TempDir() + "suvi-cgroup-XXXXXX";
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    root_ = directory;
  }
  void TearDown() override { std::filesystem::remove_all(root_); }

  void WriteFile(const std::filesystem::path& name, std::string_view text) const {
    std::filesystem::create_directories((root_ / name).parent_path());
    std::ofstream(root_ / name) << text << '\n';
  }
  [[nodiscard]] CgroupDirectories ListFakeCgroups(std::string_view memberships) const {
    WriteFile("memberships", memberships);
    return ListCgroups(root_, root_ / "memberships");
  }

  std::filesystem::path root_;
};

TEST_F(FakeCgroupTest, CachesAreAvailableAndTmpfsFilesAreNot) {
  WriteFile("slice/unit/memory.max", "9000");
  WriteFile("slice/unit/memory.current", "9000");
  WriteFile("slice/unit/memory.stat",
            "anon 1000\nfile 7000\nshmem 4000\ninactive_file 2000\nactive_file 1000\n"
            "slab_reclaimable 500");
  const CgroupDirectories cgroups = ListFakeCgroups("0::/slice/unit");
  EXPECT_EQ(GetMemoryStatus(cgroups).available_size, 3500);

  WriteFile("slice/memory.high", "20000");
  WriteFile("slice/memory.current", "19900");
  EXPECT_EQ(GetMemoryStatus(cgroups).available_size, 100);
  WriteFile("slice/memory.current", "20100");
  EXPECT_EQ(GetMemoryStatus(cgroups).available_size, 0);
  EXPECT_EQ(GetMemoryStatus(cgroups).limit, 9000);
}

TEST_F(FakeCgroupTest, ReadsVersion1InAContainerAndInAUnit) {
  const CgroupDirectories cgroups =
      ListFakeCgroups("5:cpu,cpuacct:/slice/a:b\n4:memory:/slice/a:b\n0::/");
  // The unit's directory comes second, with lower limits.
  for (const auto& [name, limit] : {std::pair("", 9000), std::pair("slice/a:b", 8000)}) {
    const auto memory = std::filesystem::path("memory") / name;
    WriteFile(memory / "memory.limit_in_bytes", std::to_string(limit));
    WriteFile(memory / "memory.usage_in_bytes", "8000");
    WriteFile(memory / "memory.kmem.usage_in_bytes", "500");
    WriteFile(memory / "memory.stat",
              "inactive_file 7\ntotal_shmem 4000\ntotal_inactive_file 2000\ntotal_active_file 500");
    EXPECT_EQ(GetMemoryStatus(cgroups).limit, limit);
    EXPECT_EQ(GetMemoryStatus(cgroups).available_size, limit - 5000);

    const auto cpu = std::filesystem::path("cpu") / name;
    WriteFile(cpu / "cpu.cfs_period_us", "1000");
    WriteFile(cpu / "cpu.cfs_quota_us", "-1");
    EXPECT_GE(GetCpuQuota(cgroups), 9);
    WriteFile(cpu / "cpu.cfs_quota_us", std::to_string(limit));
    EXPECT_EQ(GetCpuQuota(cgroups), limit / 1000);
  }
}

TEST_F(FakeCgroupTest, ReadsTheLimitOfAVersion1AncestorThatIsNotMounted) {
  WriteFile("memory/memory.limit_in_bytes", "9223372036854771712");
  WriteFile("memory/memory.usage_in_bytes", "8000");
  WriteFile("memory/memory.stat", "hierarchical_memory_limit 9000\ntotal_inactive_file 2000");
  const MemoryStatus status = GetMemoryStatus(ListFakeCgroups("4:memory:/pod/container"));
  EXPECT_EQ(status.limit, 9000);
  EXPECT_EQ(status.available_size, 3000);
}

}  // namespace
}  // namespace suvi
