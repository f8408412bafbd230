#include "daemon/io/namespace_watch.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <sstream>

#include "base/errors.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/qdisc_drop_reader.h"
#include "daemon/io/tap_device.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr int kMaxSearchPassCount = 64;
// In the socket tables of /proc/net.
constexpr int kInodeFieldNumber = 10;

// Omits what it cannot read, such as the threads of a process that has exited.
std::vector<fs::path> ListDirectory(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// Returns nothing if the thread has exited.
std::optional<std::string> ReadThreadName(const fs::path& task_directory) {
  std::string name;
  if (!std::getline(std::ifstream(task_directory / "comm"), name)) return std::nullopt;
  return name;
}

// Returns zero if there is no route.
int FindOutputDevice(RouteSocket& socket, IpAddress source, IpAddress destination) try {
  const auto length = static_cast<uint8_t>(destination.bit_count());
  const rtmsg route{
      .rtm_family = GetAddressFamily(destination), .rtm_dst_len = length, .rtm_src_len = length};
  return ReadAttribute<rtmsg, int>(
      socket.SendRequest(
          RTM_GETROUTE, 0,
          NetlinkRequest(route).AddAddress(RTA_SRC, source).AddAddress(RTA_DST, destination)),
      RTA_OIF);
} catch (const std::system_error&) {
  return 0;
}

// Whether the device may send through another one in its namespace, as a tunnel or a bridge does.
// That excludes physical devices, loopback, and devices whose link is in another namespace.
bool IsStackedDevice(RouteSocket& socket, int device_index) try {
  const auto response = socket.SendRequest(RTM_GETLINK, 0, ifinfomsg{.ifi_index = device_index});
  return ReadAttribute<ifinfomsg, rtattr>(response, IFLA_LINKINFO).rta_type == IFLA_INFO_KIND &&
         ReadAttribute<ifinfomsg, int>(response, IFLA_LINK_NETNSID, -1) < 0;
} catch (const std::system_error&) {
  return false;
}

// `text` is from /proc/net/tcp or tcp6: one or four words in the machine's byte order. An IPv6
// socket has the mapped form of an IPv4 address.
IpAddress ParseSocketAddress(const std::string& text) {
  constexpr size_t kWordLength = 8;
  IpAddress::Value value = text.size() == kWordLength ? IpAddress::kIpv4Marker : 0;
  for (size_t offset = 0; offset < text.size(); offset += kWordLength) {
    value = value << 32 | ntohl(std::stoul(text.substr(offset, kWordLength), nullptr, 16));
  }
  return IpAddress::FromValue(value);
}

bool HasTcpSockets(const std::string& statistics_path) {
  std::ifstream statistics(statistics_path);
  for (std::string line; std::getline(statistics, line);) {
    if (line.starts_with("TCP")) return line.find(": inuse 0") == std::string::npos;
  }
  return false;
}

// Returns the bytes that closed sockets have yet to deliver through the device. Linux goes on
// sending them after their process has exited.
uint64_t CountClosingTcpBytes(const FileDescriptor& namespace_file, int device_index) try {
  const NamespaceScope scope(namespace_file);
  RouteSocket socket;
  uint64_t byte_count = 0;
  for (const std::string suffix : {"", "6"}) {
    // Listing the sockets scans the whole machine's hash table.
    if (!HasTcpSockets("/proc/thread-self/net/sockstat" + suffix)) continue;
    std::ifstream table("/proc/thread-self/net/tcp" + suffix);
    for (std::string line; std::getline(table, line);) {
      std::array<char, 33> local{};
      std::array<char, 33> peer{};
      unsigned state = 0;
      // The FIN counts as one byte.
      unsigned queue_size = 0;
      if (std::sscanf(line.c_str(), "%*s %32[0-9A-F]:%*x %32[0-9A-F]:%*x %x %x", local.data(),
                      peer.data(), &state, &queue_size) != 4 ||
          queue_size <= 1 ||
          (state != TCP_FIN_WAIT1 && state != TCP_CLOSING && state != TCP_LAST_ACK)) {
        continue;
      }
      const IpAddress destination = ParseSocketAddress(peer.data());
      int output_index = FindOutputDevice(socket, ParseSocketAddress(local.data()), destination);
      // Linux refuses the query if the source is not a local address.
      if (output_index == 0)
        output_index = FindOutputDevice(socket, destination.GetFirstOfPrefix(0), destination);
      if (output_index == device_index || IsStackedDevice(socket, output_index)) {
        byte_count += queue_size - 1;
      }
    }
  }
  return byte_count;
} catch (const std::system_error&) {
  return 0;
}

// Returns the targets that links in /proc/PID/fd have for the namespace's bound sockets. A closed
// TCP socket has no inode, and a tunnel's socket has no link.
std::set<fs::path> ListSocketLinks(const FileDescriptor& namespace_file) try {
  const NamespaceScope scope(namespace_file);
  std::vector<std::string> tables = {"udp", "udp6", "raw", "raw6", "icmp", "icmp6"};
  for (const std::string suffix : {"", "6"}) {
    if (HasTcpSockets("/proc/thread-self/net/sockstat" + suffix)) tables.push_back("tcp" + suffix);
  }
  std::set<fs::path> links;
  for (const std::string& name : tables) {
    std::ifstream table("/proc/thread-self/net/" + name);
    for (std::string line; std::getline(table, line);) {
      std::istringstream fields(line);
      std::string inode;
      for (int index = 0; index < kInodeFieldNumber; ++index) fields >> inode;
      if (inode != "0" && std::isdigit(inode.front()) != 0) links.insert("socket:[" + inode + "]");
    }
  }
  return links;
} catch (const std::system_error&) {
  return {};
}

void DeleteDevice(const FileDescriptor& namespace_file, const TapRecord& record) try {
  const NamespaceScope scope(namespace_file);
  if (!FindDeviceName(record)) return;
  RouteSocket().SendRequest(RTM_DELLINK, NLM_F_ACK, ifinfomsg{.ifi_index = record.device_index});
} catch (const std::system_error& error) {
  if (error.code().value() != ENODEV) PrintWarning(error.what());
}

uint64_t CountQdiscPackets(const FileDescriptor& namespace_file, int device_index) try {
  const NamespaceScope scope(namespace_file);
  RouteSocket socket;
  return QueryTransmitStatistics(socket, device_index).value_or(TransmitStatistics()).queued_count;
} catch (const std::system_error&) {
  return 0;
}

// The checks follow a packet's path, which continues in the port.
UnsentPackets CountUnsentPackets(const FileDescriptor& namespace_file, int device_index) {
  return {CountClosingTcpBytes(namespace_file, device_index),
          CountQdiscPackets(namespace_file, device_index)};
}

}  // namespace

UnsentPackets CountUnsentPackets(const TapRecord& record) {
  const FileDescriptor file = OpenNamespace(record);
  return file.is_open() ? CountUnsentPackets(file, record.device_index) : UnsentPackets();
}

NamespaceWatch::NamespaceWatch(const TapRecord& record, FileDescriptor namespace_file,
                               Duration drain_timeout)
    : record_(record),
      own_path_(GetNamespacePath(record.namespace_name)),
      reference_path_(record.attached_path),
      drain_timeout_(drain_timeout),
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
  is_inconclusive_ = false;
  if (!namespace_file_.is_open() || IsReference(reference_path_)) return false;
  // The mount option hidepid hides every process that this one may not trace.
  const bool are_processes_hidden = !ReadFileId("/proc/1/stat");
  if (are_processes_hidden || HasOtherMount() || MayHaveThread() || MayHaveDescriptor())
    return false;
  // A name in a directory that this process may not read can still exist.
  return access(reference_path_.c_str(), F_OK) == 0 || errno != EACCES;
}

bool NamespaceWatch::HasOtherMount() const {
  std::vector<std::string> mount_points =
      ListMountPoints(fmt::format("net:[{}]", file_ids_[0].value_or(FileId()).second));
  const auto remove_name = [&](const TapRecord& record) {
    // A recursive bind mount of /run repeats the fabric's name under a prefix.
    std::erase_if(mount_points, [&](const std::string& mount_point) {
      return mount_point.ends_with(GetNamespacePath(record.namespace_name).native());
    });
  };
  remove_name(record_);
  if (mount_points.empty()) return false;
  // Each port of the namespace has its own name for it.
  for (const auto& [host, record] : ListTapRecords(record_.run_directory)) {
    if (record.is_attached() && record.namespace_id == record_.namespace_id) remove_name(record);
  }
  return !mount_points.empty();
}

// A listing of /proc is a snapshot, and a thread that exits before it is examined may have left a
// child that the listing lacks. So the search repeats for new processes until none has exited. It
// then runs again in full, for a child whose ID has wrapped or a process that has entered since.
bool NamespaceWatch::MayHaveThread() {
  std::set<fs::path> examined_processes;
  std::set<fs::path> exited_tasks;
  int stable_pass_count = 0;
  for (int pass = 0; pass < kMaxSearchPassCount && stable_pass_count < 2; ++pass) {
    const size_t previous_exit_count = exited_tasks.size();
    for (const fs::path& process : ListDirectory("/proc")) {
      if (examined_processes.contains(process)) continue;
      const size_t exit_count = exited_tasks.size();
      const std::vector<fs::path> threads = ListDirectory(process / "task");
      if (threads.empty()) exited_tasks.insert(process);
      for (const fs::path& thread : threads) {
        const std::optional<FileId> id = ReadFileId(thread / "net/dev");
        if (id && id != file_ids_[1]) continue;
        const std::optional<std::string> name = id ? ReadThreadName(thread) : std::nullopt;
        if (!name) {
          exited_tasks.insert(thread);
        } else if (name != kSwitchProgramName) {
          // A ToR's threads enter its hosts' namespaces only to query their devices.
          reference_path_ = thread / "net/dev";
          return true;
        }
      }
      if (exited_tasks.size() == exit_count) examined_processes.insert(process);
    }
    if (exited_tasks.size() == previous_exit_count) {
      ++stable_pass_count;
      examined_processes.clear();
    }
  }
  is_inconclusive_ = stable_pass_count < 2;
  return is_inconclusive_;
}

bool NamespaceWatch::MayHaveDescriptor() {
  const std::set<fs::path> socket_links = ListSocketLinks(namespace_file_);
  const fs::path namespace_link = fmt::format("net:[{}]", file_ids_[0].value_or(FileId()).second);
  for (const fs::path& process : ListDirectory("/proc")) {
    // Switches and commands open the namespace only to examine or configure it.
    if (ReadThreadName(process).value_or("suvi").starts_with("suvi")) continue;
    std::error_code error;
    for (fs::directory_iterator entry(process / "fd", error); entry != end(entry);
         entry.increment(error)) {
      const fs::path link = fs::read_symlink(*entry, error);
      if (link == namespace_link) reference_path_ = *entry;
      if (link == namespace_link || socket_links.contains(link)) return true;
      if (error == std::errc::permission_denied) break;
    }
    if (error == std::errc::permission_denied && !socket_links.empty()) return true;
  }
  return false;
}

NamespaceWatch::Status NamespaceWatch::ReadStatus() {
  if (!IsAbandoned()) return {};
  return {true, CountUnsentPackets(namespace_file_, record_.device_index)};
}

bool NamespaceWatch::ReleaseIfAbandoned(TimePoint now,
                                        const std::function<bool()>& has_port_input) {
  if (deletion_.valid()) {
    if (IsRunning(deletion_)) return false;
    deletion_.get();
    namespace_file_ = {};
    return true;
  }
  if (!status_.valid()) {
    if (now < next_check_time_ || !namespace_file_.is_open()) return false;
    next_check_time_ = now + kCheckInterval;
    if (IsReference(reference_path_)) return false;
    status_ =
        std::async(std::launch::async | std::launch::deferred, [this] { return ReadStatus(); });
  }
  if (IsRunning(status_)) return false;
  const Status status = status_.get();
  if (!status.is_abandoned) return false;
  const uint64_t previous_tcp_size =
      std::exchange(closing_tcp_size_, status.unsent.closing_tcp_size);
  if (closing_tcp_size_ < previous_tcp_size) remaining_drain_time_ = drain_timeout_;
  // The core takes these packets in the end, because it delivers or gives up those before them.
  if (status.unsent.qdisc_packet_count > 0 || has_port_input()) return false;
  if (remaining_drain_time_ > Duration::zero() && closing_tcp_size_ > 0) {
    if (closing_tcp_size_ >= previous_tcp_size) remaining_drain_time_ -= kCheckInterval;
    return false;
  }
  try {
    ReleaseNamespaceName(record_);
  } catch (const std::system_error& error) {
    PrintWarning(error.what());
  }
  deletion_ = std::async(std::launch::async | std::launch::deferred, [this] {
    if (!record_.namespace_name.empty()) DeleteDevice(namespace_file_, record_);
  });
  return false;
}

}  // namespace suvi
