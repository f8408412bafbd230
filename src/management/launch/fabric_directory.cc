#include "management/launch/fabric_directory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <array>

#include "base/errors.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTmpfsDirectory = "/dev/shm";
// Containers often limit /dev/shm to 64 MB.
constexpr const char* kOverflowDirectory = "/tmp";
constexpr const char* kLinkName = "fabric";

std::string GetDirectoryName(const fs::path& run_directory) {
  const std::string path = fs::weakly_canonical(fs::absolute(run_directory)) / "";
  return fmt::format("suvi-{}-{:016x}", geteuid(), XXH3_64bits(path.data(), path.size()));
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

}  // namespace

std::optional<fs::path> FindFabricDirectory(const fs::path& run_directory) {
  RequireOwnRunDirectory(run_directory);
  for (const char* parent : {kTmpfsDirectory, kOverflowDirectory}) {
    fs::path directory = fs::path(parent) / GetDirectoryName(run_directory);
    struct stat status = {};
    if (lstat(directory.c_str(), &status) < 0) continue;
    if (!S_ISDIR(status.st_mode) || status.st_uid != geteuid() || (status.st_mode & 077) != 0) {
      throw OperationError(
          directory.string() +
          " is not a private directory of this user; remove it, or choose another --run-dir");
    }
    return directory;
  }
  return std::nullopt;
}

fs::path CreateFabricDirectory(const fs::path& run_directory, size_t size) {
  if (fs::create_directories(run_directory)) fs::permissions(run_directory, fs::perms::owner_all);
  RequireOwnRunDirectory(run_directory);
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
    const bool fits_tmpfs = fs::space(kTmpfsDirectory).available >= size;
    const auto directory = fs::path(fits_tmpfs ? kTmpfsDirectory : kOverflowDirectory) /
                           GetDirectoryName(run_directory);
    if (mkdir(directory.c_str(), 0700) < 0 && errno != EEXIST) {
      CheckSystemCall(-1, directory.c_str());
    }
  }
}

void CreateFabricLink(const fs::path& run_directory, const fs::path& directory) {
  RemoveFabricLink(run_directory);
  fs::create_directory_symlink(directory, run_directory / kLinkName);
}

void RemoveFabricLink(const fs::path& run_directory) {
  std::error_code error;
  const auto target = fs::read_symlink(run_directory / kLinkName, error);
  if (target.filename() == GetDirectoryName(run_directory)) fs::remove(run_directory / kLinkName);
}

void WriteRunDirectoryFile(const fs::path& path, std::string_view text) {
  const std::string operation = "cannot write " + path.string();
  unlink(path.c_str());
  const FileDescriptor file(CheckSystemCall(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644), operation.c_str()));
  while (!text.empty()) {
    text.remove_prefix(CheckSystemCall(
        static_cast<int>(write(file.get(), text.data(), text.size())), operation.c_str()));
  }
}

DirectoryLock::DirectoryLock(const fs::path& directory)
    : DirectoryLock(directory, std::defer_lock) {
  Acquire();
}

DirectoryLock::DirectoryLock(const fs::path& directory, std::defer_lock_t /*tag*/)
    : descriptor_(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  if (!descriptor_.is_open() && errno != ENOENT) CheckSystemCall(-1, directory.c_str());
}

bool DirectoryLock::TryAcquire() const {
  return !descriptor_.is_open() || flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0;
}

void DirectoryLock::Acquire() const { WaitForLock(LOCK_EX); }

void DirectoryLock::AcquireShared() const { WaitForLock(LOCK_SH); }

void DirectoryLock::WaitForLock(int operation) const {
  while (descriptor_.is_open() && flock(descriptor_.get(), operation) < 0) {
    if (errno != EINTR) CheckSystemCall(-1, "flock");
  }
}

void DirectoryLock::Release() const { flock(descriptor_.get(), LOCK_UN); }

bool DirectoryLock::IsDirectoryRemoved() const {
  struct stat status = {};
  return fstat(descriptor_.get(), &status) < 0 || status.st_nlink == 0;
}

void DirectoryLock::RequireDirectory() const {
  if (IsDirectoryRemoved()) throw OperationError("the fabric was stopped");
}

}  // namespace suvi
