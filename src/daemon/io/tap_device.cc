#include "daemon/io/tap_device.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

// After <net/if.h>, whose definitions it would otherwise repeat.
#include <linux/if_tun.h>

#include <fstream>
#include <future>
#include <thread>

#include "base/errors.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/offload_headers.h"
#include "daemon/io/permanent_neighbors.h"
#include "daemon/io/route_socket.h"
#include "daemon/io/source_rules.h"
#include "daemon/io/taken_frame_log.h"
#include "daemon/io/tap_qdiscs.h"
#include "daemon/io/tap_steering.h"

namespace suvi {
namespace {

// IFF_BACKPRESSURE, which Linux before 7.2 ignores.
constexpr int kBackpressureFlag = 0x0080;

ifreq MakeDeviceRequest(const std::string& device_name) {
  ifreq request{};
  device_name.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

int FindIndex(const std::string& name) { return static_cast<int>(if_nametoindex(name.c_str())); }

std::optional<std::string> FindName(int device_index) {
  std::array<char, IF_NAMESIZE> name{};
  if (if_indextoname(device_index, name.data()) == nullptr) return std::nullopt;
  return name.data();
}

FileDescriptor AttachQueue(const std::string& device_name, int flags) {
  FileDescriptor queue(
      CheckSystemCall(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "/dev/net/tun"));
  ifreq request = MakeDeviceRequest(device_name);
  request.ifr_flags = static_cast<int16_t>(IFF_TAP | IFF_NO_PI | IFF_VNET_HDR | flags);
  if (ioctl(queue.get(), TUNSETIFF, &request) == 0) return queue;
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

// `request` is TUNSETSTEERINGEBPF or TUNSETFILTEREBPF. A closed `program` removes the present one.
void SetProgram(const FileDescriptor& queue, uint64_t request, const FileDescriptor& program) {
  int descriptor = program.get();
  CheckSystemCall(ioctl(queue.get(), request, &descriptor), "attach an eBPF program");
}

bool HasBackpressure(const FileDescriptor& queue) {
  ifreq request{};
  CheckSystemCall(ioctl(queue.get(), TUNGETIFF, &request), "TUNGETIFF");
  return (request.ifr_flags & kBackpressureFlag) != 0;
}

// Returns the number of open queues of a multi-queue device, and nothing for another device.
std::optional<uint32_t> CountOpenQueues(int device_index) {
  const std::vector<std::byte> response =
      RouteSocket().SendRequest(RTM_GETLINK, 0, ifinfomsg{.ifi_index = device_index});
  const auto link = FindAttribute(std::span(response).subspan(sizeof(ifinfomsg)), IFLA_LINKINFO);
  const auto count = FindAttribute(FindAttribute(link, IFLA_INFO_DATA), IFLA_TUN_NUM_QUEUES);
  if (count.size() != sizeof(uint32_t)) return std::nullopt;
  return *reinterpret_cast<const uint32_t*>(count.data());
}

// Whether a fabric has created the device, and has ended without deleting it.
bool IsLeftOver(int device_index) {
  const std::vector<std::byte> response =
      RouteSocket().SendRequest(RTM_GETLINK, 0, ifinfomsg{.ifi_index = device_index});
  const auto names = FindAttribute(std::span(response).subspan(sizeof(ifinfomsg)), IFLA_PROP_LIST);
  const std::string_view text(reinterpret_cast<const char*>(names.data()), names.size());
  return CountOpenQueues(device_index) == 0U && text.find(kDeviceAliasPrefix) != text.npos;
}

// The holders close a device a moment after the ToR has.
void WaitForLastClose(int device_index) {
  constexpr int kMaxAttemptCount = 100;
  for (int count = 0; count < kMaxAttemptCount && HasCarrier(device_index); ++count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

// Makes a device keep the host's packets while the ToR is paused. Its owner may lack the right to.
void ConfigureNeighborQueues(const std::string& device_name) {
  const auto set_parameter = [&](std::string_view directory, std::string_view name, int value) {
    std::ofstream(fmt::format("/proc/sys/net/{}/{}/{}", directory, device_name, name)) << value;
  };
  // While the ToR is down, a request would be lost, and the host would repeat it only after 1 s.
  set_parameter("ipv4/conf", "arp_evict_nocarrier", 0);
  set_parameter("ipv6/conf", "ndisc_evict_nocarrier", 0);
  for (const std::string_view directory : {"ipv4/neigh", "ipv6/neigh"}) {
    // By default, Linux gives up a resolved entry after three probes that a paused ToR leaves
    // unanswered.
    set_parameter(directory, "ucast_solicit", INT16_MAX);
    // A paused ToR cannot restore deleted PermanentNeighbors, and the default holds about 90
    // frames.
    constexpr int kFrameMemorySize = 4096;
    set_parameter(directory, "unres_qlen_bytes", kTapQueueLength * kFrameMemorySize);
  }
}

// If a user's device cannot be paused, its ring takes what the host sends while the ToR is late.
void RaiseRingLength(const std::string& device_name) {
  const FileDescriptor control = OpenControlSocket();
  ifreq request = MakeDeviceRequest(device_name);
  CheckSystemCall(ioctl(control.get(), SIOCGIFTXQLEN, &request), "SIOCGIFTXQLEN");
  if (std::exchange(request.ifr_qlen, kTapQueueLength) < kTapQueueLength &&
      ioctl(control.get(), SIOCSIFTXQLEN, &request) != 0) {
    PrintWarning(fmt::format("cannot raise txqueuelen of {} to {}", device_name, kTapQueueLength));
  }
}

// Unlike SIOCSIFTXQLEN, this also serves the owner of a user namespace.
void SetRingLength(RouteSocket& socket, int device_index, uint32_t length) {
  socket.SendRequest(
      RTM_SETLINK, NLM_F_ACK,
      NetlinkRequest(ifinfomsg{.ifi_index = device_index}).AddAttribute(IFLA_TXQLEN, length));
}

void ConfigureNewDevice(const std::string& device_name, uint32_t mtu, const TapQdiscs& qdiscs,
                        bool can_move) {
  // The device can be in the machine's own namespace, which must not take the ToR as its router.
  // `suvi netns add` turns IPv6 on where the fabric has it.
  std::ofstream(fmt::format("/proc/sys/net/ipv6/conf/{}/disable_ipv6", device_name)) << 1;
  ConfigureNeighborQueues(device_name);
  const FileDescriptor control = OpenControlSocket();
  ifreq request = MakeDeviceRequest(device_name);
  request.ifr_mtu = static_cast<int>(mtu);
  CheckSystemCall(ioctl(control.get(), SIOCSIFMTU, &request), "SIOCSIFMTU");
  RouteSocket socket;
  SetRingLength(socket, qdiscs.device_index, qdiscs.GetRingLength(can_move));
  qdiscs.InstallIfMissing(socket, [] { return true; });
  CheckSystemCall(ioctl(control.get(), SIOCGIFFLAGS, &request), "SIOCGIFFLAGS");
  request.ifr_flags |= IFF_UP;
  CheckSystemCall(ioctl(control.get(), SIOCSIFFLAGS, &request), "SIOCSIFFLAGS");
}

// A persistent device keeps the header size and the offloads of its previous user.
void EnableOffloads(const FileDescriptor& queue) {
  const int header_size = sizeof(VirtioHeader);
  CheckSystemCall(ioctl(queue.get(), TUNSETVNETHDRSZ, &header_size), "TUNSETVNETHDRSZ");
  CheckSystemCall(
      ioctl(queue.get(), TUNSETOFFLOAD, uintptr_t{TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6}),
      "TUNSETOFFLOAD");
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

// Returns false after a warning if the caller may not name the device or write its record.
bool RecordListedDevice(const std::filesystem::path& run_directory, HostIndex host,
                        const TapRecord& record, int device_index) try {
  ChangeDeviceAlias(RTM_NEWLINKPROP, device_index, record.device_alias);
  WriteTapRecord(run_directory, host, record);
  return true;
} catch (const std::system_error& error) {
  PrintWarning(fmt::format("device {} must keep its name; cannot record an alias: {}",
                           record.device_name, error.what()));
  return false;
}

// For a `taps` device that the ToR opens for the first time.
void AdoptDevice(const std::filesystem::path& run_directory, HostIndex host, TapRecord& record,
                 TapDevice& device) {
  const TapRecord old_record = record;
  try {
    device.counter = CreateFrameCounter();
    record.sent_counter_id = GetFrameCounterId(device.counter);
    SetProgram(device.queues[0], TUNSETFILTEREBPF, LoadCountingFilter(device.counter));
    record.has_hook_programs =
        AttachHookPrograms(device.location.index, device.counter, record.is_owned);
  } catch (const std::system_error& error) {
    PrintWarning(
        fmt::format("tap_kernel_drop may omit frames of {}: {}", record.device_name, error.what()));
    device.counter = {};
    record = old_record;
  }
  if (RecordListedDevice(run_directory, host, record, device.location.index)) return;
  // Without the record, they would stay on a device that outlasts the fabric.
  DetachHookPrograms(device.location.index, record.sent_counter_id);
  device.counter = {};
  record = old_record;
}

// Makes a user's device pausable, unless it has a qdisc of the user's. That needs the counter,
// which tells the frames of sockets from others.
void AdoptQdisc(const TapDevice& device, Rate link_rate) try {
  const TakenFrameLog log(device.counter);
  if (!device.counter.is_open()) return;
  const TapQdiscs qdiscs{device.location.index, 1, HasBackpressure(device.queues[0]), link_rate,
                         /*has_lanes=*/true};
  RouteSocket socket;
  qdiscs.InstallIfMissing(socket, [] { return true; });
  if (!qdiscs.IsInstalled(socket)) return;
  if (!log.is_adopted()) {
    *log.former_ring_length() =
        1 + ReadAttribute<ifinfomsg, uint32_t>(
                socket.SendRequest(RTM_GETLINK, 0, ifinfomsg{.ifi_index = qdiscs.device_index}),
                IFLA_TXQLEN);
  }
  SetRingLength(socket, qdiscs.device_index, qdiscs.GetRingLength(/*can_move=*/true));
} catch (const std::system_error& error) {
  PrintWarning(fmt::format("a TAP device keeps its qdisc: {}", error.what()));
}

// Undoes that.
void RestoreQdisc(int device_index, uint32_t counter_id) {
  const TakenFrameLog log(OpenFrameCounter(counter_id));
  if (!log.is_adopted()) return;
  RouteSocket socket;
  SetRingLength(socket, device_index, *log.former_ring_length() - 1);
  TapQdiscs{.device_index = device_index}.RemoveIfInstalled(socket);
}

// While queues are added, the kernel takes the steering program's result modulo their number, which
// would give a flow two queues. The frames of that time are dropped, and the port counts them.
void AttachOtherQueues(const std::string& device_name, TapDevice& device) {
  SetProgram(device.queues[0], TUNSETFILTEREBPF, LoadDroppingFilter());
  for (VirtioHeader header; read(device.queues[0].get(), &header, sizeof header) > 0;) {
  }
  while (device.queues.size() < kTapQueueCount) {
    device.queues.push_back(AttachQueue(device_name, IFF_MULTI_QUEUE | kBackpressureFlag));
  }
  SetProgram(device.queues[0], TUNSETFILTEREBPF, {});
}

// A program that still runs in the namespace would keep it, the device and its counter alive.
void DeleteNamespaceDevice(TapRecord record) {
  // The user may have removed the fabric's name of their namespace.
  if (record.is_attached() && !HasNamespace(record)) record.namespace_name = record.attached_path;
  const DeviceLocation location = FindRecordedDevice(record);
  if (!location.namespace_file.is_open()) return;
  const NamespaceScope scope(location.namespace_file);
  if (location.index != 0) {
    RouteSocket().SendRequest(RTM_DELLINK, NLM_F_ACK, ifinfomsg{.ifi_index = location.index});
  }
  DetachHookPrograms(kLoopbackIndex, record.sent_counter_id);
  RemoveUnusedSourceRules();
}

void RestoreUserDevice(const TapRecord& record) {
  const DeviceLocation location = FindDevice(record);
  const NamespaceScope scope(location.namespace_file);
  const std::optional<std::string> name = FindName(location.index);
  if (!name) return;
  WaitForLastClose(location.index);
  if (FindIndex(record.device_alias) != 0) RestoreQdisc(location.index, record.sent_counter_id);
  try {
    // A later user that reads frames without a VirtioHeader would get unfinished checksums.
    const FileDescriptor queue = AttachQueue(*name, 0);
    CheckSystemCall(ioctl(queue.get(), TUNSETOFFLOAD, 0), "TUNSETOFFLOAD");
    SetProgram(queue, TUNSETFILTEREBPF, {});
  } catch (const std::system_error&) {
    // Either no switch could open the device, or another program now has it and sets its offloads.
  }
  RemovePermanentNeighbors(*name);
  if (FindIndex(record.device_alias) == 0) return;
  DetachHookPrograms(location.index, record.sent_counter_id);
  ChangeDeviceAlias(RTM_DELLINKPROP, location.index, record.device_alias);
}

}  // namespace

DeviceLocation FindRecordedDevice(const TapRecord& record) {
  if (record.namespace_name.empty()) return {.index = FindIndex(record.device_alias)};
  DeviceLocation location{.namespace_file = OpenNamespace(record)};
  if (!location.namespace_file.is_open()) return {};
  const NamespaceScope scope(location.namespace_file);
  if (FindDeviceName(record)) location.index = record.device_index;
  return location;
}

DeviceLocation FindDevice(const TapRecord& record) {
  DeviceLocation location = FindRecordedDevice(record);
  if (location.index != 0 || !record.namespace_name.empty()) return location;
  for (const std::filesystem::path& path : ListNamespaceFiles()) {
    try {
      FileDescriptor file(CheckSystemCall(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open"));
      const NamespaceScope scope(file);
      if (const int index = FindIndex(record.device_alias)) return {std::move(file), index};
    } catch (const std::system_error&) {
      // Its process has ended, or the caller may not enter it.
    }
  }
  // The topology names the device, so the user may create it again.
  return {.index = FindIndex(record.device_name)};
}

DeviceLocation LocateOpenDevice(const FileDescriptor& queue) try {
  DeviceLocation location{.namespace_file = FileDescriptor(ioctl(queue.get(), TUNGETDEVNETNS))};
  if (location.namespace_file.is_open() && IsOwnNamespace(location.namespace_file)) {
    location.namespace_file = {};
  }
  const NamespaceScope scope(location.namespace_file);
  ifreq own{};
  CheckSystemCall(ioctl(queue.get(), TUNGETIFF, &own), "TUNGETIFF");
  ifreq named = MakeDeviceRequest(own.ifr_name);
  location.index = FindIndex(own.ifr_name);
  // If the namespace is unknown, the name can be that of another device.
  CheckSystemCall(ioctl(queue.get(), SIOCGIFHWADDR, &own), "SIOCGIFHWADDR");
  CheckSystemCall(ioctl(OpenControlSocket().get(), SIOCGIFHWADDR, &named), "SIOCGIFHWADDR");
  if (std::memcmp(own.ifr_hwaddr.sa_data, named.ifr_hwaddr.sa_data, ETH_ALEN) != 0) return {};
  return location;
} catch (const std::system_error&) {
  // The device is gone, or the caller may not enter its namespace.
  return {};
}

bool HasCarrier(int device_index) {
  return ReadAttribute<ifinfomsg, uint8_t>(
             RouteSocket().SendRequest(RTM_GETLINK, 0, ifinfomsg{.ifi_index = device_index}),
             IFLA_CARRIER) != 0;
}

std::optional<std::string> FindDeviceName(const TapRecord& record) {
  // Another device can have the index of a deleted one.
  if (!record.device_alias.empty() && FindIndex(record.device_alias) != record.device_index) {
    return std::nullopt;
  }
  return FindName(record.device_index);
}

void ReplaceSteeringProgram(const TapDevice& device, const HostAddresses& host,
                            const ClassPlan& classes) {
  const TakenFrameLog log(device.counter);
  const SteeringProgram program = LoadSteeringProgram(device.counter, host, classes);
  *log.steering_hash() = 0;
  SetProgram(device.queues[0], TUNSETSTEERINGEBPF, program.descriptor);
  *log.steering_hash() = program.hash;
}

TapDevice CreateTapDevice(const std::filesystem::path& run_directory, HostIndex host,
                          TapRecord& record, const TapSettings& settings) {
  const std::string& name = record.device_name;
  TapDevice device;
  SteeringProgram steering_program;
  try {
    device.counter = CreateFrameCounter();
    steering_program = LoadFirstSteeringProgram(device.counter, settings.host, settings.classes);
    *TakenFrameLog(device.counter).steering_hash() = steering_program.hash;
  } catch (const std::system_error& error) {
    PrintWarning(fmt::format(
        "all flows of host {} share one queue, and tap_kernel_drop may omit its frames: {}", host,
        error.what()));
    device.counter = {};
  }
  const bool is_multi_queue = steering_program.descriptor.is_open();
  const FileDescriptor& queue = device.queues.emplace_back(
      AttachQueue(name, kBackpressureFlag | (is_multi_queue ? IFF_MULTI_QUEUE : 0)));
  const int index = device.location.index = FindIndex(name);
  if (is_multi_queue) SetProgram(queue, TUNSETSTEERINGEBPF, steering_program.descriptor);
  record.is_owned = true;
  record.sent_counter_id = GetFrameCounterId(device.counter);
  record.has_hook_programs =
      is_multi_queue && AttachHookPrograms(index, device.counter, /*is_owned=*/true);
  ConfigureNewDevice(
      name, settings.mtu,
      {index, is_multi_queue ? kTapQueueCount : 1, HasBackpressure(queue), settings.link_rate},
      /*can_move=*/record.namespace_name.empty());
  if (record.namespace_name.empty()) {
    RecordListedDevice(run_directory, host, record, index);
  } else {
    record.creation_id = DrawCreationId();
    record.device_index = index;
    record.device_alias = FormatDeviceAlias(record.creation_id);
    ChangeDeviceAlias(RTM_NEWLINKPROP, index, record.device_alias);
    WriteTapRecord(run_directory, host, record);
    if (is_multi_queue) RetainCounterInNamespace(device.counter);
  }
  CheckSystemCall(ioctl(queue.get(), TUNSETPERSIST, 1), "TUNSETPERSIST");
  return device;
}

TapDevice OpenTapDevice(const std::filesystem::path& run_directory, HostIndex host,
                        TapRecord record, const TapSettings& settings) {
  const bool is_listed = record.namespace_name.empty();
  TapDevice device{.location = FindDevice(record)};
  if (device.location.index == 0 && !is_listed) return {};
  const NamespaceScope scope(device.location.namespace_file);
  const std::string name = FindName(device.location.index).value_or(record.device_name);
  bool is_multi_queue = false;
  const bool is_known = !is_listed || FindIndex(record.device_alias) != 0;
  if (device.location.index == 0 || (!is_known && IsLeftOver(device.location.index))) {
    device = CreateTapDevice(run_directory, host, record, settings);
    is_multi_queue = device.counter.is_open();
  } else {
    if (is_known) WaitForLastClose(device.location.index);
    const std::optional<uint32_t> open_count =
        is_known && record.is_owned ? CountOpenQueues(device.location.index) : std::nullopt;
    // Linux would add the queues behind those, which get all frames.
    if (open_count > 0U) {
      throw std::system_error(
          EBUSY, std::generic_category(),
          fmt::format("open TAP device {}, which another program has open", name));
    }
    is_multi_queue = open_count.has_value();
    device.queues.push_back(
        AttachQueue(name, kBackpressureFlag | (is_multi_queue ? IFF_MULTI_QUEUE : 0)));
    ConfigureNeighborQueues(name);
    if (is_known) {
      device.counter = OpenFrameCounter(record.sent_counter_id);
    } else {
      AdoptDevice(run_directory, host, record, device);
    }
    if (!record.is_owned) {
      AdoptQdisc(device, settings.link_rate);
      if (!TakenFrameLog(device.counter).is_adopted()) RaiseRingLength(name);
    }
  }
  EnableOffloads(device.queues[0]);
  if (is_multi_queue) AttachOtherQueues(name, device);
  device.properties = {.creation_id = record.creation_id,
                       .device_id = record.GetDeviceId(),
                       .is_owned = record.is_owned,
                       .has_backpressure = HasBackpressure(device.queues[0]),
                       .has_hook_programs = record.has_hook_programs,
                       .has_counter = device.counter.is_open()};
  return device;
}

void DeleteTapDevice(const TapRecord& record) try {
  if (!record.namespace_name.empty()) return DeleteNamespaceDevice(record);
  const DeviceLocation location = FindDevice(record);
  const NamespaceScope scope(location.namespace_file);
  const std::optional<std::string> name = FindName(location.index);
  if (!name) return;
  if (FindIndex(record.device_alias) != 0) {
    RouteSocket().SendRequest(RTM_DELLINK, NLM_F_ACK, ifinfomsg{.ifi_index = location.index});
  } else {
    // Only its name is known, and this refuses a device that is of another kind or in use.
    CheckSystemCall(ioctl(AttachQueue(*name, 0).get(), TUNSETPERSIST, 0), "TUNSETPERSIST");
  }
} catch (const std::system_error& error) {
  // Its host has deleted it meanwhile.
  if (error.code().value() != ENODEV) throw;
}

void ReleaseTapDevice(const TapRecord& record) {
  if (!record.is_owned) return RestoreUserDevice(record);
  DeleteTapDevice(record);
  try {
    ReleaseNamespaceName(record);
  } catch (const std::system_error& error) {
    // A fabric that cannot be removed could not be started again either.
    PrintWarning(fmt::format("{}; `ip netns delete` removes the name", error.what()));
  }
}

void RemoveTapPorts(const std::filesystem::path& run_directory) {
  // Deleting a device waits for RCU grace periods, which concurrent deletions share. Each
  // thread holds two descriptors, and `down` must work under a low limit.
  constexpr size_t kMaxThreadCount = 16;
  std::vector<std::future<void>> removals;
  std::error_code missing_directory;
  for (const auto& entry : std::filesystem::directory_iterator(run_directory, missing_directory)) {
    const std::optional<TapRecord> record = ReadTapRecordFile(entry.path());
    if (!record) continue;
    if (removals.size() >= kMaxThreadCount) removals[removals.size() - kMaxThreadCount].wait();
    // If std::async cannot create a thread, it needs the function a second time, so it gets a copy.
    const auto release_device = [record] { ReleaseTapDevice(*record); };
    removals.push_back(std::async(std::launch::async | std::launch::deferred, release_device));
  }
  for (std::future<void>& removal : removals) removal.get();
}

}  // namespace suvi
