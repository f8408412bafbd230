#pragma once

#include <array>

#include "base/units.h"
#include "daemon/io/tap_device.h"

namespace suvi {

// Finds out when an attached namespace has lost its last process and its last name other than the
// fabric's. The kernel would then destroy it, but for that name and the open TAP device.
class NamespaceWatch {
 public:
  explicit NamespaceWatch(const TapRecord& record);

  // Always false for a namespace that the fabric has created.
  bool IsAbandoned();
  // Checks at most once a second. Returns true when it has removed the fabric's name.
  bool ReleaseIfAbandoned(TimePoint now);

 private:
  // A device and an inode.
  using FileId = std::pair<dev_t, ino_t>;

  static std::optional<FileId> ReadFileId(const std::filesystem::path& path);
  [[nodiscard]] bool IsReference(const std::filesystem::path& path) const;
  bool FindReference(const std::filesystem::path& directory, std::string_view suffix);

  std::filesystem::path own_path_;
  // The process or name that held the namespace at the last check, so that most need no search.
  std::filesystem::path reference_path_;
  // Of the namespace's file, and of its /proc/PID/net/dev. Unlike /proc/PID/ns/net, that identifies
  // a process's namespace without CAP_SYS_PTRACE.
  std::array<std::optional<FileId>, 2> file_ids_;
  TimePoint next_check_time_;
};

}  // namespace suvi
