#include "management/topology/core_count.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <fstream>

#include "base/errors.h"

namespace suvi {
namespace {

// Returns the smallest CPU quota, in cores, of this process's cgroup (version 2) and its ancestors.
double GetCpuQuota() {
  double core_count = INFINITY;
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    if (!line.starts_with("0::/")) continue;
    for (std::filesystem::path group = line.substr(4);; group = group.parent_path()) {
      // The quota "max" means none, and fails to parse.
      std::ifstream limit("/sys/fs/cgroup" / group / "cpu.max");
      if (double quota = 0, period = 0; limit >> quota >> period) {
        core_count = std::min(core_count, quota / period);
      }
      if (group.empty()) break;
    }
  }
  return core_count;
}

}  // namespace

double GetCoreCount() {
  cpu_set_t cores;
  CheckSystemCall(sched_getaffinity(0, sizeof(cores), &cores), "sched_getaffinity");
  return std::min<double>(CPU_COUNT(&cores), GetCpuQuota());
}

size_t GetWorkerCount() { return std::lround(std::ceil(GetCoreCount())); }

}  // namespace suvi
