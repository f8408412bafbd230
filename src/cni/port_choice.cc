#include "cni/port_choice.h"

#include <fmt/format.h>

#include <set>

#include "base/errors.h"
#include "core/config/values.h"
#include "management/client/control_client.h"
#include "management/launch/host_namespace.h"
#include "management/topology/name_index.h"
#include "management/topology/servers.h"

namespace suvi {
namespace {

// Removes from `hosts` those that none of `names` stands for.
void KeepNamedHosts(const Topology& topology, std::span<const std::string> names,
                    std::vector<HostIndex>& hosts) try {
  const NameIndex index(topology);
  std::set<HostIndex> named_hosts;
  for (const std::string& name : names) {
    if (const Server* server = FindServer(topology, name)) {
      named_hosts.insert(server->hosts.begin(), server->hosts.end());
    } else {
      named_hosts.insert(index.GetHost(name));
    }
  }
  std::erase_if(hosts, [&](HostIndex host) { return !named_hosts.contains(host); });
} catch (const InputError& error) {
  throw CniError(CniErrorCode::kInvalidConfiguration, error.what());
}

// Any address of a port's IPv6 prefix names that port, but a container gets only one of them.
void RequireDefaultAddress(const AddressPlan& plan, const std::string& text) {
  if (text.find(':') == std::string::npos) return;
  const IpAddress address = ParseIpAddress(text);
  const std::optional<HostLocation> host = plan.FindHost(address);
  if (!host || address.is_ipv4() || address == plan.GetIpv6HostAddress(*host)) return;
  throw CniError(CniErrorCode::kInvalidConfiguration,
                 fmt::format("the requested address is {}, but a container on that port gets {}",
                             text, FormatIpAddress(plan.GetIpv6HostAddress(*host))));
}

std::vector<HostIndex> ListCandidates(const Fabric& fabric, const CniRequest& request) {
  std::vector<HostIndex> hosts = fabric.ListLocalHosts();
  if (!request.pool.empty()) KeepNamedHosts(fabric.topology(), request.pool, hosts);
  for (const std::string& name : request.requested_hosts) {
    KeepNamedHosts(fabric.topology(), {&name, 1}, hosts);
  }
  for (const std::string& address : request.requested_addresses) {
    RequireDefaultAddress(fabric.topology().addresses, address);
  }
  if (!hosts.empty()) return hosts;
  throw CniError(
      CniErrorCode::kInvalidConfiguration,
      fmt::format("no port of this machine matches hosts [{}] and the requested [{}]",
                  fmt::join(request.pool, ", "), fmt::join(request.requested_hosts, ", ")));
}

// A port without a connected host can still have a class connection, or frames that wait.
bool IsPortInUse(const Fabric& fabric, HostIndex host) try {
  const HostLocation location = GetHostLocation(fabric.topology(), host);
  return fabric.IsHostConnected(host) ||
         fabric
             .SendRequest(location.rack,
                          {{"command", "inspect_port"}, {"host_port", location.port}})
             .at("is_in_use");
} catch (const ControlConnectionError&) {
  // The ToR is starting, and AddHostNamespace waits for it.
  return false;
}

}  // namespace

HostIndex ChooseFreeHost(const Fabric& fabric, const CniRequest& request) {
  const Topology& topology = fabric.topology();
  const std::map<HostIndex, TapRecord> records = ListTapRecords(fabric.directory());
  const std::vector<uint32_t> servers = ListHostServers(topology);
  std::set<uint32_t> own_servers;
  std::set<uint32_t> used_servers;
  for (const auto& [host, record] : records) {
    if (host >= servers.size()) continue;
    const bool is_own =
        record.attachment_id.find('/' + request.container_id + '/') != std::string::npos;
    (is_own ? own_servers : used_servers).insert(servers[host]);
  }
  std::vector<HostIndex> hosts = ListCandidates(fabric, request);
  std::ranges::stable_sort(hosts, {}, [&](HostIndex host) {
    return std::tuple(records.contains(host), !own_servers.contains(servers[host]),
                      used_servers.contains(servers[host]));
  });
  for (const HostIndex host : hosts) {
    const auto record = records.find(host);
    const HostLocation location = GetHostLocation(topology, host);
    if (fabric.GetProcessStatus(location.rack).state != SwitchState::kRunning) continue;
    const bool is_free = record == records.end() ? !IsPortInUse(fabric, host)
                                                 : !record->second.attachment_id.empty() &&
                                                       HasNamespaceEnded(record->second);
    if (is_free) return host;
  }
  throw CniError(
      CniErrorCode::kTryAgainLater,
      fmt::format("none of the {} eligible ports is free on a running ToR", hosts.size()));
}

}  // namespace suvi
