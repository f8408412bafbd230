#include "daemon/io/namespace_watch.h"

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/errors.h"
#include "daemon/io/qdisc_drop_reader.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCheckInterval = std::chrono::seconds(1);

// Linux goes on sending the data of a socket whose process has exited.
bool HasClosingTcpData(const FileDescriptor& namespace_file) try {
  const NamespaceScope scope(namespace_file);
  for (const char* path : {"/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"}) {
    std::ifstream table(path);
    for (std::string line; std::getline(table, line);) {
      unsigned state = 0;
      if (std::sscanf(line.c_str(), "%*s %*s %*s %x", &state) == 1 &&
          (state == TCP_FIN_WAIT1 || state == TCP_CLOSING || state == TCP_LAST_ACK)) {
        return true;
      }
    }
  }
  return false;
} catch (const std::system_error&) {
  return false;
}

bool HasShaperBacklog(const FileDescriptor& namespace_file, int device_index) try {
  const NamespaceScope scope(namespace_file);
  RouteSocket socket;
  const auto statistics = QueryTransmitStatistics(socket, device_index);
  return statistics && statistics->queued_count > 0;
} catch (const std::system_error&) {
  return false;
}

}  // namespace

bool HasUnsentPackets(const TapRecord& record) {
  const FileDescriptor file = OpenNamespace(record);
  return file.is_open() && (HasClosingTcpData(file) || HasShaperBacklog(file, record.device_index));
}

NamespaceWatch::NamespaceWatch(const TapRecord& record, FileDescriptor namespace_file,
                               Duration drain_timeout)
    : record_(record),
      own_path_(GetNamespacePath(record.namespace_name)),
      reference_path_(record.attached_path),
      remaining_drain_time_(drain_timeout) {
  if (!record.is_attached() || !namespace_file.is_open()) return;
  namespace_file_ = std::move(namespace_file);
  const NamespaceScope scope(namespace_file_);
  file_ids_ = {ReadFileId("/proc/thread-self/ns/net"), ReadFileId("/proc/thread-self/net/dev")};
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
  if (!namespace_file_.is_open() || IsReference(reference_path_)) return false;
  // The mount option hidepid hides every process that this one may not trace.
  const bool are_processes_hidden = !ReadFileId("/proc/1/stat");
  if (are_processes_hidden || HasOtherMount() || FindThread()) return false;
  // A name in a directory that this process may not read can still exist.
  return access(reference_path_.c_str(), F_OK) == 0 || errno != EACCES;
}

bool NamespaceWatch::HasOtherMount() const {
  const std::string namespace_root =
      fmt::format("net:[{}]", file_ids_[0].value_or(FileId()).second);
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::string skipped;
    std::string root;
    std::string mount_point;
    std::istringstream(line) >> skipped >> skipped >> skipped >> root >> mount_point;
    // A recursive bind mount of /run repeats the fabric's name under a prefix.
    if (root == namespace_root && !mount_point.ends_with(own_path_.native())) return true;
  }
  return false;
}

bool NamespaceWatch::FindThread() {
  std::vector<fs::path> directories = {"/proc"};
  for (size_t index = 0; index < directories.size(); ++index) {
    std::error_code error;
    for (fs::directory_iterator entry(directories[index], error); entry != fs::end(entry);
         entry.increment(error)) {
      const fs::path path = entry->path() / "net/dev";
      if (IsReference(path)) {
        reference_path_ = path;
        return true;
      }
      // A main thread that has exited has no namespace, but the process's other threads do.
      if (!ReadFileId(path)) directories.push_back(entry->path() / "task");
    }
  }
  return false;
}

bool NamespaceWatch::ReleaseIfAbandoned(TimePoint now,
                                        const std::function<bool()>& has_port_input) {
  if (now < next_check_time_) return false;
  next_check_time_ = now + kCheckInterval;
  // The kernel limits the life of an orphaned socket. The checks follow a packet's path.
  if (!IsAbandoned() || HasClosingTcpData(namespace_file_)) return false;
  if (remaining_drain_time_ > Duration::zero() &&
      (HasShaperBacklog(namespace_file_, record_.device_index) || has_port_input())) {
    remaining_drain_time_ -= kCheckInterval;
    return false;
  }
  try {
    ReleaseNamespaceName(record_);
  } catch (const std::system_error& error) {
    PrintWarning(error.what());
  }
  namespace_file_ = {};
  return true;
}

}  // namespace suvi
