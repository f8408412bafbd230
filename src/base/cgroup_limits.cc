#include "base/cgroup_limits.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <limits>
#include <optional>

namespace suvi {
namespace {

constexpr const char* kCgroupMountPoint = "/sys/fs/cgroup";

// Also false if the directory cannot be read.
bool HasEntries(const std::filesystem::path& directory) {
  std::error_code error;
  return !std::filesystem::is_empty(directory, error) && !error;
}

// The value "max" means no limit, and fails to parse.
std::optional<size_t> ReadSize(const std::filesystem::path& path) {
  size_t size = 0;
  return std::ifstream(path) >> size ? std::optional(size) : std::nullopt;
}

// Returns the sum of the values of `keys` in a file with lines "KEY VALUE", if it has any of them.
std::optional<size_t> SumValues(const std::filesystem::path& path,
                                std::initializer_list<std::string_view> keys) {
  std::optional<size_t> sum;
  std::ifstream file(path);
  std::string key;
  for (size_t value = 0; file >> key >> value;
       file.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (std::ranges::find(keys, key) != keys.end()) sum = sum.value_or(0) + value;
  }
  return sum;
}

// Returns SIZE_MAX if `cgroup` has no limit. It avoids memory.stat, for which the kernel collects
// the statistics of all cores: each ToR calls it as its buffers grow.
size_t ReadMemoryLimit(const std::filesystem::path& cgroup) {
  const std::optional<size_t> limit = ReadSize(cgroup / "memory.limit_in_bytes");
  if (!limit) {
    return std::min(ReadSize(cgroup / "memory.max").value_or(SIZE_MAX),
                    ReadSize(cgroup / "memory.high").value_or(SIZE_MAX));
  }
  // Version 1 also gives the limits of ancestors that a container has not mounted. Only the mount
  // point can have such ancestors, unless it is the root cgroup, which alone has a release_agent.
  if (cgroup.filename() != "memory" || access((cgroup / "release_agent").c_str(), F_OK) == 0) {
    return *limit;
  }
  return SumValues(cgroup / "memory.stat", {"hierarchical_memory_limit"}).value_or(*limit);
}

// Returns the bytes that are charged to `cgroup`, without the caches that the kernel frees at its
// limit. Files on a tmpfs are not on the file lists.
size_t GetUnreclaimableSize(const std::filesystem::path& cgroup) {
  const std::filesystem::path statistics = cgroup / "memory.stat";
  if (const std::optional<size_t> size = ReadSize(cgroup / "memory.current")) {
    const auto cache_size =
        SumValues(statistics, {"active_file", "inactive_file", "slab_reclaimable"});
    return *size - std::min(*size, cache_size.value_or(0));
  }
  // Version 1 does not say which part of its kernel memory is reclaimable.
  const size_t size = ReadSize(cgroup / "memory.usage_in_bytes").value_or(0);
  const size_t cache_size =
      SumValues(statistics, {"total_active_file", "total_inactive_file"}).value_or(0) +
      ReadSize(cgroup / "memory.kmem.usage_in_bytes").value_or(0);
  return size - std::min(size, cache_size);
}

}  // namespace

std::filesystem::path FindCgroupRoot() {
  return std::string(HasEntries(kCgroupMountPoint) ? "" : "/proc/1/root") + kCgroupMountPoint;
}

bool AreCgroupsHidden() {
  const std::filesystem::path root = FindCgroupRoot();
  // The root cgroup, which is listed for each hierarchy, has no limits.
  return !HasEntries(root) && std::ranges::any_of(ListCgroups(root), [&](const auto& cgroup) {
    return cgroup != root / "" && cgroup != root / "cpu" && cgroup != root / "memory";
  });
}

CgroupDirectories ListCgroups(const std::filesystem::path& root,
                              const std::filesystem::path& membership_file) {
  CgroupDirectories cgroups;
  std::ifstream memberships(membership_file);
  for (std::string line; std::getline(memberships, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() < 3) continue;
    // The line of version 2 has an empty list of controllers.
    for (const absl::string_view controller : absl::StrSplit(fields[1], ',')) {
      if (!controller.empty() && controller != "cpu" && controller != "memory") continue;
      // A container has its own cgroup mounted here, whatever the line says.
      const std::filesystem::path hierarchy = root / std::string(controller);
      cgroups.push_back(hierarchy);
      for (auto name = std::filesystem::path(fields[2]).relative_path(); !name.empty();
           name = name.parent_path()) {
        cgroups.push_back(hierarchy / name);
      }
    }
  }
  return cgroups;
}

double GetCpuQuota(const CgroupDirectories& cgroups) {
  double core_count = INFINITY;
  for (const std::filesystem::path& cgroup : cgroups) {
    // Without a limit, the quota is "max", which fails to parse, or -1 under version 1.
    double quota = 0;
    double period = 0;
    if (std::ifstream(cgroup / "cpu.max") >> quota >> period ||
        (std::ifstream(cgroup / "cpu.cfs_quota_us") >> quota && quota > 0 &&
         std::ifstream(cgroup / "cpu.cfs_period_us") >> period)) {
      core_count = std::min(core_count, quota / period);
    }
  }
  return core_count;
}

MemoryStatus GetMemoryStatus(const CgroupDirectories& cgroups) {
  const size_t machine_size = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const std::optional<size_t> available_kibibytes = SumValues("/proc/meminfo", {"MemAvailable:"});
  MemoryStatus status{machine_size,
                      available_kibibytes ? *available_kibibytes << 10 : machine_size};
  for (const std::filesystem::path& cgroup : cgroups) {
    const size_t limit = std::min(machine_size, ReadMemoryLimit(cgroup));
    if (limit == machine_size) continue;
    status.limit = std::min(status.limit, limit);
    status.available_size =
        std::min(status.available_size, limit - std::min(limit, GetUnreclaimableSize(cgroup)));
  }
  return status;
}

size_t GetMemoryLimit(const CgroupDirectories& cgroups) { return GetMemoryStatus(cgroups).limit; }

}  // namespace suvi
