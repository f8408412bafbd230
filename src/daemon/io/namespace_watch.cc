#include "daemon/io/namespace_watch.h"

#include <unistd.h>

namespace suvi {

namespace fs = std::filesystem;

bool NamespaceWatch::IsAbandoned() {
  if (reference_path_.empty()) return false;
  std::error_code error;
  if (fs::equivalent(reference_path_, own_path_, error)) return false;
  // Without CAP_SYS_PTRACE, the namespace of a live process can be unreadable.
  if (access(reference_path_.c_str(), F_OK) != 0 && errno == EACCES) return false;
  return !FindReference(own_path_.parent_path(), "") && !FindReference("/proc", "/ns/net");
}

bool NamespaceWatch::FindReference(const fs::path& directory, std::string_view suffix) {
  std::error_code error;
  for (fs::path path : fs::directory_iterator(directory, error)) {
    path += suffix;
    if (path != own_path_ && fs::equivalent(path, own_path_, error)) {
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
