#include "cni/operations.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "cni/port_choice.h"
#include "core/config/values.h"
#include "daemon/io/route_socket.h"
#include "management/launch/host_namespace.h"
#include "management/launch/host_routes.h"

namespace suvi {
namespace {

using Json = nlohmann::json;

// In the fabric's directory. Its lock makes the choice of a port and its use one step.
constexpr const char* kLockDirectoryName = "cni";

std::map<HostIndex, TapRecord> ListAttachedPorts(const Fabric& fabric, const CniRequest& request) {
  std::map<HostIndex, TapRecord> records = ListTapRecords(fabric.directory());
  std::erase_if(records, [id = request.GetAttachmentId()](const auto& entry) {
    return entry.second.attachment_id != id;
  });
  return records;
}

void DeleteAttachedPorts(const Fabric& fabric, const CniRequest& request) {
  for (const auto& [host, record] : ListAttachedPorts(fabric, request)) {
    DeleteHostNamespace(fabric, host, record.attachment_id);
  }
}

std::string GetNamespaceFile(const CniRequest& request) {
  const std::filesystem::path path = std::filesystem::absolute(request.namespace_path);
  if (!exists(path)) {
    throw CniError(CniErrorCode::kUnknownContainer,
                   fmt::format("CNI_NETNS {} does not exist", Quote(path.native())));
  }
  try {
    // A FIFO would block the open.
    if (IsNamespaceMounted(path) &&
        !IsOwnNamespace(FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)))) {
      const NamespaceScope scope(path.native());
      return path;
    }
  } catch (const std::system_error& error) {
    if (error.code().value() != EINVAL) throw;
  }
  throw CniError(
      CniErrorCode::kInvalidEnvironment,
      fmt::format("CNI_NETNS {} is not a container's network namespace", Quote(path.native())));
}

// For a device of the thread's namespace.
std::string ReadMacAddress(const std::string& device_name) {
  ifreq device{};
  device_name.copy(device.ifr_name, IFNAMSIZ - 1);
  CheckSystemCall(ioctl(RouteSocket().descriptor().get(), SIOCGIFHWADDR, &device), "SIOCGIFHWADDR");
  const auto* bytes = reinterpret_cast<const uint8_t*>(device.ifr_hwaddr.sa_data);
  return fmt::format("{:02x}", fmt::join(bytes, bytes + sizeof(MacAddress), ":"));
}

// What a port has of one address family.
struct FamilyAddresses {
  [[nodiscard]] IpPrefix GetDefaultRoute() const { return {host.address.GetFirstOfPrefix(0), 0}; }
  [[nodiscard]] Json DescribeDefaultRoute() const {
    return {{"dst", FormatIpPrefix(GetDefaultRoute())}, {"gw", FormatIpAddress(gateway)}};
  }

  // With the length of its link's prefix.
  IpPrefix host;
  IpAddress gateway;
};

std::vector<FamilyAddresses> ListFamilies(const Topology& topology, HostIndex host) {
  const AddressPlan& plan = topology.addresses;
  const HostLocation location = GetHostLocation(topology, host);
  std::vector<FamilyAddresses> families = {
      {{plan.GetHostAddress(location), plan.rack_prefix_length},
       plan.GetGatewayAddress(location.rack)}};
  if (plan.has_ipv6()) {
    families.push_back({{plan.GetIpv6HostAddress(location), AddressPlan::kPortPrefixLength},
                        plan.GetIpv6GatewayAddress(location)});
  }
  return families;
}

// Extends the result of the plugins before this one. The thread must be in the container.
Json BuildResult(const Topology& topology, HostIndex host, const CniRequest& request) {
  Json result = request.previous_result;
  result["cniVersion"] = request.version;
  for (const FamilyAddresses& family : ListFamilies(topology, host)) {
    // `suvi apply` may have yet to give the ToR IPv6.
    if (!HasActiveAddress(request.interface_name, family.host.address)) continue;
    Json address = {{"address", FormatIpPrefix(family.host)},
                    {"gateway", FormatIpAddress(family.gateway)},
                    {"interface", result["interfaces"].size()}};
    if (request.version < "1.0.0") address["version"] = family.gateway.is_ipv4() ? "4" : "6";
    result["ips"].push_back(address);
    // `suvi apply` can change the other routes, and CHECK would then miss them.
    if (HasHostRoute(request.interface_name, family.GetDefaultRoute())) {
      result["routes"].push_back(family.DescribeDefaultRoute());
    }
  }
  result["interfaces"].push_back({{"name", request.interface_name},
                                  {"mac", ReadMacAddress(request.interface_name)},
                                  {"sandbox", request.namespace_path}});
  if (!request.dns.empty()) result["dns"] = request.dns;
  return result;
}

Json AddAttachment(const CniRequest& request) {
  const std::string namespace_file = GetNamespaceFile(request);
  if (const NamespaceScope scope(namespace_file);
      if_nametoindex(request.interface_name.c_str()) != 0) {
    throw CniError(
        CniErrorCode::kInterfaceExists,
        fmt::format("the container already has an interface {}", request.interface_name));
  }
  const Fabric fabric = Fabric::Open(request.run_directory);
  // The container may have had another namespace, or an earlier call was interrupted.
  DeleteAttachedPorts(fabric, request);
  std::filesystem::create_directory(fabric.directory() / kLockDirectoryName);
  const DirectoryLock lock(fabric.directory() / kLockDirectoryName);
  const HostIndex host = ChooseFreeHost(fabric, request);
  AddHostNamespace(fabric, host,
                   {.attached_namespace = namespace_file,
                    .device_name = request.interface_name,
                    .attachment_id = request.GetAttachmentId()});
  const NamespaceScope scope(namespace_file);
  return BuildResult(fabric.topology(), host, request);
}

void RequireCondition(bool condition, const std::string& message) {
  if (!condition) throw CniError(CniErrorCode::kBrokenAttachment, message);
}

// Whether `entry` has each field of `fields`.
bool HasFields(const Json& entry, const Json& fields) {
  const auto items = fields.items();
  return std::all_of(items.begin(), items.end(), [&](const auto& field) {
    return entry.contains(field.key()) && entry[field.key()] == field.value();
  });
}

// Requires only what prevResult still lists, because a later plugin may have changed the rest.
void CheckListedResources(const Topology& topology, HostIndex host, const CniRequest& request) {
  Json result = request.previous_result;
  const std::string& name = request.interface_name;
  for (const Json& interface : result["interfaces"]) {
    if (!HasFields(interface, {{"name", name}, {"sandbox", request.namespace_path}})) continue;
    RequireCondition(!interface.contains("mac") || interface["mac"] == ReadMacAddress(name),
                     fmt::format("{} has the MAC address {}", name, ReadMacAddress(name)));
  }
  for (const FamilyAddresses& family : ListFamilies(topology, host)) {
    const std::string address = FormatIpPrefix(family.host);
    const bool is_listed = std::ranges::any_of(result["ips"], [&](const Json& entry) {
      return HasFields(entry, {{"address", address}});
    });
    // The fabric may have gained IPv6 since ADD.
    if (!is_listed && !family.gateway.is_ipv4()) continue;
    RequireCondition(is_listed,
                     fmt::format("prevResult lacks {}, the address of host {}", address, host));
    RequireCondition(HasActiveAddress(name, family.host.address),
                     fmt::format("{} is down, or lacks the address {}", name, address));
    for (const Json& route : result["routes"]) {
      RequireCondition(
          !HasFields(route, family.DescribeDefaultRoute()) ||
              HasHostRoute(name, family.GetDefaultRoute()),
          fmt::format("{} lacks its route to {}", name, FormatIpPrefix(family.GetDefaultRoute())));
    }
  }
}

void CheckAttachment(const CniRequest& request) {
  const std::string namespace_file = GetNamespaceFile(request);
  const Fabric fabric = Fabric::Open(request.run_directory);
  const std::map<HostIndex, TapRecord> records = ListAttachedPorts(fabric, request);
  RequireCondition(!records.empty(), "no port has the attachment " + request.GetAttachmentId());
  const auto& [host, record] = *records.begin();
  RequireCondition(
      HasNamespace(record) &&
          std::filesystem::equivalent(namespace_file, GetNamespacePath(record.namespace_name)),
      fmt::format("host {} is not attached to {}", host, namespace_file));
  const NamespaceScope scope(record);
  RequireCondition(
      FindDeviceName(record) == request.interface_name,
      fmt::format("the container lacks {}, the port of host {}", request.interface_name, host));
  CheckListedResources(fabric.topology(), host, request);
  // A runtime may take a failure as permanent, so a dead ToR is none while its holders run.
  RequireCondition(HasCarrier(record.device_index),
                   fmt::format("no process of the fabric has {} open", request.interface_name));
}

}  // namespace

Json RunCniRequest(const CniRequest& request) {
  switch (request.command) {
    case CniCommand::kAdd:
      return AddAttachment(request);
    case CniCommand::kDelete:
      // `suvi down` has removed all ports.
      if (FindFabricDirectory(request.run_directory)) {
        DeleteAttachedPorts(Fabric::Open(request.run_directory), request);
      }
      break;
    case CniCommand::kCheck:
      CheckAttachment(request);
      break;
    case CniCommand::kVersion:
      return {{"cniVersion", request.version}, {"supportedVersions", kCniVersions}};
  }
  return {};
}

}  // namespace suvi
