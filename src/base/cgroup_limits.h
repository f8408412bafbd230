#pragma once

#include <filesystem>
#include <vector>

namespace suvi {

using CgroupDirectories = std::vector<std::filesystem::path>;

// In bytes. Swap space does not count.
struct MemoryStatus {
  // The machine's RAM, capped by the limits of the cgroups.
  size_t limit = 0;
  // What can still be allocated on the machine and in each cgroup, once their caches are reclaimed.
  size_t available_size = 0;
};

// Returns where the cgroup file systems are mounted. `ip netns exec` hides them under a new sysfs,
// and they are then reached through the mount namespace of process 1.
std::filesystem::path FindCgroupRoot();
// Returns this process's cgroup and its ancestors: those of version 2, and those of the cpu and
// memory controllers of version 1. Some of the directories may not exist.
CgroupDirectories ListCgroups(const std::filesystem::path& root = FindCgroupRoot(),
                              const std::filesystem::path& membership_file = "/proc/self/cgroup");

// Whether the process is in a cgroup whose limits it may not read.
bool AreCgroupsHidden();

// Returns the smallest CPU quota of `cgroups` in cores, or infinity.
double GetCpuQuota(const CgroupDirectories& cgroups = ListCgroups());
MemoryStatus GetMemoryStatus(const CgroupDirectories& cgroups = ListCgroups());
// Returns the bytes of the machine's RAM, capped by the limits of `cgroups`.
size_t GetMemoryLimit(const CgroupDirectories& cgroups = ListCgroups());

}  // namespace suvi
