// Makes a network namespace visible to a ToR, whose mount namespace can differ from the caller's.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

namespace suvi {

// Gives the thread's network namespace `name` under /run/netns. If the caller's mounts do not
// propagate to the process `tor_pid`, it also mounts the name there.
void MountNamespaceName(const std::string& name, pid_t tor_pid);

// Returns a path by which the process `tor_pid` finds the mounted namespace file `path`, for as
// long as the caller's parent has that mount.
std::filesystem::path TranslatePath(const std::filesystem::path& path, pid_t tor_pid);

}  // namespace suvi
