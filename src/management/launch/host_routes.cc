#include "management/launch/host_routes.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <algorithm>
#include <bit>
#include <fstream>
#include <set>

#include "core/config/values.h"
#include "daemon/io/permanent_neighbors.h"
#include "daemon/io/source_rules.h"
#include "management/launch/iproute.h"
#include "management/topology/servers.h"

namespace suvi {
namespace {

// Identifies the fabric's routes. It is above the metrics that DHCP clients and container runtimes
// use.
constexpr int kRouteMetric = 4096;

struct InstalledRoute {
  std::string network;
  std::string device_name;
};

std::vector<InstalledRoute> ListInstalledRoutes() {
  std::vector<InstalledRoute> routes;
  std::ifstream table("/proc/thread-self/net/route");
  for (std::string line; std::getline(table, line);) {
    std::array<char, IFNAMSIZ> device_name{};
    uint32_t address = 0;
    uint32_t metric = 0;
    uint32_t netmask = 0;
    if (std::sscanf(line.c_str(), "%15s %x %*x %*x %*d %*u %u %x", device_name.data(), &address,
                    &metric, &netmask) == 4 &&
        metric == kRouteMetric) {
      routes.push_back(
          {FormatIpv4Network({ntohl(address), std::popcount(netmask)}), device_name.data()});
    }
  }
  return routes;
}

std::string FormatRackSubnet(const AddressPlan& addresses, RackId rack) {
  const int length = addresses.rack_prefix_length;
  return FormatIpv4Network({addresses.GetGatewayAddress(rack) & GetNetmask(length), length});
}

// Returns the other racks in which all servers' ports are on the rail of `host`.
std::set<RackId> ListRailRacks(const Topology& topology, HostIndex host) {
  const Server* own_server = FindHostServer(topology, host);
  if (own_server == nullptr) return {};
  const size_t own_rail = std::ranges::find(own_server->hosts, host) - own_server->hosts.begin();
  std::set<RackId> racks;
  std::set<RackId> excluded_racks = {GetHostLocation(topology, host).rack};
  for (const Server& server : topology.servers) {
    for (size_t rail = 0; rail < server.hosts.size(); ++rail) {
      (rail == own_rail ? racks : excluded_racks)
          .insert(GetHostLocation(topology, server.hosts[rail]).rack);
    }
  }
  std::erase_if(racks, [&](RackId rack) { return excluded_racks.contains(rack); });
  return racks;
}

std::set<std::string> ListRoutedNetworks(const Topology& topology, HostIndex host,
                                         const NamespacePorts& ports) {
  const AddressPlan& addresses = topology.addresses;
  const TapRecord& record = ports.at(host);
  // A container's runtime gives it no other.
  bool needs_default_route = !record.is_attached() || !record.attachment_id.empty();
  std::set<std::string> networks = {FormatIpv4Network(GetFabricNetwork(addresses))};
  if (ports.size() > 1) {
    for (const RackId rack : ListRailRacks(topology, host)) {
      networks.insert(FormatRackSubnet(addresses, rack));
    }
  }
  for (const HostPrefix& prefix : addresses.prefixes) {
    if (!ports.contains(addresses.GetHostIndex(prefix.host))) {
      networks.insert(FormatIpPrefix(prefix.prefix()));
    }
    // The host that owns 0.0.0.0/0 is the fabric's way out.
    if (prefix.length == 0) needs_default_route = false;
  }
  if (needs_default_route) networks.insert(FormatIpv4Network({0, 0}));
  return networks;
}

// Returns the networks of `addresses` that overlap a prefix that one of `ports` is about to lose.
std::set<std::string> ListDeferredNetworks(const AddressPlan& addresses,
                                           const AddressPlan& running_addresses,
                                           const NamespacePorts& ports) {
  std::set<std::string> networks;
  for (const HostPrefix& lost : running_addresses.prefixes) {
    if (!ports.contains(running_addresses.GetHostIndex(lost.host)) ||
        std::ranges::count(addresses.prefixes, lost) != 0) {
      continue;
    }
    // The default route follows the removal of 0.0.0.0/0.
    networks.insert(FormatIpPrefix(lost.prefix()));
    for (const HostPrefix& prefix : addresses.prefixes) {
      if (prefix.prefix().Contains(lost.address) || lost.prefix().Contains(prefix.address)) {
        networks.insert(FormatIpPrefix(prefix.prefix()));
      }
    }
  }
  return networks;
}

std::set<SourcePrefix> ListSources(const AddressPlan& addresses, HostLocation host) {
  std::set<SourcePrefix> sources = {{addresses.GetHostAddress(host), 32}};
  for (const std::vector<HostPrefix>* list : {&addresses.prefixes, &addresses.sources}) {
    for (const HostPrefix& prefix : *list) {
      if (prefix.host == host) sources.insert({prefix.address.ipv4(), prefix.length});
    }
  }
  return sources;
}

}  // namespace

bool IsHostAddressActive(const Topology& topology, HostIndex host, const TapRecord& record) {
  const Ipv4Address host_address =
      topology.addresses.GetHostAddress(GetHostLocation(topology, host));
  ifaddrs* entries = nullptr;
  CheckSystemCall(getifaddrs(&entries), "getifaddrs");
  bool is_active = false;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    is_active |= entry->ifa_name == record.device_name && (entry->ifa_flags & IFF_UP) != 0 &&
                 address != nullptr && address->sin_family == AF_INET &&
                 ntohl(address->sin_addr.s_addr) == host_address;
  }
  freeifaddrs(entries);
  return is_active;
}

void ActivateHostAddress(const Topology& topology, HostIndex host, const TapRecord& record) {
  const AddressPlan& addresses = topology.addresses;
  const HostLocation location = GetHostLocation(topology, host);
  PermanentNeighbors(addresses, location, record.device_index).AddEntries();
  // Without ECN, only a lost packet can tell CUBIC that its packets wait in the ToR. As a feature
  // of the port's routes, it leaves an attached namespace's other connections unchanged. `route
  // replace` could take the route of another port in the same rack.
  RunIprouteCommand(
      {"ip", "-batch", "-"},
      fmt::format("link set dev lo up\nlink set dev {0} up\naddress replace {1}/{2} dev {0}\n"
                  "route append {3} dev {0} proto kernel scope link src {1} features ecn\n"
                  "route delete {3} dev {0} proto kernel\n",
                  record.device_name, FormatIpv4Address(addresses.GetHostAddress(location)),
                  addresses.rack_prefix_length, FormatRackSubnet(addresses, location.rack)));
}

bool ReconcileSourceRouting(const Topology& topology, const AddressPlan& running_addresses,
                            HostIndex host, const NamespacePorts& ports) {
  const TapRecord& record = ports.at(host);
  if (ports.size() == 1) {
    SetSourceRules(record.device_index, {});
    return true;
  }
  const HostLocation location = GetHostLocation(topology, host);
  RunIprouteCommand(
      {"ip", "-batch", "-"},
      fmt::format("link set dev {0} group {1} up\n"
                  "route replace default via {2} dev {0} onlink table {3} features ecn\n",
                  record.device_name, kPortDeviceGroup,
                  FormatIpv4Address(topology.addresses.GetGatewayAddress(location.rack)),
                  GetPortTable(record.device_index)));
  std::set<SourcePrefix> sources = ListSources(topology.addresses, location);
  const size_t lasting_count = sources.size();
  sources.merge(ListSources(running_addresses, location));
  SetSourceRules(record.device_index, sources);
  return sources.size() == lasting_count;
}

bool ReconcileHostRoutes(const Topology& topology, const AddressPlan& running_addresses,
                         HostIndex host, const NamespacePorts& ports) {
  const TapRecord& record = ports.at(host);
  const HostLocation location = GetHostLocation(topology, host);
  const auto format_command = [&](std::string_view verb, const std::string& network) {
    return fmt::format("route {} {} via {} dev {} metric {} features ecn\n", verb, network,
                       FormatIpv4Address(topology.addresses.GetGatewayAddress(location.rack)),
                       record.device_name, kRouteMetric);
  };
  const std::set<std::string> networks = ListRoutedNetworks(topology, host, ports);
  std::set<std::string> missing_networks = networks;
  std::string deletions;
  for (const InstalledRoute& route : ListInstalledRoutes()) {
    const bool is_needed = networks.contains(route.network);
    if (route.device_name == record.device_name) {
      missing_networks.erase(route.network);
      if (!is_needed) deletions += format_command("delete", route.network);
    } else if (is_needed && std::ranges::none_of(ports, [&](const auto& port) {
                 return port.second.device_name == route.device_name;
               })) {
      throw OperationError(fmt::format(
          "the namespace already routes {} to device {}, which is not a port of this fabric",
          route.network, route.device_name));
    }
  }
  size_t deferred_count = 0;
  for (const std::string& network :
       ListDeferredNetworks(topology.addresses, running_addresses, ports)) {
    deferred_count += missing_networks.erase(network);
  }
  PermanentNeighbors(topology.addresses, location, record.device_index).AddEntries();
  std::string commands;
  // Additions come first, so that no address is without a route while its prefix changes length.
  // Of several ports' routes for one network, Linux uses the first.
  for (const std::string& network : missing_networks) commands += format_command("append", network);
  commands += deletions;
  if (!commands.empty()) RunIprouteCommand({"ip", "-batch", "-"}, commands);
  return deferred_count == 0;
}

bool HasHostRoute(const std::string& device_name, const std::string& network) {
  return std::ranges::any_of(ListInstalledRoutes(), [&](const InstalledRoute& route) {
    return route.network == network && route.device_name == device_name;
  });
}

}  // namespace suvi
