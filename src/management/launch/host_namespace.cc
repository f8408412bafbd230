#include "management/launch/host_namespace.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "core/config/values.h"
#include "core/wire/ipv4.h"
#include "daemon/io/tap_device.h"

namespace suvi {
namespace {

constexpr const char* kDeviceName = "eth0";
constexpr size_t kMaxNameSize = 64;
// The host's shaper is slightly slower than its link, so that a backlog in the device drains.
constexpr double kShaperRateFraction = 0.99;
constexpr Duration kShaperBurstTime = std::chrono::milliseconds(10);
constexpr size_t kShaperQueuePackets = 4096;

std::vector<char*> MakeArgumentVector(const std::vector<std::string>& command) {
  std::vector<char*> pointers(command.size() + 1);
  std::transform(command.begin(), command.end(), pointers.begin(),
                 [](const std::string& word) { return const_cast<char*>(word.c_str()); });
  return pointers;
}

void CheckProgramStart(int result, const std::string& program) {
  CheckSystemCall(result, fmt::format("run `{}` (package iproute2)", program).c_str());
}

void RunCommand(const std::vector<std::string>& command) {
  pid_t pid = 0;
  errno = posix_spawnp(&pid, command[0].c_str(), nullptr, nullptr,
                       MakeArgumentVector(command).data(), environ);
  CheckProgramStart(-errno, command[0]);
  int status = 0;
  CheckSystemCall(TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)), "waitpid");
  if (status != 0) throw OperationError(fmt::format("`{}` failed", fmt::join(command, " ")));
}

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

std::string GetHostNamespace(const Fabric& fabric, HostIndex host) {
  const std::optional<std::string> name = FindHostNamespace(fabric, host);
  if (!name) {
    throw OperationError(
        fmt::format("host {0} has no namespace; `suvi netns add {0}` creates one", host));
  }
  return *name;
}

void ReloadHostPort(const Fabric& fabric, HostLocation location) {
  fabric.SendRequest(location.rack, {{"command", "reload_tap"}, {"host_port", location.port}});
}

void ConfigureAddresses(const AddressPlan& addresses, HostLocation location,
                        const std::string& name) {
  const std::string address = fmt::format(
      "{}/{}", FormatIpv4Address(addresses.GetHostAddress(location)), addresses.rack_prefix_length);
  const std::string gateway = FormatIpv4Address(addresses.GetGatewayAddress(location.rack));
  RunCommand({"ip", "-netns", name, "link", "set", "lo", "up"});
  RunCommand({"ip", "-netns", name, "address", "add", address, "dev", kDeviceName});
  RunCommand({"ip", "-netns", name, "route", "add", "default", "via", gateway});
}

// A TAP device takes frames at any rate, so TCP would fill its FIFO, and the acknowledgments of the
// host's incoming flows would wait behind that. A shaper holds sockets back, as a real NIC does.
void AddHostShaper(const Topology& topology, HostLocation location, const std::string& name) {
  const Rate rate = topology.switches[location.rack].host_ports[location.port].rate;
  const size_t frame_size = kEthernetHeaderSize + topology.settings.host_mtu;
  const size_t burst_size = std::clamp<size_t>(rate.GetBytesIn(kShaperBurstTime),
                                               2 * (kEthernetHeaderSize + kMaxHostMtu), INT32_MAX);
  RunCommand({"tc", "-netns", name, "qdisc", "add", "dev", kDeviceName, "root", "tbf", "rate",
              fmt::format("{:.0f}bit", kShaperRateFraction * rate.bits_per_second()), "burst",
              std::to_string(burst_size), "limit",
              std::to_string(kShaperQueuePackets * frame_size)});
}

}  // namespace

std::optional<std::string> FindHostNamespace(const Fabric& fabric, HostIndex host) {
  const std::optional<TapRecord> record = ReadTapRecord(fabric.directory(), host);
  if (!record || record->namespace_name.empty()) return std::nullopt;
  return record->namespace_name;
}

void AddHostNamespace(const Fabric& fabric, HostIndex host,
                      const std::optional<std::string>& name) {
  // The first UDP port keeps the default names of two fabrics on one machine apart.
  const TapRecord record{
      kDeviceName,
      name.value_or(fmt::format("suvi{}-h{}", fabric.topology().switches[0].endpoint.port, host))};
  ValidateNamespaceName(record.namespace_name);
  const HostLocation location = GetLocalHost(fabric, host);
  const bool namespace_exists = std::filesystem::exists(GetNamespacePath(record.namespace_name));
  if (const std::optional<TapRecord> old_record = ReadTapRecord(fabric.directory(), host)) {
    if (old_record->namespace_name == record.namespace_name && namespace_exists) return;
    throw OperationError(fmt::format(
        "host {} already has {}", host,
        old_record->namespace_name.empty()
            ? "TAP device " + old_record->device_name
            : "namespace " + old_record->namespace_name + "; `suvi netns delete` removes it"));
  }
  if (namespace_exists) {
    throw OperationError(fmt::format("network namespace {} exists; choose another with --name",
                                     record.namespace_name));
  }

  WriteTapRecord(fabric.directory(), host, record);
  try {
    RunCommand({"ip", "netns", "add", record.namespace_name});
    {
      const NamespaceScope scope(record.namespace_name);
      OpenTapDevice(kDeviceName, fabric.topology().settings.host_mtu);
    }
    ConfigureAddresses(fabric.topology().addresses, location, record.namespace_name);
    AddHostShaper(fabric.topology(), location, record.namespace_name);
    ReloadHostPort(fabric, location);
  } catch (...) {
    RemoveTapRecord(fabric.directory(), host);
    RemoveTapDevice(record);
    throw;
  }
}

void DeleteHostNamespace(const Fabric& fabric, HostIndex host) {
  const HostLocation location = GetLocalHost(fabric, host);
  const TapRecord record{kDeviceName, GetHostNamespace(fabric, host)};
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

void ExecuteInHostNamespace(const Fabric& fabric, HostIndex host,
                            const std::vector<std::string>& program_arguments) {
  GetLocalHost(fabric, host);
  // `ip netns exec` also gives the program the namespace's own view of /sys.
  std::vector<std::string> command = {"ip", "netns", "exec", GetHostNamespace(fabric, host)};
  command.insert(command.end(), program_arguments.begin(), program_arguments.end());
  CheckProgramStart(execvp("ip", MakeArgumentVector(command).data()), "ip");
}

}  // namespace suvi
