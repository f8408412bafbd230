#include "management/launch/namespace_names.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <future>

#include "base/errors.h"
#include "daemon/io/network_namespace.h"
#include "management/launch/iproute.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

fs::path GetPathInProcess(pid_t pid, const fs::path& path) {
  // An absolute symbolic link, such as /var/run, would lead back to the caller's root.
  return fmt::format("/proc/{}/root{}", pid,
                     (fs::weakly_canonical(path.parent_path()) / path.filename()).string());
}

// False also if the process is dead, or the caller may not examine it.
bool LacksMount(pid_t pid, const fs::path& path) {
  return IsNamespaceMounted(path) && !IsNamespaceMounted(GetPathInProcess(pid, path)) &&
         access(GetPathInProcess(pid, "/run").c_str(), F_OK) == 0;
}

}  // namespace

void MountNamespaceName(const std::string& name, pid_t tor_pid) {
  RunIprouteCommand({"ip", "netns", "attach", name, std::to_string(getpid())});
  const fs::path path = GetNamespacePath(name);
  if (!LacksMount(tor_pid, path)) return;
  // The thread inherits the network namespace, and leaves the others' mount namespace as it is.
  std::async(std::launch::async, [&] {
    const std::string operation = fmt::format("mount {} for the fabric", path.string());
    const FileDescriptor mounts(
        open(fmt::format("/proc/{}/ns/mnt", tor_pid).c_str(), O_RDONLY | O_CLOEXEC));
    CheckSystemCall(unshare(CLONE_FS), operation.c_str());
    CheckSystemCall(setns(mounts.get(), CLONE_NEWNS), operation.c_str());
    CheckSystemCall(mount("/proc/thread-self/ns/net", path.c_str(), nullptr, MS_BIND, nullptr),
                    operation.c_str());
  }).get();
}

fs::path TranslatePath(const fs::path& path, pid_t tor_pid) {
  return LacksMount(tor_pid, path) ? GetPathInProcess(getppid(), path) : path;
}

}  // namespace suvi
