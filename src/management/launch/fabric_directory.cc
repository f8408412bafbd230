#include "management/launch/fabric_directory.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <pwd.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <future>
#include <sstream>
#include <thread>

#include "base/errors.h"
#include "base/text_file.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/socket_calls.h"
#include "management/launch/proc_mount.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTmpfsDirectory = "/dev/shm";
// Containers often limit /dev/shm to 64 MB.
constexpr const char* kOverflowDirectory = "/tmp";
constexpr const char* kLinkName = "fabric";

// Returns the device and the inode, or zeros if the file is missing.
std::string GetFileId(const fs::path& path) {
  struct stat status = {};
  stat(path.c_str(), &status);
  return fmt::format("{}:{}", status.st_dev, status.st_ino);
}

// The same with the birth time, which tells a reused inode.
std::string GetUniqueFileId(const fs::path& path) {
  struct statx status = {};
  statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status);
  return fmt::format("{}:{}.{}", GetFileId(path), status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

// Returns the root of the mount that holds `path`, or would hold it if it existed.
fs::path FindMountRoot(fs::path path) {
  for (; path.has_relative_path(); path = path.parent_path()) {
    struct statx status = {};
    statx(AT_FDCWD, path.c_str(), 0, 0, &status);
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) break;
  }
  return path;
}

struct RunDirectoryIdentity {
  std::string file_id;
  std::string parent_id;
  // The mount namespace and the root directory, which give `path` its meaning.
  std::string view_id;
  // It outlasts the parent, and is the same in a copy of the mount namespace.
  std::string mount_root_id;
  // Canonical, with a trailing slash.
  fs::path path;
};

RunDirectoryIdentity GetIdentity(const fs::path& run_directory) {
  const fs::path path = fs::weakly_canonical(fs::absolute(run_directory)) / "";
  return {GetUniqueFileId(path), GetFileId(path.parent_path().parent_path()),
          GetFileId("/proc/self/ns/mnt") + ":" + GetFileId("/"), GetFileId(FindMountRoot(path)),
          path};
}

// Returns nothing before CreateFabricLink.
std::optional<RunDirectoryIdentity> ReadOwner(const fs::path& directory) {
  RunDirectoryIdentity owner;
  std::ifstream file(directory / kOwnerFileName);
  file >> owner.file_id >> owner.parent_id >> owner.view_id >> owner.mount_root_id >> owner.path;
  return file ? std::optional(owner) : std::nullopt;
}

std::string GetNamePrefix() { return fmt::format("suvi-{}-", geteuid()); }

// The second name serves if the first belongs to another directory with the same path.
std::array<std::string, 2> ListDirectoryNames(const RunDirectoryIdentity& identity) {
  const auto format_name = [](const std::string& key) {
    return fmt::format("{}{:016x}", GetNamePrefix(), XXH3_64bits(key.data(), key.size()));
  };
  return {format_name(identity.path), format_name(identity.path / identity.parent_id)};
}

// Returns false if it is missing, and throws OperationError if it is anything else.
bool IsPrivateDirectory(const fs::path& directory) {
  struct stat status = {};
  if (lstat(directory.c_str(), &status) < 0) return false;
  if (S_ISDIR(status.st_mode) && status.st_uid == geteuid() && (status.st_mode & 077) == 0) {
    return true;
  }
  throw OperationError(
      directory.string() +
      " is not a private directory of this user; remove it, or choose another --run-dir");
}

// The parent takes the lock of ProtectFromCleaners, because the DirectoryLock is on the directory.
fs::path GetOverflowPath(const std::string& name) {
  return fs::path(kOverflowDirectory) / name / kLinkName;
}

std::optional<fs::path> FindDirectory(const std::string& name) {
  if (fs::path path = fs::path(kTmpfsDirectory) / name; IsPrivateDirectory(path)) return path;
  fs::path path = GetOverflowPath(name);
  if (IsPrivateDirectory(path.parent_path()) && IsPrivateDirectory(path)) return path;
  return std::nullopt;
}

// Returns nothing unless the run directory's link has the form that CreateFabricLink gives it.
std::optional<std::string> ReadLinkedName(const fs::path& run_directory) {
  std::error_code error;
  for (const fs::path& name : fs::read_symlink(run_directory / kLinkName, error)) {
    if (name.native().starts_with(GetNamePrefix())) return name;
  }
  return std::nullopt;
}

// Finds the fabric of a run directory that was deleted, and perhaps created again.
std::optional<fs::path> FindDirectoryByPath(const RunDirectoryIdentity& identity) {
  for (const std::string& name : ListDirectoryNames(identity)) {
    auto directory = FindDirectory(name);
    if (!directory) continue;
    const auto owner = ReadOwner(*directory);
    if (!owner || owner->view_id == identity.view_id || owner->parent_id == identity.parent_id ||
        owner->mount_root_id == identity.mount_root_id) {
      return directory;
    }
  }
  return std::nullopt;
}

void CreatePrivateDirectory(const fs::path& directory) {
  if (mkdir(directory.c_str(), 0700) < 0 && errno != EEXIST) CheckSystemCall(-1, directory.c_str());
}

// An overlay reports the figures of its upper file system. The copy-on-write ones have no inode
// table: Btrfs reports no inodes, and bcachefs derives the free ones from the free space.
bool HasCopyOnWriteStatistics(const struct statfs& status) {
  constexpr uint64_t kBcachefsInodeSize = 64;
  return status.f_files == 0 ||
         (status.f_bfree > 0 &&
          status.f_ffree * kBcachefsInodeSize / status.f_bsize == status.f_bfree);
}

// ZFS, at any record size and under any quota, reports success and leaves the file sparse.
bool IgnoresPreallocation(const char* directory) {
  constexpr off_t kSize = 1 << 20;
  std::string path = fs::path(directory) / "suvi-probe-XXXXXX";
  const FileDescriptor file(mkostemp(path.data(), O_CLOEXEC));
  if (file.is_open()) unlink(path.c_str());
  struct stat status = {};
  return fallocate(file.get(), 0, 0, kSize) == 0 && fstat(file.get(), &status) == 0 &&
         status.st_blocks * S_BLKSIZE < kSize;
}

// There, each overwrite of a mapped page needs free space, and raises SIGBUS without it. On Btrfs,
// FS_NOCOW_FL does not prevent that in Linux 6.1, or after a snapshot.
bool IsCopyOnWrite(const char* path) {
  constexpr uint32_t kZfsMagic = 0x2fc12fc1;
  constexpr uint32_t kBcachefsMagic = 0xca451a4e;
  struct statfs status = {};
  statfs(path, &status);
  const auto type = static_cast<uint32_t>(status.f_type);
  if (type == OVERLAYFS_SUPER_MAGIC) {
    return HasCopyOnWriteStatistics(status) || IgnoresPreallocation(path);
  }
  return type == BTRFS_SUPER_MAGIC || type == kZfsMagic || type == kBcachefsMagic;
}

// systemd-logind deletes an ordinary user's files in /dev/shm once that user's last session has
// ended, unless the user lingers; see RemoveIPC in logind.conf(5). A session ends only with its
// last process, so only a fabric outside the user's slice can outlast them.
bool CanLogoutEmptyTmpfs() {
  constexpr uid_t kMaxSystemUserId = 999;
  const passwd* user = geteuid() > kMaxSystemUserId ? getpwuid(geteuid()) : nullptr;
  return user != nullptr && access("/run/systemd/seats", F_OK) == 0 &&
         access((fs::path("/var/lib/systemd/linger") / user->pw_name).c_str(), F_OK) != 0 &&
         ReadTextFile("/proc/self/cgroup").find(fmt::format("/user-{}.slice/", geteuid())) ==
             std::string::npos;
}

void CreateOverflowDirectory(const std::string& name, size_t size) {
  if (IsCopyOnWrite(kOverflowDirectory)) {
    throw OperationError(fmt::format(
        "{0} needs {1} KB of writable space, because {2} is on a copy-on-write file system, where "
        "a "
        "full disk would kill the switches; enlarge {0}, as with `docker run --shm-size`",
        kTmpfsDirectory, size / 1024 + 1, kOverflowDirectory));
  }
  const fs::path directory = GetOverflowPath(name);
  CreatePrivateDirectory(directory.parent_path());
  if (IsPrivateDirectory(directory.parent_path())) CreatePrivateDirectory(directory);
}

// Its owner could redirect the link through which clients find the host ports, and this user's
// commands would not see a fabric that the owner runs there.
void RequireOwnRunDirectory(const fs::path& run_directory) {
  struct stat entry = {};
  struct stat target = {};
  if (lstat(run_directory.c_str(), &entry) < 0 || stat(run_directory.c_str(), &target) < 0) return;
  const bool is_foreign_link = entry.st_uid != geteuid() && entry.st_uid != 0;
  const uid_t owner = is_foreign_link ? entry.st_uid : target.st_uid;
  if (owner == geteuid()) return;
  throw OperationError(fmt::format(
      "the run directory {0} belongs to uid {1}, not to this user (uid {2}); run the command as "
      "that user, with `sudo -u '#{1}'`, or choose another --run-dir",
      run_directory.string(), owner, geteuid()));
}

void CreateRunDirectory(const fs::path& run_directory) {
  if (fs::create_directories(run_directory)) fs::permissions(run_directory, fs::perms::owner_all);
  RequireOwnRunDirectory(run_directory);
}

}  // namespace

std::optional<fs::path> FindFabricDirectory(const fs::path& run_directory) {
  RequireOwnProcMount();
  RequireOwnRunDirectory(run_directory);
  const RunDirectoryIdentity identity = GetIdentity(run_directory);
  const auto name = ReadLinkedName(identity.path);
  auto linked_directory = name ? FindDirectory(*name) : std::nullopt;
  const auto owner = linked_directory ? ReadOwner(*linked_directory) : std::nullopt;
  // A rename keeps the inode.
  if (owner && owner->file_id == identity.file_id) return linked_directory;
  auto directory = FindDirectoryByPath(identity);
  if (directory || !owner || owner->view_id != identity.view_id ||
      ReadLinkedName(owner->path) == name) {
    return directory;
  }
  // A move to another file system is a copy and a deletion, so no fact tells it from a backup.
  throw OperationError(fmt::format(
      "{0} is a copy of the run directory {1}, whose fabric is still up; use `--run-dir {1}` for "
      "that fabric, or delete {0}{2} to use this directory for another one",
      identity.path.string(), owner->path.string(), kLinkName));
}

fs::path CreateFabricDirectory(const fs::path& run_directory, size_t size) {
  CreateRunDirectory(run_directory);
  // Another user could replace the link to the host ports, or the files that commands write here.
  if ((fs::status(run_directory).permissions() &
       (fs::perms::group_write | fs::perms::others_write)) != fs::perms::none) {
    throw OperationError(
        fmt::format("other users can write to the run directory {}; remove that permission with "
                    "`chmod go-w`, or choose another --run-dir",
                    run_directory.string()));
  }
  for (;;) {
    if (auto directory = FindFabricDirectory(run_directory)) return *directory;
    const bool fits_tmpfs = access(kTmpfsDirectory, W_OK) == 0 &&
                            fs::space(kTmpfsDirectory).available >= size &&
                            (!CanLogoutEmptyTmpfs() || IsCopyOnWrite(kOverflowDirectory));
    const auto names = ListDirectoryNames(GetIdentity(run_directory));
    const auto name = std::ranges::find(names, std::optional<fs::path>(), FindDirectory);
    // Another `suvi up` in this run directory may just have taken a name.
    if (FindFabricDirectory(run_directory)) continue;
    if (name == names.end()) {
      throw OperationError(
          fmt::format("other mount namespaces use the path {}; choose another --run-dir",
                      run_directory.string()));
    }
    if (fits_tmpfs) {
      CreatePrivateDirectory(fs::path(kTmpfsDirectory) / *name);
    } else {
      CreateOverflowDirectory(*name, size);
    }
  }
}

bool IsOverflowPath(const fs::path& directory) { return directory.filename() == kLinkName; }

void CreateFabricLink(const fs::path& run_directory, const fs::path& directory) {
  const RunDirectoryIdentity owner = GetIdentity(run_directory);
  std::ostringstream record;
  record << owner.file_id << ' ' << owner.parent_id << ' ' << owner.view_id << ' '
         << owner.mount_root_id << ' ' << owner.path;
  WriteTextFile(directory / kOwnerFileName, record.str());
  RemoveFabricLink(run_directory);
  fs::create_directory_symlink(directory, run_directory / kLinkName);
}

void RemoveFabricLink(const fs::path& run_directory) {
  if (ReadLinkedName(run_directory)) fs::remove(run_directory / kLinkName);
}

void RemoveFabricDirectory(const fs::path& run_directory, const fs::path& directory) {
  std::error_code error;
  if (fs::read_symlink(run_directory / kLinkName, error) == directory) {
    RemoveFabricLink(run_directory);
  }
  fs::remove_all(directory);
  if (IsOverflowPath(directory)) fs::remove(directory.parent_path(), error);
}

std::vector<FileDescriptor> ProtectFromCleaners(const fs::path& directory) {
  std::vector<FileDescriptor> locks;
  const auto lock_directory = [&](const fs::path& path) {
    locks.emplace_back(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    flock(locks.back().get(), LOCK_SH | LOCK_NB);
  };
  if (IsOverflowPath(directory)) lock_directory(directory.parent_path());
  // Elsewhere, the descriptor would only keep the file system from being unmounted.
  const fs::path run_directory = ReadOwner(directory).value_or(RunDirectoryIdentity()).path;
  if (std::ranges::count(run_directory, fs::path("tmp")) > 0) lock_directory(run_directory);
  return locks;
}

void RefreshFileTimes(const fs::path& directory) {
  if (!IsOverflowPath(directory)) return;
  utimensat(AT_FDCWD, directory.parent_path().c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory.parent_path(), error); entry != end(entry);
       entry.increment(error)) {
    // A permit's modification time is the deadline of a handover.
    if (entry->path().extension() == GetPermitFileName("")) continue;
    utimensat(AT_FDCWD, entry->path().c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
  }
}

PendingRunDirectoryFile::PendingRunDirectoryFile(fs::path path, std::string_view text)
    : path_(std::move(path)), temporary_path_(path_.string() + ".partial") {
  const std::string operation = "cannot write " + path_.string();
  CreateRunDirectory(path_.parent_path());
  unlink(temporary_path_.c_str());
  const FileDescriptor file(
      CheckSystemCall(open(temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644),
                      operation.c_str()));
  absl::Cleanup remove_file = [this] { unlink(temporary_path_.c_str()); };
  while (!text.empty()) {
    text.remove_prefix(CheckSystemCall(
        static_cast<int>(write(file.get(), text.data(), text.size())), operation.c_str()));
  }
  std::move(remove_file).Cancel();
}

PendingRunDirectoryFile::~PendingRunDirectoryFile() { unlink(temporary_path_.c_str()); }

void PendingRunDirectoryFile::Commit() const { fs::rename(temporary_path_, path_); }

DirectoryLock::DirectoryLock(const fs::path& directory)
    : DirectoryLock(directory, std::defer_lock) {
  Acquire();
}

DirectoryLock::DirectoryLock(const fs::path& directory, std::defer_lock_t /*tag*/)
    : descriptor_(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  if (!descriptor_.is_open() && errno != ENOENT) CheckSystemCall(-1, directory.c_str());
}

void DirectoryLock::Acquire() const {
  suspension_guard_ = std::make_unique<SuspensionGuard>();
  while (descriptor_.is_open() && flock(descriptor_.get(), LOCK_EX) < 0) {
    if (errno != EINTR) CheckSystemCall(-1, "flock");
  }
}

// Only a blocking call gets its turn while other processes wait in theirs, so a thread makes it.
// The thread's copy of the descriptor keeps the lock no longer than that call.
bool DirectoryLock::Acquire(const WaitFunction& wait_until) const {
  suspension_guard_ = std::make_unique<SuspensionGuard>();
  if (!descriptor_.is_open() || flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0) return true;
  std::promise<void> promise;
  const std::future<void> result = promise.get_future();
  std::thread([promise = std::move(promise), copy = DuplicateDescriptor(descriptor_)]() mutable {
    TEMP_FAILURE_RETRY(flock(copy.get(), LOCK_EX));
    copy = {};
    promise.set_value();
  }).detach();
  return wait_until([&] { return result.wait_for(Duration::zero()) == std::future_status::ready; });
}

void DirectoryLock::Release() const {
  flock(descriptor_.get(), LOCK_UN);
  suspension_guard_.reset();
}

bool DirectoryLock::IsDirectoryRemoved() const {
  struct stat status = {};
  return fstat(descriptor_.get(), &status) < 0 || status.st_nlink == 0;
}

void DirectoryLock::RequireDirectory() const {
  if (IsDirectoryRemoved()) throw OperationError("the fabric was stopped");
}

}  // namespace suvi
