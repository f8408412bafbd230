// The directory that holds a running fabric's files.
//
// It is not inside the run directory, whose path may be too long for a socket address and whose
// file system may stall a switch while it writes mapped pages back. Its name derives from the user
// and the run directory's path, and the run directory holds only a symbolic link to it. It records
// which run directory that is, because one can be renamed, and two can have the same path.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/file_descriptor.h"
#include "management/launch/suspension_guard.h"
#include "management/launch/wait_until.h"

namespace suvi {

inline constexpr const char* kManifestFileName = "fabric.manifest";
inline constexpr const char* kOwnerFileName = "fabric.owner";

// Throws OperationError if `run_directory` belongs to another user, or if the fabric's directory
// exists but is not private to this user, or if `run_directory` is a copy that may or may not be
// meant to name a running fabric, or if /proc does not show this process's PID namespace.
std::optional<std::filesystem::path> FindFabricDirectory(
    const std::filesystem::path& run_directory);
// Creates both directories if they are missing: the fabric's on tmpfs if that has `size` bytes
// free. Throws OperationError if other users can write to `run_directory`.
std::filesystem::path CreateFabricDirectory(const std::filesystem::path& run_directory,
                                            size_t size);
// Whether a fabric's directory is in /tmp, because tmpfs had no room.
bool IsOverflowPath(const std::filesystem::path& directory);
void CreateFabricLink(const std::filesystem::path& run_directory,
                      const std::filesystem::path& directory);
void RemoveFabricLink(const std::filesystem::path& run_directory);
// Removes the link too.
void RemoveFabricDirectory(const std::filesystem::path& run_directory,
                           const std::filesystem::path& directory);
// While the returned locks are open, systemd-tmpfiles deletes no old file of the fabric or of its
// run directory; see tmpfiles.d(5).
std::vector<FileDescriptor> ProtectFromCleaners(const std::filesystem::path& directory);
// For the cleaners of /tmp that ignore those locks: sets the access, modification and change times
// of each file and directory of a fabric there.
void RefreshFileTimes(const std::filesystem::path& directory);

// Replaces the entry `path` of a run directory with a new file, and creates the directory if it was
// deleted. It never follows a link there.
class PendingRunDirectoryFile {
 public:
  // Takes the space, and leaves `path` as it is until Commit.
  PendingRunDirectoryFile(std::filesystem::path path, std::string_view text);
  ~PendingRunDirectoryFile();
  PendingRunDirectoryFile(const PendingRunDirectoryFile&) = delete;
  PendingRunDirectoryFile& operator=(const PendingRunDirectoryFile&) = delete;

  void Commit() const;

 private:
  std::filesystem::path path_;
  std::filesystem::path temporary_path_;
};

// Serializes `up`, `down`, and the changes of the stored topology and of hosts' namespaces. No
// start of a dead switch waits for it; see start_lock.h. A child inherits the lock until it holds
// its own. The terminal cannot suspend a process that holds it.
class DirectoryLock {
 public:
  // Blocks until the lock is held or the directory is known to be removed.
  explicit DirectoryLock(const std::filesystem::path& directory);
  DirectoryLock(const std::filesystem::path& directory, std::defer_lock_t);

  void Acquire() const;
  // Returns false if `wait_until` does. The lock must then not be used again.
  [[nodiscard]] bool Acquire(const WaitFunction& wait_until) const;
  void Release() const;
  // True even if a later fabric has a directory of the same name.
  [[nodiscard]] bool IsDirectoryRemoved() const;
  // Throws OperationError if IsDirectoryRemoved.
  void RequireDirectory() const;

 private:
  // Before descriptor_, so that it outlasts the lock.
  mutable std::unique_ptr<SuspensionGuard> suspension_guard_;
  FileDescriptor descriptor_;
};

}  // namespace suvi
