#include "management/launch/host_namespace.h"

#include <fmt/format.h>
#include <net/if.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "core/config/values.h"
#include "daemon/io/namespace_watch.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/host_identity.h"
#include "management/launch/host_routes.h"
#include "management/launch/host_shaper.h"
#include "management/launch/iproute.h"

namespace suvi {
namespace {

constexpr const char* kDeviceName = "eth0";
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

void ReloadHostPort(const Fabric& fabric, HostLocation location) {
  fabric.SendRequest(location.rack, {{"command", "reload_tap"}, {"host_port", location.port}});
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

// Returns the first of eth0, eth1, ... that the namespace does not have.
std::string ChooseDeviceName(const std::filesystem::path& namespace_file) {
  const NamespaceScope scope(namespace_file);
  for (int index = 0;; ++index) {
    std::string name = fmt::format("eth{}", index);
    if (if_nametoindex(name.c_str()) == 0) return name;
  }
}

void CreateNamespace(const std::string& name, const std::filesystem::path& attached_file) {
  // An interrupted `ip netns` leaves its mount point.
  RemoveNamespaceName(name);
  if (!attached_file.empty()) {
    const NamespaceScope scope(attached_file);
    return RunIprouteCommand({"ip", "netns", "attach", name, std::to_string(getpid())});
  }
  RunIprouteCommand({"ip", "netns", "add", name});
  // Without ECN, only a lost packet can tell CUBIC that the fabric is slower than its host's link.
  const NamespaceScope scope(name);
  WriteTextFile("/proc/sys/net/ipv4/tcp_ecn", "1");
}

uint64_t GetHostRateBps(const Topology& topology, HostLocation location) {
  return topology.switches[location.rack].host_ports[location.port].rate.bits_per_second();
}

// Creates and configures whatever the namespace of `record` lacks.
void ConfigureDevice(const Fabric& fabric, HostIndex host, const TapRecord& record) {
  const Topology& topology = fabric.topology();
  const HostLocation location = GetHostLocation(topology, host);
  bool is_new_device = false;
  {
    const NamespaceScope scope(record.namespace_name);
    is_new_device = if_nametoindex(record.device_name.c_str()) == 0;
    if (is_new_device) OpenTapDevice(record.device_name, topology.settings.host_mtu);
    if (!IsHostAddressActive(topology, location, record)) {
      AddHostShaper(topology, location, record.device_name);
      ActivateHostAddress(topology, location, record);
    }
    ReconcileHostRoutes(topology, location, record);
  }
  const bool is_tor_running = fabric.GetProcessStatus(location.rack).state == SwitchState::kRunning;
  if (is_new_device || (is_tor_running && !fabric.IsHostConnected(host))) {
    ReloadHostPort(fabric, location);
  }
}

void ReconcileNamespace(const Fabric& fabric, HostIndex host, TapRecord record) {
  const Topology& topology = fabric.topology();
  const HostLocation location = GetHostLocation(topology, host);
  const NamespaceScope scope(record.namespace_name);
  if (IsHostAddressActive(topology, location, record)) {
    ReconcileHostRoutes(topology, location, record);
  }
  const uint64_t rate_bps = GetHostRateBps(topology, location);
  if (std::exchange(record.shaper_rate_bps, rate_bps) == rate_bps) return;
  ChangeHostShaper(topology, location, record.device_name);
  WriteTapRecord(fabric.directory(), host, record);
}

void RemoveNamespace(const Fabric& fabric, HostIndex host, const TapRecord& record) {
  const HostLocation location = GetHostLocation(fabric.topology(), host);
  RemoveTapRecord(fabric.directory(), host);
  try {
    if (fabric.GetProcessStatus(location.rack).state != SwitchState::kDead) {
      ReloadHostPort(fabric, location);
    }
  } catch (...) {
    WriteTapRecord(fabric.directory(), host, record);
    throw;
  }
  RemoveTapDevice(record);
}

}  // namespace

std::optional<std::string> FindHostNamespace(const Fabric& fabric, HostIndex host) {
  const std::optional<TapRecord> record = ReadTapRecord(fabric.directory(), host);
  if (!record || record->namespace_name.empty()) return std::nullopt;
  return record->namespace_name;
}

void AddHostNamespace(const Fabric& fabric, HostIndex host, const NamespaceOptions& options) {
  // The first UDP port keeps the default names of two fabrics on one machine apart.
  const std::string name = options.name.value_or(
      FindHostNamespace(fabric, host)
          .value_or(fmt::format("suvi{}-h{}", fabric.topology().switches[0].endpoint.port, host)));
  ValidateNamespaceName(name);
  const std::filesystem::path attached_file =
      options.attached_namespace ? FindNamespaceFile(*options.attached_namespace) : "";
  const HostLocation location = GetLocalHost(fabric, host);
  const DirectoryLock lock = LockUnchangedFabric(fabric);
  const std::optional<TapRecord> old_record = ReadTapRecord(fabric.directory(), host);
  if (old_record && old_record->namespace_name.empty()) {
    throw OperationError(
        fmt::format("host {} already has TAP device {}", host, old_record->device_name));
  }
  if (old_record && (!IsNamespaceMounted(old_record->namespace_name) ||
                     NamespaceWatch(*old_record).IsAbandoned())) {
    RemoveNamespace(fabric, host, *old_record);
  } else if (old_record) {
    if (old_record->namespace_name == name &&
        (attached_file.empty() ||
         std::filesystem::equivalent(attached_file, GetNamespacePath(name)))) {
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

  const TapRecord record{
      .device_name = attached_file.empty() ? kDeviceName : ChooseDeviceName(attached_file),
      .namespace_name = name,
      .attached_path = attached_file,
      .shaper_rate_bps = GetHostRateBps(fabric.topology(), location)};
  WriteTapRecord(fabric.directory(), host, record);
  try {
    CreateNamespace(name, attached_file);
    ConfigureDevice(fabric, host, record);
  } catch (...) {
    RemoveTapRecord(fabric.directory(), host);
    RemoveTapDevice(record);
    throw;
  }
}

void ReconcileHostNamespaces(const Fabric& fabric) {
  for (const HostIndex host : fabric.ListLocalHosts()) {
    const std::optional<TapRecord> record = ReadTapRecord(fabric.directory(), host);
    if (!record || !IsNamespaceMounted(record->namespace_name)) continue;
    try {
      ReconcileNamespace(fabric, host, *record);
    } catch (const std::exception& error) {
      PrintWarning(fmt::format("cannot update the namespace of host {}: {}", host, error.what()));
    }
  }
}

void DeleteHostNamespace(const Fabric& fabric, HostIndex host) {
  GetLocalHost(fabric, host);
  const DirectoryLock lock = LockUnchangedFabric(fabric);
  RemoveNamespace(fabric, host, GetNamespaceRecord(fabric, host));
}

void ExecuteInHostNamespace(const Fabric& fabric, HostIndex host,
                            const std::vector<std::string>& program_arguments) {
  GetLocalHost(fabric, host);
  // `ip netns exec` also gives the program the namespace's own view of /sys.
  std::vector<std::string> command = {"ip", "netns", "exec",
                                      GetNamespaceRecord(fabric, host).namespace_name};
  command.insert(command.end(), program_arguments.begin(), program_arguments.end());
  AssumeHostIdentity(fabric, host);
  ExecuteIprouteCommand(command);
}

}  // namespace suvi
