#include "base/cgroup_limits.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>

namespace suvi {

CgroupDirectories ListCgroups() {
  const std::filesystem::path root = "/sys/fs/cgroup";
  CgroupDirectories cgroups{root};
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    if (!line.starts_with("0::/")) continue;
    for (std::filesystem::path name = line.substr(4); !name.empty(); name = name.parent_path()) {
      cgroups.push_back(root / name);
    }
  }
  return cgroups;
}

double GetCpuQuota(const CgroupDirectories& cgroups) {
  double core_count = INFINITY;
  for (const std::filesystem::path& cgroup : cgroups) {
    // The value "max" means no limit, and fails to parse.
    if (double quota = 0, period = 0; std::ifstream(cgroup / "cpu.max") >> quota >> period) {
      core_count = std::min(core_count, quota / period);
    }
  }
  return core_count;
}

size_t GetMemoryLimit(const CgroupDirectories& cgroups) {
  size_t size = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const std::filesystem::path& cgroup : cgroups) {
    // The last is a container's limit under cgroup version 1.
    for (const char* name : {"memory.max", "memory.high", "memory/memory.limit_in_bytes"}) {
      if (size_t limit = 0; std::ifstream(cgroup / name) >> limit) size = std::min(size, limit);
    }
  }
  return size;
}

}  // namespace suvi
