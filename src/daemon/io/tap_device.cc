#include "daemon/io/tap_device.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/vfs.h>

// After <net/if.h>, whose definitions it would otherwise repeat.
#include <linux/if_tun.h>
#include <linux/magic.h>

#include <fstream>
#include <future>
#include <iomanip>
#include <random>
#include <vector>

#include "base/errors.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/offload_headers.h"
#include "daemon/io/permanent_neighbors.h"
#include "daemon/io/route_socket.h"
#include "daemon/io/sent_frame_counter.h"

namespace suvi {
namespace {

constexpr const char* kRecordExtension = ".tap";

std::filesystem::path GetRecordPath(const std::filesystem::path& run_directory, HostIndex host) {
  return run_directory / fmt::format("h{}{}", host, kRecordExtension);
}

std::filesystem::path GetHiddenRecordPath(const std::filesystem::path& run_directory,
                                          HostIndex host) {
  return run_directory / fmt::format("h{}.hidden{}", host, kRecordExtension);
}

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

ifreq MakeDeviceRequest(const std::string& device_name) {
  ifreq request{};
  device_name.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

FileDescriptor AttachTapDevice(const std::string& device_name) {
  FileDescriptor device = OpenFile("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request = MakeDeviceRequest(device_name);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (ioctl(device.get(), TUNSETIFF, &request) == 0) return device;
  const int error = errno;
  const char* cause = error == EPERM    ? ", which needs root"
                      : error == EBUSY  ? ", which another program has open"
                      : error == EINVAL ? ", which is a multi-queue device or of another kind"
                                        : "";
  throw std::system_error(error, std::generic_category(),
                          fmt::format("open TAP device {}{}", device_name, cause));
}

FileDescriptor OpenControlSocket() {
  return FileDescriptor(CheckSystemCall(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
}

// Makes a device keep the host's packets while the ToR is paused. Its owner may lack the right to.
void ConfigureDeviceQueues(const std::string& device_name) {
  // While the ToR is down, an ARP request would be lost, and the host would repeat it only after 1
  // s.
  std::ofstream(fmt::format("/proc/sys/net/ipv4/conf/{}/arp_evict_nocarrier", device_name)) << 0;
  // By default, Linux gives up a resolved entry after three probes that a paused ToR leaves
  // unanswered.
  std::ofstream(fmt::format("/proc/sys/net/ipv4/neigh/{}/ucast_solicit", device_name)) << INT16_MAX;
  // A paused ToR cannot restore deleted PermanentNeighbors, and the default holds about 90 frames.
  constexpr int kFrameMemorySize = 4096;
  std::ofstream(fmt::format("/proc/sys/net/ipv4/neigh/{}/unres_qlen_bytes", device_name))
      << kTapQueueLength * kFrameMemorySize;

  const FileDescriptor control = OpenControlSocket();
  ifreq request = MakeDeviceRequest(device_name);
  CheckSystemCall(ioctl(control.get(), SIOCGIFTXQLEN, &request), "SIOCGIFTXQLEN");
  if (std::exchange(request.ifr_qlen, kTapQueueLength) < kTapQueueLength &&
      ioctl(control.get(), SIOCSIFTXQLEN, &request) != 0) {
    PrintWarning(fmt::format("cannot raise txqueuelen of {} to {}", device_name, kTapQueueLength));
  }
}

void ConfigureNewDevice(const std::string& device_name, uint32_t mtu) {
  // The fabric carries IPv4 only, and would count the host's neighbor discovery as refused.
  std::ofstream(fmt::format("/proc/sys/net/ipv6/conf/{}/disable_ipv6", device_name)) << 1;
  const FileDescriptor control = OpenControlSocket();
  ifreq request = MakeDeviceRequest(device_name);
  request.ifr_mtu = static_cast<int>(mtu);
  CheckSystemCall(ioctl(control.get(), SIOCSIFMTU, &request), "SIOCSIFMTU");
  CheckSystemCall(ioctl(control.get(), SIOCGIFFLAGS, &request), "SIOCGIFFLAGS");
  request.ifr_flags |= IFF_UP;
  CheckSystemCall(ioctl(control.get(), SIOCSIFFLAGS, &request), "SIOCSIFFLAGS");
}

// `type` is RTM_NEWLINKPROP or RTM_DELLINKPROP.
void ChangeDeviceAlias(uint16_t type, int device_index, const std::string& alias) {
  struct Request {
    ifinfomsg device;
    rtattr list_header = {RTA_LENGTH(RTA_LENGTH(sizeof name)), IFLA_PROP_LIST | NLA_F_NESTED};
    rtattr name_header = {RTA_LENGTH(sizeof name), IFLA_ALT_IFNAME};
    std::array<char, IF_NAMESIZE> name{};
  };
  Request request{.device = {.ifi_index = device_index}};
  alias.copy(request.name.data(), IF_NAMESIZE - 1);
  RouteSocket().SendRequest(type, NLM_F_ACK, request);
}

void DeleteDevice(const TapRecord& record) {
  const std::optional<std::string> name = FindDeviceName(record);
  if (name) CheckSystemCall(ioctl(AttachTapDevice(*name).get(), TUNSETPERSIST, 0), "TUNSETPERSIST");
}

// A program that still runs in the namespace would keep it, and the device, alive.
void DeleteNamespaceDevice(const TapRecord& record) try {
  const NamespaceScope scope(record);
  DeleteDevice(record);
} catch (const std::system_error& error) {
  // The namespace was deleted, or the device is no TAP device.
  if (error.code().value() != ENOENT && error.code().value() != EINVAL) throw;
}

// A later user that reads frames without a VirtioHeader would get unfinished checksums.
void DisableOffloads(const TapRecord& record) try {
  const std::optional<std::string> name = FindDeviceName(record);
  if (name) CheckSystemCall(ioctl(AttachTapDevice(*name).get(), TUNSETOFFLOAD, 0), "TUNSETOFFLOAD");
} catch (const std::system_error&) {
  // Either no switch could open the device, or another program now has it and sets its offloads.
}

}  // namespace

std::optional<TapRecord> ReadTapRecordFile(const std::filesystem::path& path) {
  if (path.extension() != kRecordExtension) return std::nullopt;
  std::ifstream file(path);
  TapRecord record;
  if (!std::getline(file, record.device_name)) return std::nullopt;
  std::getline(file, record.namespace_name) >> record.is_owned >> record.attached_path >>
      record.shaper_rate_bps >> record.device_index >> std::quoted(record.namespace_id) >>
      std::quoted(record.device_alias) >> record.sent_counter_id;
  return record;
}

std::optional<TapRecord> ReadTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  return ReadTapRecordFile(GetRecordPath(run_directory, host));
}

void WriteTapRecord(const std::filesystem::path& run_directory, HostIndex host,
                    const TapRecord& record) {
  const std::filesystem::path path = GetRecordPath(run_directory, host);
  // A switch that starts meanwhile must not read half a record.
  const std::filesystem::path new_path = path.string() + ".new";
  std::ofstream file(new_path);
  file << record.device_name << '\n'
       << record.namespace_name << '\n'
       << record.is_owned << '\n'
       << record.attached_path << '\n'
       << record.shaper_rate_bps << '\n'
       << record.device_index << '\n'
       << std::quoted(record.namespace_id) << '\n'
       << std::quoted(record.device_alias) << '\n'
       << record.sent_counter_id << std::endl;
  CheckSystemCall(file ? 0 : -1, path.c_str());
  std::filesystem::rename(new_path, path);
}

void RemoveTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  std::filesystem::remove(GetRecordPath(run_directory, host));
}

void HideTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  std::filesystem::rename(GetRecordPath(run_directory, host),
                          GetHiddenRecordPath(run_directory, host));
}

bool HasHiddenTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  return std::filesystem::exists(GetHiddenRecordPath(run_directory, host));
}

std::optional<TapRecord> ReadHiddenTapRecord(const std::filesystem::path& run_directory,
                                             HostIndex host) {
  return ReadTapRecordFile(GetHiddenRecordPath(run_directory, host));
}

void RestoreHiddenTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  if (!HasHiddenTapRecord(run_directory, host) || ReadTapRecord(run_directory, host)) return;
  std::filesystem::rename(GetHiddenRecordPath(run_directory, host),
                          GetRecordPath(run_directory, host));
}

void RemoveHiddenTapRecord(const std::filesystem::path& run_directory, HostIndex host) {
  std::filesystem::remove(GetHiddenRecordPath(run_directory, host));
}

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

FileDescriptor OpenDeviceNamespace(const FileDescriptor& device) {
  return FileDescriptor(ioctl(device.get(), TUNGETDEVNETNS));
}

void ReleaseNamespaceName(const TapRecord& record) {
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

std::optional<std::string> FindDeviceName(const TapRecord& record) {
  std::array<char, IF_NAMESIZE> name{};
  const unsigned index = record.namespace_name.empty() ? if_nametoindex(record.device_alias.c_str())
                                                       : record.device_index;
  if (if_indextoname(index, name.data()) != nullptr) return name.data();
  // The topology names a device in the switch's own namespace, so the user may create it again.
  const bool is_known_by_name = record.device_index == 0 || record.namespace_name.empty();
  if (is_known_by_name && if_nametoindex(record.device_name.c_str()) != 0)
    return record.device_name;
  return std::nullopt;
}

std::string AddDeviceAlias(int device_index) {
  std::string alias = fmt::format("suvi-{:08x}", std::random_device()());
  ChangeDeviceAlias(RTM_NEWLINKPROP, device_index, alias);
  return alias;
}

FileDescriptor OpenTapDevice(const std::string& device_name, uint32_t mtu) {
  const bool is_new = if_nametoindex(device_name.c_str()) == 0;
  FileDescriptor device = AttachTapDevice(device_name);
  ConfigureDeviceQueues(device_name);
  if (is_new) ConfigureNewDevice(device_name, mtu);
  // A persistent device keeps the header size and the offloads of its previous user.
  const int header_size = sizeof(VirtioHeader);
  CheckSystemCall(ioctl(device.get(), TUNSETVNETHDRSZ, &header_size), "TUNSETVNETHDRSZ");
  CheckSystemCall(ioctl(device.get(), TUNSETOFFLOAD, uintptr_t{TUN_F_CSUM | TUN_F_TSO4}),
                  "TUNSETOFFLOAD");
  CheckSystemCall(ioctl(device.get(), TUNSETPERSIST, 1), "TUNSETPERSIST");
  return device;
}

void RemoveTapDevice(const TapRecord& record) {
  if (record.namespace_name.empty()) return DeleteDevice(record);
  DeleteNamespaceDevice(record);
  ReleaseNamespaceName(record);
}

void ReleaseTapDevice(const TapRecord& record) {
  if (!record.namespace_name.empty()) {
    DeleteNamespaceDevice(record);
    try {
      ReleaseNamespaceName(record);
    } catch (const std::system_error& error) {
      // A fabric that cannot be removed could not be started again either.
      PrintWarning(fmt::format("{}; `ip netns delete` removes the name", error.what()));
    }
    return;
  }
  if (record.is_owned) return DeleteDevice(record);
  DisableOffloads(record);
  if (const std::optional<std::string> name = FindDeviceName(record))
    RemovePermanentNeighbors(*name);
  const auto index = static_cast<int>(if_nametoindex(record.device_alias.c_str()));
  if (index == 0) return;
  RemoveSentFrameCounter(index, record.sent_counter_id);
  ChangeDeviceAlias(RTM_DELLINKPROP, index, record.device_alias);
}

void RecordTapPort(const std::filesystem::path& run_directory, HostIndex host,
                   const std::string& device_name) {
  WriteTapRecord(
      run_directory, host,
      {.device_name = device_name, .is_owned = if_nametoindex(device_name.c_str()) == 0});
}

void RemoveTapPorts(const std::filesystem::path& run_directory) {
  // Deleting a device waits for RCU grace periods, which concurrent deletions share. Each
  // thread holds two descriptors, and `down` must work under a low limit.
  constexpr size_t kMaxThreadCount = 16;
  std::vector<std::future<void>> removals;
  std::error_code missing_directory;
  for (const auto& entry : std::filesystem::directory_iterator(run_directory, missing_directory)) {
    if (entry.path().extension() != kRecordExtension) continue;
    if (removals.size() >= kMaxThreadCount) removals[removals.size() - kMaxThreadCount].wait();
    // If std::async cannot create a thread, it needs the function a second time, so it gets a copy.
    const auto release_device = [path = entry.path()] {
      const std::optional<TapRecord> record = ReadTapRecordFile(path);
      if (record) ReleaseTapDevice(*record);
    };
    removals.push_back(std::async(std::launch::async | std::launch::deferred, release_device));
  }
  for (std::future<void>& removal : removals) removal.get();
}

}  // namespace suvi
