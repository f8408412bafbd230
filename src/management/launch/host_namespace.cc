#include "management/launch/host_namespace.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/text_file.h"
#include "core/config/values.h"
#include "daemon/control/switch_config_json.h"
#include "daemon/daemon_interface.h"
#include "daemon/holder/holder_requests.h"
#include "daemon/io/namespace_watch.h"
#include "daemon/io/route_socket.h"
#include "daemon/io/tap_loss_account.h"
#include "management/client/control_client.h"
#include "management/launch/apply/port_changes.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/host_identity.h"
#include "management/launch/host_routes.h"
#include "management/launch/iproute.h"
#include "management/launch/machine.h"
#include "management/launch/namespace_names.h"
#include "management/launch/port_drain.h"
#include "management/launch/send_barrier.h"
#include "management/launch/supervision_record.h"

namespace suvi {
namespace {

constexpr const char* kOwnNamespacePath = "/proc/thread-self/ns/net";
constexpr size_t kMaxNameSize = 64;

void ValidateNamespaceName(const std::string& name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  if (name.empty() || name.size() > kMaxNameSize || name[0] == '.' || name[0] == '-' ||
      !std::all_of(name.begin(), name.end(), is_allowed)) {
    throw InputError(fmt::format(
        "namespace name {} must have 1 to {} letters, digits, '_', '-' or '.', and not start with "
        "'-' or '.'",
        Quote(name), kMaxNameSize));
  }
}

HostLocation GetLocalHost(const Fabric& fabric, HostIndex host) {
  const HostLocation location = GetHostLocation(fabric.topology(), host);
  if (!fabric.IsLocal(location.rack)) {
    throw InputError(fmt::format("host {} is on another machine", host));
  }
  if (geteuid() != 0) throw OperationError("network namespaces and TAP ports need root");
  return location;
}

DirectoryLock LockUnchangedFabric(const Fabric& fabric) {
  DirectoryLock lock(fabric.directory());
  lock.RequireDirectory();
  if (fabric.IsOutdated()) throw OperationError("the topology has changed; run the command again");
  return lock;
}

TapRecord GetNamespaceRecord(const Fabric& fabric, HostIndex host) {
  const std::optional<TapRecord> record = ReadTapRecord(fabric.directory(), host);
  if (!record || record->namespace_name.empty()) {
    throw OperationError(
        fmt::format("host {0} has no namespace; `suvi netns add {0}` creates one", host));
  }
  return *record;
}

// Returns the host's previous name, unless another namespace has taken that.
std::string ChooseNamespaceName(const Fabric& fabric, HostIndex host) {
  const std::optional<TapRecord> record = ReadTapRecord(fabric.directory(), host);
  if (record && !record->namespace_name.empty() &&
      (!IsNamespaceMounted(record->namespace_name) || HasNamespace(*record))) {
    return record->namespace_name;
  }
  // The first UDP port keeps the default names of two fabrics on one machine apart.
  return fmt::format("suvi{}-h{}", fabric.topology().switches[0].endpoint.port, host);
}

// Whether the ToR of `rack` is dead, and neither a command nor a supervisor is about to start it.
bool IsTorLeftDead(const Fabric& fabric, RackId rack) {
  const SwitchProcess tor = fabric.GetProcess(rack);
  StartLock lock(fabric.directory(), fabric.topology().switches[rack].name);
  return !tor.IsAlive() && lock.TryAcquire() && !tor.IsAlive() &&
         (tor.IsKeptDead() || !SupervisionRecord::Exists(fabric.directory()));
}

// Waits for a ToR that is starting, or that a command or a supervisor starts again meanwhile.
nlohmann::json SendPortRequest(const Fabric& fabric, HostLocation location, const char* command) {
  constexpr Duration kStartTimeout = std::chrono::seconds(30);
  const auto send_request = [&] {
    return fabric.SendRequest(location.rack, {{"command", command}, {"host_port", location.port}});
  };
  nlohmann::json response;
  const bool has_response = WaitUntil(kStartTimeout, [&] {
    try {
      response = send_request();
      return true;
    } catch (const ControlConnectionError&) {
      return false;
    } catch (const DeadSwitchError&) {
      if (IsTorLeftDead(fabric, location.rack)) throw;
      return false;
    }
  });
  return has_response ? response : send_request();
}

void ReloadHostPort(const Fabric& fabric, HostLocation location) {
  SendPortRequest(fabric, location, "reload_tap");
}

nlohmann::json InspectHostPort(const Fabric& fabric, HostLocation location) {
  return SendPortRequest(fabric, location, "inspect_port");
}

// Also true for a host that is disconnected because its bridge does not forward.
bool HasOpenDevice(const Fabric& fabric, HostLocation location) {
  return InspectHostPort(fabric, location).at("has_tap_device");
}

// After a failed command, the running ToR can still have an earlier device that the host has moved
// away, so only the carrier tells that it has that of `record`.
bool UsesRecordedDevice(const Fabric& fabric, HostIndex host, const TapRecord& record) {
  if (fabric.IsHostConnected(host) && IsDeviceOpen(record)) return true;
  // The request waits for a ToR that is opening its ports.
  return HasOpenDevice(fabric, GetHostLocation(fabric.topology(), host)) && IsDeviceOpen(record);
}

// A request is repeated if its response is lost, and the ToR cannot open the device a second time.
void OpenRecordedDevice(const Fabric& fabric, HostIndex host, const TapRecord& record) try {
  ReloadHostPort(fabric, GetHostLocation(fabric.topology(), host));
} catch (const OperationError&) {
  if (!IsDeviceOpen(record) || !UsesRecordedDevice(fabric, host, record)) throw;
}

std::filesystem::path FindNamespaceFile(const std::string& reference) {
  const bool is_pid = reference.find_first_not_of("0123456789") == std::string::npos;
  std::filesystem::path path = reference.find('/') != std::string::npos
                                   ? std::filesystem::absolute(reference)
                                   : GetNamespacePath(reference);
  if (is_pid && !std::filesystem::exists(path)) path = fmt::format("/proc/{}/ns/net", reference);
  if (!IsNamespaceMounted(path)) {
    throw InputError(
        fmt::format("--attach {} is not the name, process ID or file of a network namespace",
                    Quote(reference)));
  }
  return path;
}

// Returns the first of eth0, eth1, ... that the thread's namespace does not have.
std::string ChooseDeviceName() {
  for (int index = 0;; ++index) {
    std::string name = fmt::format("eth{}", index);
    if (if_nametoindex(name.c_str()) == 0) return name;
  }
}

// Completes and writes `record`, and mounts its name for the namespace of `existing_file`, or for a
// new one if that is empty.
void CreateNamespace(const Fabric& fabric, HostIndex host,
                     const std::filesystem::path& existing_file, TapRecord& record) {
  // An interrupted `ip netns` leaves its mount point.
  RemoveNamespaceName(record.namespace_name);
  const NamespaceScope scope(existing_file.empty() ? kOwnNamespacePath : existing_file.string());
  if (existing_file.empty()) {
    CheckSystemCall(unshare(CLONE_NEWNET), "create a network namespace");
    // Without ECN, only a lost packet can tell CUBIC that the fabric is slower than its host's
    // link.
    WriteTextFile("/proc/sys/net/ipv4/tcp_ecn", "1");
  }
  const FileDescriptor file(
      CheckSystemCall(open(kOwnNamespacePath, O_RDONLY | O_CLOEXEC), kOwnNamespacePath));
  record.namespace_id = ReadNamespaceId(file);
  if (record.device_name.empty()) record.device_name = ChooseDeviceName();
  if (if_nametoindex(record.device_name.c_str()) != 0) {
    throw OperationError(fmt::format("the namespace already has a device {}", record.device_name));
  }
  const pid_t tor_pid = fabric.GetProcess(GetHostLocation(fabric.topology(), host).rack).GetPid();
  if (record.is_attached()) record.attached_path = TranslatePath(record.attached_path, tor_pid);
  WriteTapRecord(fabric.directory(), host, record);
  MountNamespaceName(record.namespace_name, tor_pid);
}

// For a namespace that had ended: whether a process or a mount has been found in it since. It does
// not wait, so the caller may hold the DirectoryLock.
bool IsNamespaceReused(const TapRecord& record) {
  FileDescriptor file = OpenNamespace(record);
  if (!file.is_open()) return false;
  NamespaceWatch watch(record, std::move(file));
  return !watch.IsAbandoned() && !watch.is_inconclusive();
}

// During `suvi apply`, it can be older than the topology.
SwitchConfig ReadTorConfig(const Fabric& fabric, RackId rack) {
  return ParseSwitchConfigJson(
      ReadTextFile(fabric.directory() / GetConfigFileName(fabric.topology().switches[rack].name)));
}

// Throws OperationError if the running ToR could not hand over with a TAP device for `host`.
void RequireTapDescriptors(const Fabric& fabric, HostIndex host) {
  const Topology& topology = fabric.topology();
  const RackId rack = GetLocalHost(fabric, host).rack;
  const TopologySwitch& tor = topology.switches[rack];
  size_t tap_port_count = 0;
  for (size_t port = 0; port < tor.host_ports.size(); ++port) {
    const HostIndex other =
        topology.addresses.GetHostIndex({rack, static_cast<HostPortIndex>(port)});
    tap_port_count += other == host || ReadTapRecord(fabric.directory(), other) ? 1 : 0;
  }
  const size_t required_count = CountSwitchDescriptors(tor, tap_port_count);
  const pid_t pid = fabric.GetProcessStatus(rack).pid;
  rlimit limit{};
  if (pid > 0 && prlimit(pid, RLIMIT_NOFILE, nullptr, &limit) == 0 &&
      limit.rlim_cur < required_count) {
    throw OperationError(
        fmt::format("{} needs {} open files for {} TAP ports, but its limit is {}; raise it with "
                    "`ulimit -n` before `suvi up`",
                    tor.name, required_count, tap_port_count, limit.rlim_cur));
  }
}

// Returns those of `records` whose devices are in the thread's namespace, which has `namespace_id`.
NamespacePorts SelectNamespacePorts(const Fabric& fabric,
                                    const std::map<HostIndex, TapRecord>& records,
                                    const std::string& namespace_id) {
  NamespacePorts ports;
  for (const auto& [host, record] : records) {
    if (record.namespace_id != namespace_id || host >= fabric.topology().addresses.host_count())
      continue;
    if (const std::optional<std::string> device_name = FindDeviceName(record)) {
      (ports[host] = record).device_name = *device_name;
    }
  }
  return ports;
}

// For the thread's namespace. Returns false as ReconcileHostPort does. The device of `new_host`
// gets its address if it has none; another such device is left alone.
bool ReconcilePorts(const Fabric& fabric, const NamespacePorts& ports,
                    std::optional<HostIndex> new_host = std::nullopt) {
  const Topology& topology = fabric.topology();
  std::map<HostIndex, AddressPlan> running_addresses;
  bool is_complete = true;
  // No port gets a route before the others' sources have their rules.
  for (const auto& [host, record] : ports) {
    const bool is_active = IsHostAddressActive(topology, host, record);
    if (host != new_host && !is_active) continue;
    running_addresses[host] = ReadTorConfig(fabric, GetHostLocation(topology, host).rack).addresses;
    if (is_active) ReconcileSourceRouting(topology, running_addresses[host], host, ports);
  }
  // The new port gets the prefixes of its rail before the others lose them.
  if (new_host) {
    is_complete &= ReconcileHostPort(topology, running_addresses.at(*new_host), *new_host, ports);
  }
  for (const auto& [host, addresses] : running_addresses) {
    if (host != new_host) is_complete &= ReconcileHostPort(topology, addresses, host, ports);
  }
  return is_complete;
}

// For the ports of `records` that share the namespace of `record`, which is one of them. A failure
// is only a warning.
bool ReconcileNamespace(const Fabric& fabric, const std::map<HostIndex, TapRecord>& records,
                        const TapRecord& record) try {
  const NamespaceScope scope(record);
  return ReconcilePorts(fabric, SelectNamespacePorts(fabric, records, record.namespace_id));
} catch (const std::exception& error) {
  PrintWarning(fmt::format("cannot update namespace {}: {}", record.namespace_name, error.what()));
  return true;
}

// After a port has left the namespace, its prefixes need routes through the others.
void ReconcileRemainingPorts(const Fabric& fabric, const std::string& namespace_id) {
  const std::map<HostIndex, TapRecord> records = ListTapRecords(fabric.directory());
  const auto entry = std::ranges::find_if(records, [&](const auto& other) {
    return other.second.namespace_id == namespace_id && HasNamespace(other.second);
  });
  if (entry != records.end()) ReconcileNamespace(fabric, records, entry->second);
}

// Sets the device down, so that the ToR keeps the packets for it until it has its addresses. Turns
// its neighbor discovery off; see daemon/io/mac_announcer.h.
void PrepareUnusedDevice(int device_index) {
  RouteSocket().SendRequest(
      RTM_SETLINK, NLM_F_ACK,
      ifinfomsg{
          .ifi_index = device_index, .ifi_flags = IFF_NOARP, .ifi_change = IFF_NOARP | IFF_UP});
}

// Creates and configures whatever the namespace of `record` lacks.
void ConfigureDevice(const Fabric& fabric, HostIndex host, TapRecord& record) {
  const Topology& topology = fabric.topology();
  const HostLocation location = GetHostLocation(topology, host);
  bool is_new_device = false;
  {
    const NamespaceScope scope(record);
    const std::optional<std::string> device_name = FindDeviceName(record);
    is_new_device = !device_name;
    // A container's runtime has chosen the name.
    const bool keeps_name = if_nametoindex(record.device_name.c_str()) == 0 &&
                            (record.device_index == 0 || !record.attachment_id.empty());
    record.device_name = device_name.value_or(keeps_name ? record.device_name : ChooseDeviceName());
    if (is_new_device) {
      if (record.device_index != 0) {
        FinishDeviceRemoval(fabric, location, record, OpenFrameCounter(record.sent_counter_id));
        DetachHookPrograms(kLoopbackIndex, record.sent_counter_id);
      }
      CreateTapDevice(fabric.directory(), host, record,
                      {topology.settings.host_mtu,
                       topology.switches[location.rack].host_ports[location.port].rate,
                       HostAddresses::FromPlan(topology.addresses, location), topology.classes});
    }
    if (!HasCarrier(record.device_index) && !IsHostAddressActive(topology, host, record)) {
      PrepareUnusedDevice(record.device_index);
    }
  }
  const auto get_tor_state = [&] { return fabric.GetProcessStatus(location.rack).state; };
  // The file exists while the port is a stream port, and tells that to the ToR's next process.
  const std::filesystem::path socket_path = fabric.GetHostSocketPath(host);
  if (!is_new_device && get_tor_state() == SwitchState::kDead) std::filesystem::remove(socket_path);
  // A process that starts after this reading finds the final files.
  const SwitchState tor_state = get_tor_state();
  if (is_new_device || (tor_state == SwitchState::kPaused && exists(socket_path)) ||
      (tor_state == SwitchState::kRunning && !UsesRecordedDevice(fabric, host, record))) {
    OpenRecordedDevice(fabric, host, record);
    if (!HasOpenDevice(fabric, location)) {
      throw OperationError(fmt::format("{} cannot open {} in {}; do both have the same /run/netns?",
                                       topology.switches[location.rack].name, record.device_name,
                                       GetNamespacePath(record.namespace_name).string()));
    }
  }
  // Only now can a program of the namespace send on a new device.
  const NamespaceScope scope(record);
  ReconcilePorts(
      fabric, SelectNamespacePorts(fabric, ListTapRecords(fabric.directory()), record.namespace_id),
      host);
}

void RemoveNamespace(const Fabric& fabric, HostIndex host, const TapRecord& record) {
  const HostLocation location = GetHostLocation(fabric.topology(), host);
  if (HasPacketsForDeadTor(fabric, location, record)) {
    throw OperationError(fmt::format(
        "refusing to remove the namespace of host {0}: {1} is dead and has yet to forward its "
        "packets; run `suvi restart {1}` first",
        host, fabric.topology().switches[location.rack].name));
  }
  const FileDescriptor counter = OpenFrameCounter(record.sent_counter_id);
  HideTapRecord(fabric.directory(), host);
  try {
    const SwitchProcess tor = fabric.GetProcess(location.rack);
    const pid_t tor_pid = tor.GetPid();
    // Both requests fail for a paused ToR, and the second beside a stream client.
    const bool is_open = tor_pid != 0 && HasOpenDevice(fabric, location);
    if (tor_pid != 0 && !is_open) ReloadHostPort(fabric, location);
    const SendBarrier barrier(fabric.topology().addresses, location, record);
    WaitForSentPackets(fabric, location, record, /*can_send=*/false);
    // The device goes first, so that the host never sends on one that no port counts.
    DeleteTapDevice(record);
    FinishDeviceRemoval(fabric, location, record, counter);
    const uint64_t sent_count = ReadFrameCounter(counter).value_or(SentFrameCounts()).offered_count;
    // A process that has started meanwhile may have opened the device, and a later one cannot.
    const pid_t last_pid = tor.GetPid();
    if (last_pid != 0 && (is_open || sent_count > 0 || last_pid != tor_pid)) {
      ReloadHostPort(fabric, location);
    }
  } catch (...) {
    RestoreHiddenTapRecord(fabric.directory(), host);
    throw;
  }
  ReleaseNamespaceName(record);
  RemoveHiddenTapRecord(fabric.directory(), host);
  ReconcileRemainingPorts(fabric, record.namespace_id);
}

// Runs `command`. After an interrupted RemoveNamespace, the host first gets back whatever is left
// of its namespace.
void RunWithRestoredRecord(const Fabric& fabric, HostIndex host,
                           const std::function<void()>& command) {
  if (!HasHiddenTapRecord(fabric.directory(), host)) return command();
  {
    const DirectoryLock lock = LockUnchangedFabric(fabric);
    RestoreHiddenTapRecord(fabric.directory(), host);
  }
  try {
    command();
  } catch (...) {
    // With a visible record, the ToR's next process would take a stream port from its client.
    const DirectoryLock lock(fabric.directory());
    if (ReadTapRecord(fabric.directory(), host) &&
        std::filesystem::exists(fabric.GetHostSocketPath(host))) {
      HideTapRecord(fabric.directory(), host);
    }
    throw;
  }
}

void CreateOrRepairNamespace(const Fabric& fabric, HostIndex host,
                             const NamespaceOptions& options) {
  const std::string name = options.name ? *options.name : ChooseNamespaceName(fabric, host);
  ValidateNamespaceName(name);
  std::filesystem::path existing_file =
      options.attached_namespace ? FindNamespaceFile(*options.attached_namespace) : "";
  const HostLocation location = GetLocalHost(fabric, host);
  const std::optional<TapRecord> first_record = ReadTapRecord(fabric.directory(), host);
  const bool has_ended =
      first_record && !first_record->namespace_name.empty() && HasNamespaceEnded(*first_record);
  if (has_ended) WaitForSentPackets(fabric, location, *first_record);
  const DirectoryLock lock = LockUnchangedFabric(fabric);
  TapRecord record{.device_name = options.device_name.value_or(""),
                   .namespace_name = name,
                   .attached_path = existing_file,
                   .attachment_id = options.attachment_id};
  if (options.peer_host) {
    const TapRecord peer_record = GetNamespaceRecord(fabric, *options.peer_host);
    existing_file = GetNamespacePath(peer_record.namespace_name);
    record.attached_path = peer_record.attached_path;
  }
  std::optional<TapRecord> old_record = ReadTapRecord(fabric.directory(), host);
  if (old_record && old_record->namespace_name.empty()) {
    throw OperationError(
        fmt::format("host {} already has TAP device {}", host, old_record->device_name));
  }
  // A namespace that has ended since the first check may still have packets to send.
  // Another command may also have replaced it.
  const bool is_same_ended = has_ended && old_record &&
                             old_record->namespace_id == first_record->namespace_id &&
                             old_record->device_name == first_record->device_name;
  if (old_record && (is_same_ended || !HasNamespace(*old_record)) &&
      !IsNamespaceReused(*old_record)) {
    RemoveNamespace(fabric, host, *old_record);
  } else if (old_record) {
    if (old_record->namespace_name == name &&
        (options.attachment_id.empty() || options.attachment_id == old_record->attachment_id) &&
        (existing_file.empty() ||
         std::filesystem::equivalent(existing_file, GetNamespacePath(name)))) {
      return ConfigureDevice(fabric, host, *old_record);
    }
    throw OperationError(
        fmt::format("host {} already has namespace {}; `suvi netns delete` removes it", host,
                    old_record->namespace_name));
  }
  if (IsNamespaceMounted(name)) {
    throw OperationError(fmt::format(
        "network namespace {} exists; choose another with --name, or use it with --attach", name));
  }

  try {
    CreateNamespace(fabric, host, existing_file, record);
    ConfigureDevice(fabric, host, record);
  } catch (...) {
    if (ReadTapRecord(fabric.directory(), host)) HideTapRecord(fabric.directory(), host);
    if (!record.namespace_id.empty()) {
      DeleteTapDevice(record);
      ReleaseNamespaceName(record);
    }
    RemoveHiddenTapRecord(fabric.directory(), host);
    ReconcileRemainingPorts(fabric, record.namespace_id);
    // The ToR may have opened the device already.
    if (fabric.GetProcessStatus(location.rack).state == SwitchState::kRunning &&
        !exists(fabric.GetHostSocketPath(host))) {
      ReloadHostPort(fabric, location);
    }
    throw;
  }
}

}  // namespace

// Repeats a search that exiting processes have made inconclusive.
bool HasNamespaceEnded(const TapRecord& record) {
  constexpr Duration kSearchTimeout = std::chrono::seconds(20);
  FileDescriptor file = OpenNamespace(record);
  if (!file.is_open()) return true;
  NamespaceWatch watch(record, std::move(file));
  bool is_abandoned = false;
  WaitUntil(kSearchTimeout, [&] {
    is_abandoned = watch.IsAbandoned();
    return !watch.is_inconclusive();
  });
  return is_abandoned;
}

bool HasTapInputForDeadTor(const Fabric& fabric, HostIndex host) {
  const std::optional<TapRecord> record = ReadTapRecord(fabric.directory(), host);
  return record && HasPacketsForDeadTor(fabric, GetHostLocation(fabric.topology(), host), *record);
}

std::optional<std::string> FindHostNamespace(const Fabric& fabric, HostIndex host) {
  const std::optional<TapRecord> record = ReadTapRecord(fabric.directory(), host);
  if (!record || record->namespace_name.empty()) return std::nullopt;
  return record->namespace_name;
}

void FinishDeviceRemoval(const Fabric& fabric, HostLocation location, const TapRecord& record,
                         const FileDescriptor& counter) {
  PortCommits& commits =
      fabric.GetSharedState(location.rack).process_commits().ports[location.port];
  if (fabric.GetProcessStatus(location.rack).state == SwitchState::kDead &&
      !exists(fabric.GetHostSocketPath(fabric.topology().addresses.GetHostIndex(location)))) {
    ReleaseHeldPort(fabric.directory(), fabric.topology().switches[location.rack].name,
                    location.port);
  }
  if (const std::optional<SentFrameCounts> counts = ReadFrameCounter(counter)) {
    ReportRemovedDevice(commits, record.GetDeviceId(), *counts);
  }
}

void AddHostNamespace(const Fabric& fabric, HostIndex host, const NamespaceOptions& options) {
  RequireTapDescriptors(fabric, host);
  RunWithRestoredRecord(fabric, host, [&] { CreateOrRepairNamespace(fabric, host, options); });
}

void AddSharedNamespace(const Fabric& fabric, std::span<const HostIndex> hosts,
                        NamespaceOptions options) {
  if (hosts.size() == 1) return AddHostNamespace(fabric, hosts.front(), options);
  const auto has_namespace = [&](HostIndex host) {
    const std::optional<TapRecord> record = ReadTapRecord(fabric.directory(), host);
    return record && !HasNamespaceEnded(*record);
  };
  for (const HostIndex host : hosts) GetLocalHost(fabric, host);
  // A host that has the namespace already goes first, so that the others join it.
  std::vector<HostIndex> ordered_hosts(hosts.begin(), hosts.end());
  const auto first_new =
      std::stable_partition(ordered_hosts.begin(), ordered_hosts.end(), has_namespace);
  const std::optional<std::string> first_name = options.name;
  for (auto host = ordered_hosts.begin(); host != ordered_hosts.end(); ++host) {
    options.name = *host == hosts.front() ? first_name : std::nullopt;
    try {
      AddHostNamespace(fabric, *host, options);
    } catch (...) {
      for (auto added = first_new; added < host; ++added) DeleteHostNamespace(fabric, *added);
      throw;
    }
    options.peer_host = ordered_hosts.front();
  }
}

bool ReconcileHostNamespaces(const Fabric& fabric) {
  try {
    UpdateHostsFiles(fabric);
  } catch (const std::exception& error) {
    PrintWarning(fmt::format("cannot update the host names of programs: {}", error.what()));
  }
  bool is_complete = true;
  const std::map<HostIndex, TapRecord> records = ListTapRecords(fabric.directory());
  std::set<std::string> namespace_ids;
  for (const auto& [host, record] : records) {
    if (HasNamespace(record) && namespace_ids.insert(record.namespace_id).second) {
      is_complete &= ReconcileNamespace(fabric, records, record);
    }
  }
  return is_complete;
}

void DeleteHostNamespace(const Fabric& fabric, HostIndex host, const std::string& attachment_id) {
  const HostLocation location = GetLocalHost(fabric, host);
  const auto find_record = [&]() -> std::optional<TapRecord> {
    if (attachment_id.empty()) return GetNamespaceRecord(fabric, host);
    const std::optional<TapRecord> record = ReadTapRecord(fabric.directory(), host);
    return record && record->attachment_id == attachment_id ? record : std::nullopt;
  };
  RunWithRestoredRecord(fabric, host, [&] {
    if (const auto record = find_record()) WaitForSentPackets(fabric, location, *record);
    const DirectoryLock lock = LockUnchangedFabric(fabric);
    if (const auto record = find_record()) RemoveNamespace(fabric, host, *record);
  });
}

void ExecuteInHostNamespace(const Fabric& fabric, HostIndex host, const std::string& host_name,
                            const std::vector<std::string>& program_arguments,
                            mode_t program_umask) {
  GetLocalHost(fabric, host);
  const TapRecord record = GetNamespaceRecord(fabric, host);
  if (!HasNamespace(record)) {
    throw OperationError(fmt::format(
        "the namespace of host {0} is gone; `suvi netns add {0}` creates another", host));
  }
  // `ip netns exec` also gives the program the namespace's own view of /sys.
  std::vector<std::string> command = {"ip", "netns", "exec", record.namespace_name};
  command.insert(command.end(), program_arguments.begin(), program_arguments.end());
  AssumeHostIdentity(fabric, host_name);
  umask(program_umask);
  ExecuteIprouteCommand(command);
}

}  // namespace suvi
