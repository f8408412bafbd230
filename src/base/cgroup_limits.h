#pragma once

#include <filesystem>
#include <vector>

namespace suvi {

using CgroupDirectories = std::vector<std::filesystem::path>;

// Returns this process's cgroup (version 2) and its ancestors.
CgroupDirectories ListCgroups();

// Returns the smallest CPU quota of `cgroups` in cores, or infinity.
double GetCpuQuota(const CgroupDirectories& cgroups = ListCgroups());
// Returns the bytes of the machine's RAM, capped by the limits of `cgroups`.
size_t GetMemoryLimit(const CgroupDirectories& cgroups = ListCgroups());

}  // namespace suvi
