#include "daemon/io/network_namespace.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <fstream>
#include <future>
#include <set>
#include <sstream>

#include "base/errors.h"

namespace suvi {
namespace {

FileDescriptor OpenFile(const std::filesystem::path& path, int flags) {
  return FileDescriptor(CheckSystemCall(open(path.c_str(), flags | O_CLOEXEC), path.c_str()));
}

// A slave mount namespace, as under systemd, has a second mount of each name, which its bind mount
// of /run/netns covers. Only the caller's own mounts prevent an unlink, which removes all others.
// This changes the calling thread's mount namespace.
void UnlinkInPrivateMountNamespace(const std::filesystem::path& path) {
  const std::string operation = "remove " + path.string();
  const FileDescriptor directory = OpenFile(path.parent_path(), O_PATH);
  CheckSystemCall(unshare(CLONE_NEWNS), operation.c_str());
  CheckSystemCall(mount(nullptr, "/", nullptr, MS_PRIVATE | MS_REC, nullptr), operation.c_str());
  while (umount2(path.c_str(), MNT_DETACH) == 0 ||
         umount2(path.parent_path().c_str(), MNT_DETACH) == 0) {
  }
  if (unlinkat(directory.get(), path.filename().c_str(), 0) != 0 && errno != ENOENT) {
    CheckSystemCall(-1, operation.c_str());
  }
}

}  // namespace

std::filesystem::path GetNamespacePath(const std::string& namespace_name) {
  return std::filesystem::path("/run/netns") / namespace_name;
}

bool IsNamespaceMounted(const std::string& namespace_name) {
  struct statfs file_system = {};
  return statfs(GetNamespacePath(namespace_name).c_str(), &file_system) == 0 &&
         file_system.f_type == NSFS_MAGIC;
}

void RemoveNamespaceName(const std::string& namespace_name) {
  const std::filesystem::path path = GetNamespacePath(namespace_name);
  umount2(path.c_str(), MNT_DETACH);
  if (unlink(path.c_str()) == 0 || errno == ENOENT) return;
  if (errno != EBUSY) CheckSystemCall(-1, path.c_str());
  std::async(std::launch::async, UnlinkInPrivateMountNamespace, path).get();
}

// Linux gives the inode number of a destroyed namespace to the next one, so the time is needed too.
std::string ReadNamespaceId(const FileDescriptor& namespace_file) {
  struct stat status = {};
  CheckSystemCall(fstat(namespace_file.get(), &status), "fstat");
  return fmt::format("{}-{}.{:09}", status.st_ino, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

FileDescriptor OpenNamespace(const TapRecord& record) {
  if (!IsNamespaceMounted(record.namespace_name)) return {};
  const std::filesystem::path path = GetNamespacePath(record.namespace_name);
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // The name was unmounted meanwhile.
  if (!file.is_open() && (errno == ENOENT || errno == EACCES)) return {};
  CheckSystemCall(file.get(), path.c_str());
  if (!record.namespace_id.empty() && record.namespace_id != ReadNamespaceId(file)) return {};
  return file;
}

void ReleaseNamespaceName(const TapRecord& record) {
  if (record.namespace_name.empty()) return;
  if (HasNamespace(record) || !IsNamespaceMounted(record.namespace_name)) {
    RemoveNamespaceName(record.namespace_name);
  }
}

NamespaceScope::NamespaceScope(const std::string& namespace_name) {
  if (namespace_name.empty()) return;
  EnterNamespace(OpenFile(GetNamespacePath(namespace_name), O_RDONLY), namespace_name);
}

NamespaceScope::NamespaceScope(const TapRecord& record) {
  if (record.namespace_name.empty()) return;
  const FileDescriptor file = OpenNamespace(record);
  if (!file.is_open()) {
    throw std::system_error(ENOENT, std::generic_category(),
                            "network namespace " + record.namespace_name);
  }
  EnterNamespace(file, record.namespace_name);
}

NamespaceScope::NamespaceScope(const FileDescriptor& namespace_file) {
  if (namespace_file.is_open()) EnterNamespace(namespace_file, "of the host");
}

void NamespaceScope::EnterNamespace(const FileDescriptor& namespace_file,
                                    const std::string& namespace_name) {
  original_namespace_ = OpenFile("/proc/thread-self/ns/net", O_RDONLY);
  const std::string operation = "enter network namespace " + namespace_name;
  CheckSystemCall(setns(namespace_file.get(), CLONE_NEWNET), operation.c_str());
}

NamespaceScope::~NamespaceScope() {
  if (original_namespace_.is_open()) setns(original_namespace_.get(), CLONE_NEWNET);
}

bool IsOwnNamespace(const FileDescriptor& namespace_file) {
  return ReadNamespaceId(OpenFile("/proc/thread-self/ns/net", O_RDONLY)) ==
         ReadNamespaceId(namespace_file);
}

std::vector<std::string> ListMountPoints(std::string_view root_prefix) {
  std::vector<std::string> mount_points;
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::string skipped;
    std::string root;
    std::string mount_point;
    std::istringstream(line) >> skipped >> skipped >> skipped >> root >> mount_point;
    if (root.starts_with(root_prefix)) mount_points.push_back(mount_point);
  }
  return mount_points;
}

std::vector<std::filesystem::path> ListNamespaceFiles() {
  std::vector<std::filesystem::path> paths;
  std::set<ino_t> inodes;
  const auto add_path = [&](const std::filesystem::path& path) {
    struct stat status = {};
    if (stat(path.c_str(), &status) == 0 && inodes.insert(status.st_ino).second) {
      paths.push_back(path);
    }
  };
  for (const std::string& mount_point : ListMountPoints("net:[")) add_path(mount_point);
  for (const auto& process : std::filesystem::directory_iterator("/proc")) {
    add_path(process.path() / "ns/net");
  }
  return paths;
}

}  // namespace suvi
