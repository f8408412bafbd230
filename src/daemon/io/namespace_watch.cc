#include "daemon/io/namespace_watch.h"

#include <sys/stat.h>
#include <unistd.h>

namespace suvi {

namespace fs = std::filesystem;

NamespaceWatch::NamespaceWatch(const TapRecord& record)
    : own_path_(GetNamespacePath(record.namespace_name)), reference_path_(record.attached_path) {
  if (!record.is_attached()) return;
  const NamespaceScope scope(record.namespace_name);
  file_ids_ = {ReadFileId(own_path_), ReadFileId("/proc/thread-self/net/dev")};
}

std::optional<NamespaceWatch::FileId> NamespaceWatch::ReadFileId(const fs::path& path) {
  struct stat status = {};
  if (stat(path.c_str(), &status) != 0) return std::nullopt;
  return FileId(status.st_dev, status.st_ino);
}

bool NamespaceWatch::IsReference(const fs::path& path) const {
  const std::optional<FileId> id = ReadFileId(path);
  return id && (id == file_ids_[0] || id == file_ids_[1]) && path != own_path_;
}

bool NamespaceWatch::IsAbandoned() {
  if (reference_path_.empty() || IsReference(reference_path_) ||
      FindReference(own_path_.parent_path(), "") || FindReference("/proc", "/net/dev")) {
    return false;
  }
  // A name in a directory that this process may not read can still exist.
  return access(reference_path_.c_str(), F_OK) == 0 || errno != EACCES;
}

bool NamespaceWatch::FindReference(const fs::path& directory, std::string_view suffix) {
  std::error_code error;
  for (fs::path path : fs::directory_iterator(directory, error)) {
    path += suffix;
    if (IsReference(path)) {
      reference_path_ = path;
      return true;
    }
  }
  return false;
}

bool NamespaceWatch::ReleaseIfAbandoned(TimePoint now) {
  if (now < next_check_time_) return false;
  next_check_time_ = now + std::chrono::seconds(1);
  if (!IsAbandoned()) return false;
  RemoveNamespaceName(own_path_);
  next_check_time_ = kNever;
  return true;
}

}  // namespace suvi
