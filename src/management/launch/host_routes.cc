#include "management/launch/host_routes.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <algorithm>
#include <set>

#include "base/text_file.h"
#include "core/config/values.h"
#include "daemon/io/permanent_neighbors.h"
#include "daemon/io/source_rules.h"
#include "management/launch/iproute.h"
#include "management/launch/wait_until.h"
#include "management/topology/servers.h"

namespace suvi {
namespace {

// Identifies the fabric's routes. It is above the metrics that DHCP clients and container runtimes
// use.
constexpr int kRouteMetric = 4096;

// Linux would join the IPv6 routes of several ports into a multipath route, if they had one metric.
int GetRouteMetric(IpPrefix network, int device_index) {
  return kRouteMetric + (network.address.is_ipv4() ? 0 : device_index);
}

struct InstalledRoute {
  IpPrefix network;
  int device_index = 0;
  uint32_t table = RT_TABLE_MAIN;
  int metric = 0;
  bool has_features = false;
};

std::vector<InstalledRoute> ListAllRoutes() {
  std::vector<InstalledRoute> routes;
  for (const auto& entry : RouteSocket().RequestDump(RTM_GETROUTE, rtmsg{})) {
    rtmsg header{};
    std::memcpy(&header, entry.data(), sizeof header);
    if (header.rtm_family != AF_INET && header.rtm_family != AF_INET6) continue;
    routes.push_back(
        {.network = {ReadAddress<rtmsg>(entry, RTA_DST, header.rtm_family), header.rtm_dst_len},
         .device_index = ReadAttribute<rtmsg, int>(entry, RTA_OIF),
         .table = ReadAttribute<rtmsg, uint32_t>(entry, RTA_TABLE),
         .metric = ReadAttribute<rtmsg, int>(entry, RTA_PRIORITY),
         .has_features =
             !FindAttribute(std::span(entry).subspan(sizeof header), RTA_METRICS).empty()});
  }
  return routes;
}

// Returns the fabric's routes in all tables, since the CNI plugin sbr moves them to another.
std::vector<InstalledRoute> ListInstalledRoutes() {
  std::vector<InstalledRoute> routes = ListAllRoutes();
  std::erase_if(routes, [](const InstalledRoute& route) {
    return route.metric != GetRouteMetric(route.network, route.device_index);
  });
  return routes;
}

// Returns the table that has the device's routes for the family of `network`.
uint32_t FindRouteTable(std::span<const InstalledRoute> routes, int device_index,
                        IpPrefix network) {
  uint32_t table = RT_TABLE_MAIN;
  for (const InstalledRoute& route : routes) {
    if (route.device_index != device_index ||
        route.network.address.is_ipv4() != network.address.is_ipv4()) {
      continue;
    }
    table = route.table;
    if (table == RT_TABLE_MAIN) break;
  }
  return table;
}

// Returns the host's default address of each family that the fabric has.
std::vector<IpAddress> ListHostAddresses(const AddressPlan& addresses, HostLocation host) {
  std::vector<IpAddress> list = {addresses.GetHostAddress(host)};
  if (addresses.has_ipv6()) list.push_back(addresses.GetIpv6HostAddress(host));
  return list;
}

// These two return a value of the family of `address`.
IpPrefix GetRackSubnet(const AddressPlan& addresses, RackId rack, IpAddress address) {
  if (!address.is_ipv4()) {
    return {addresses.GetPortPrefix({rack, 0}).address, addresses.rack_prefix_length6};
  }
  const int length = addresses.rack_prefix_length;
  return {addresses.GetGatewayAddress(rack) & GetNetmask(length), length};
}

std::string FormatGateway(const AddressPlan& addresses, HostLocation host, IpAddress address) {
  return FormatIpAddress(address.is_ipv4() ? addresses.GetGatewayAddress(host.rack)
                                           : addresses.GetIpv6GatewayAddress(host));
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

std::set<IpPrefix> ListRoutedNetworks(const Topology& topology, HostIndex host,
                                      const NamespacePorts& ports) {
  const AddressPlan& addresses = topology.addresses;
  const TapRecord& record = ports.at(host);
  std::set<IpPrefix> networks = {{addresses.network, addresses.GetFabricPrefixLength()}};
  if (addresses.has_ipv6()) networks.insert(addresses.GetIpv6FabricPrefix());
  const std::set<RackId> rail_racks =
      ports.size() > 1 ? ListRailRacks(topology, host) : std::set<RackId>();
  for (const IpAddress address : ListHostAddresses(addresses, GetHostLocation(topology, host))) {
    // A container's runtime gives it no other default route.
    if (!record.is_attached() || !record.attachment_id.empty()) {
      networks.insert({address.GetFirstOfPrefix(0), 0});
    }
    for (const RackId rack : rail_racks) networks.insert(GetRackSubnet(addresses, rack, address));
    // Unlike its IPv4 subnet, the port's own rack is not on its link.
    if (ports.size() > 1 && !address.is_ipv4()) {
      networks.insert(GetRackSubnet(addresses, GetHostLocation(topology, host).rack, address));
    }
  }
  // A prefix takes the rail of its owner, so that a dead ToR stops no other rail.
  std::set<RackId> other_rail_racks;
  for (const auto& [other_host, other_record] : ports) {
    if (other_host == host || !IsHostAddressActive(topology, other_host, other_record)) continue;
    other_rail_racks.merge(ListRailRacks(topology, other_host));
    other_rail_racks.insert(GetHostLocation(topology, other_host).rack);
  }
  other_rail_racks.erase(GetHostLocation(topology, host).rack);
  for (const RackId rack : rail_racks) other_rail_racks.erase(rack);
  for (const HostPrefix& prefix : addresses.prefixes) {
    if (!ports.contains(addresses.GetHostIndex(prefix.host))) {
      if (!other_rail_racks.contains(prefix.host.rack)) networks.insert(prefix.prefix());
    } else if (prefix.length == 0) {
      // The host that owns 0.0.0.0/0 or ::/0 is the fabric's way out.
      networks.erase(prefix.prefix());
    }
  }
  return networks;
}

// Returns the networks of `addresses` that overlap a prefix that one of `ports` is about to lose.
std::set<IpPrefix> ListDeferredNetworks(const AddressPlan& addresses,
                                        const AddressPlan& running_addresses,
                                        const NamespacePorts& ports) {
  std::set<IpPrefix> networks;
  for (const HostPrefix& lost : running_addresses.prefixes) {
    if (!ports.contains(running_addresses.GetHostIndex(lost.host)) ||
        std::ranges::count(addresses.prefixes, lost) != 0) {
      continue;
    }
    // The default route follows the removal of a prefix of length 0.
    networks.insert(lost.prefix());
    for (const HostPrefix& prefix : addresses.prefixes) {
      if (prefix.prefix().Contains(lost.address) || lost.prefix().Contains(prefix.address)) {
        networks.insert(prefix.prefix());
      }
    }
  }
  return networks;
}

std::set<IpPrefix> ListSources(const AddressPlan& addresses, HostLocation host) {
  std::set<IpPrefix> sources = {{addresses.GetHostAddress(host), 32}};
  if (addresses.has_ipv6()) sources.insert(addresses.GetPortPrefix(host));
  for (const std::vector<HostPrefix>* list : {&addresses.prefixes, &addresses.sources}) {
    for (const HostPrefix& prefix : *list) {
      if (prefix.host == host) sources.insert(prefix.prefix());
    }
  }
  return sources;
}

// A rule for all sources would also match an unbound socket, and take it from its destination's
// rail. These prefixes cover the same addresses, apart from those that no IPv4 packet has.
std::set<IpPrefix> ExcludeUnboundSockets(std::set<IpPrefix> sources) {
  if (sources.erase(ParseIpPrefix("0.0.0.0/0")) > 0) {
    for (int length = 1; length <= 8; ++length) {
      sources.insert({Ipv4Address{1} << (32 - length), length});
    }
  }
  // An IPv6 rule with any longer prefix needs a source.
  if (sources.erase(ParseIpPrefix("::/0")) > 0) {
    sources.insert({ParseIpPrefix("::/1"), ParseIpPrefix("8000::/1")});
  }
  return sources;
}

// Returns false as ReconcileHostPort does.
bool ReconcileSourceRules(const Topology& topology, const AddressPlan& running_addresses,
                          HostIndex host, const NamespacePorts& ports) {
  const HostLocation location = GetHostLocation(topology, host);
  std::set<IpPrefix> sources;
  if (ports.size() > 1) sources = ListSources(topology.addresses, location);
  const size_t lasting_count = sources.size();
  if (ports.size() > 1) sources.merge(ListSources(running_addresses, location));
  SetSourceRules(ports.at(host).device_index, ExcludeUnboundSockets(sources));
  return sources.size() == lasting_count;
}

// Linux accepts packets for a new IPv6 address only once a work queue has added this route.
void WaitForLocalRoute(IpAddress address) {
  constexpr Duration kTimeout = std::chrono::seconds(10);
  WaitUntil(kTimeout, [&] {
    return std::ranges::any_of(ListAllRoutes(), [&](const InstalledRoute& route) {
      return route.network == IpPrefix{address, address.bit_count()};
    });
  });
}

// These four append commands for `ip -batch`. The first also sets the device up.
void AddAddressCommands(const AddressPlan& running_addresses, HostLocation host,
                        const TapRecord& record, std::string& commands) {
  const size_t previous_size = commands.size();
  for (const IpAddress address : ListHostAddresses(running_addresses, host)) {
    if (HasActiveAddress(record.device_name, address)) continue;
    if (address.is_ipv4()) {
      commands += fmt::format("link set dev lo up\naddress replace {}/{} dev {}\n",
                              FormatIpAddress(address), running_addresses.rack_prefix_length,
                              record.device_name);
      continue;
    }
    // The address and the routes are static, and no other station is on the link. The address
    // outlasts the device's down state, as do the packets for it.
    for (const auto& [name, value] :
         {std::pair("accept_ra", "0"), std::pair("accept_dad", "0"),
          std::pair("keep_addr_on_down", "1"), std::pair("disable_ipv6", "0")}) {
      WriteTextFile(fmt::format("/proc/sys/net/ipv6/conf/{}/{}", record.device_name, name), value);
    }
    commands += fmt::format("address replace {}/{} dev {} nodad\n", FormatIpAddress(address),
                            AddressPlan::kPortPrefixLength, record.device_name);
  }
  if (commands.size() == previous_size) return;
  commands += fmt::format("link set dev {} up\n", record.device_name);
}

void AddPortTableCommands(const AddressPlan& running_addresses, HostLocation host,
                          const TapRecord& record, std::string& commands) {
  commands += fmt::format("link set dev {} group {}\n", record.device_name, kPortDeviceGroup);
  for (const IpAddress address : ListHostAddresses(running_addresses, host)) {
    commands += fmt::format("route replace default via {} dev {} onlink table {} features ecn\n",
                            FormatGateway(running_addresses, host, address), record.device_name,
                            GetPortTable(record.device_index));
  }
}

// Without ECN, only a lost packet can tell CUBIC that its packets wait in the ToR. As a feature of
// the port's routes, it leaves an attached namespace's other connections unchanged. The kernel adds
// its own route for the rack with the address, and again whenever the device comes up.
void AddRackRouteCommands(const Topology& topology, HostIndex host, const TapRecord& record,
                          std::string& commands) {
  const HostLocation location = GetHostLocation(topology, host);
  const Ipv4Address address = topology.addresses.GetHostAddress(location);
  const IpPrefix subnet = GetRackSubnet(topology.addresses, location.rack, address);
  std::vector<InstalledRoute> routes = ListAllRoutes();
  std::erase_if(routes, [&](const InstalledRoute& route) {
    return route.table != RT_TABLE_MAIN || route.network != subnet || route.metric != 0 ||
           route.device_index != record.device_index;
  });
  if (!IsHostAddressActive(topology, host, record)) routes = {InstalledRoute()};
  if (routes.empty() || routes.front().has_features) return;
  // `route replace` could take the route of another port in the same rack.
  const std::string route = fmt::format("{} dev {}", FormatIpPrefix(subnet), record.device_name);
  if (!routes.back().has_features) {
    commands += fmt::format("route append {} proto kernel scope link src {} features ecn\n", route,
                            FormatIpv4Address(address));
  }
  commands += fmt::format("route delete {}\n", route);
}

// Returns false as ReconcileHostPort does.
bool AddRouteCommands(const Topology& topology, const AddressPlan& running_addresses,
                      HostIndex host, const NamespacePorts& ports, std::string& commands) {
  const TapRecord& record = ports.at(host);
  const HostLocation location = GetHostLocation(topology, host);
  const std::vector<InstalledRoute> routes = ListInstalledRoutes();
  const auto find_table = [&](IpPrefix network) {
    return FindRouteTable(routes, record.device_index, network);
  };
  const auto format_command = [&](std::string_view verb, IpPrefix network, uint32_t table) {
    return fmt::format("route {} {} via {} dev {} metric {} table {} features ecn\n", verb,
                       FormatIpPrefix(network),
                       FormatGateway(topology.addresses, location, network.address),
                       record.device_name, GetRouteMetric(network, record.device_index), table);
  };
  const std::set<IpPrefix> networks = ListRoutedNetworks(topology, host, ports);
  std::set<IpPrefix> missing_networks = networks;
  std::string deletions;
  for (const InstalledRoute& route : routes) {
    const bool is_needed = networks.contains(route.network);
    if (route.device_index == record.device_index) {
      missing_networks.erase(route.network);
      if (!is_needed) deletions += format_command("delete", route.network, route.table);
    } else if (is_needed && route.table == find_table(route.network) &&
               std::ranges::none_of(ports, [&](const auto& port) {
                 return port.second.device_index == route.device_index;
               })) {
      throw OperationError(fmt::format(
          "the namespace already routes {} to device {}, which is not a port of this fabric",
          FormatIpPrefix(route.network),
          FindDeviceName({.device_index = route.device_index}).value_or("")));
    }
  }
  // `suvi apply` has yet to give the ToR IPv6.
  size_t deferred_count = std::erase_if(missing_networks, [&](IpPrefix network) {
    return !network.address.is_ipv4() && !running_addresses.has_ipv6();
  });
  for (const IpPrefix network :
       ListDeferredNetworks(topology.addresses, running_addresses, ports)) {
    deferred_count += missing_networks.erase(network);
  }
  // Additions come first, so that no address is without a route while its prefix changes length.
  // Of several ports' routes for one network, Linux uses the first.
  for (const IpPrefix network : missing_networks) {
    commands += format_command("append", network, find_table(network));
  }
  commands += deletions;
  return deferred_count == 0;
}

}  // namespace

bool HasActiveAddress(const std::string& device_name, IpAddress address) {
  ifaddrs* entries = nullptr;
  CheckSystemCall(getifaddrs(&entries), "getifaddrs");
  bool is_active = false;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_name != device_name || (entry->ifa_flags & IFF_UP) == 0 ||
        entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != GetAddressFamily(address)) {
      continue;
    }
    is_active |=
        address ==
        (address.is_ipv4()
             ? ntohl(reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr)
             : LoadIpv6Address(
                   reinterpret_cast<const sockaddr_in6*>(entry->ifa_addr)->sin6_addr.s6_addr));
  }
  freeifaddrs(entries);
  return is_active;
}

bool IsHostAddressActive(const Topology& topology, HostIndex host, const TapRecord& record) {
  return HasActiveAddress(record.device_name,
                          topology.addresses.GetHostAddress(GetHostLocation(topology, host)));
}

void ReconcileSourceRouting(const Topology& topology, const AddressPlan& running_addresses,
                            HostIndex host, const NamespacePorts& ports) {
  if (ports.size() == 1) return;
  std::string commands;
  AddAddressCommands(running_addresses, GetHostLocation(topology, host), ports.at(host), commands);
  AddPortTableCommands(running_addresses, GetHostLocation(topology, host), ports.at(host),
                       commands);
  RunIprouteCommand({"ip", "-batch", "-"}, commands);
  ReconcileSourceRules(topology, running_addresses, host, ports);
}

// The ToR writes the packets that wait as soon as the device is up. So the addresses precede that,
// and the routes follow it in the same process.
bool ReconcileHostPort(const Topology& topology, const AddressPlan& running_addresses,
                       HostIndex host, const NamespacePorts& ports) {
  const TapRecord& record = ports.at(host);
  const HostLocation location = GetHostLocation(topology, host);
  const bool had_ipv6_address =
      HasActiveAddress(record.device_name, running_addresses.GetIpv6HostAddress(location));
  std::string commands;
  AddAddressCommands(running_addresses, location, record, commands);
  if (ports.size() > 1) AddPortTableCommands(running_addresses, location, record, commands);
  AddRackRouteCommands(topology, host, record, commands);
  bool is_complete = AddRouteCommands(topology, running_addresses, host, ports, commands);
  is_complete &= ReconcileSourceRules(topology, running_addresses, host, ports);
  if (!commands.empty()) RunIprouteCommand({"ip", "-batch", "-"}, commands);
  PermanentNeighbors(topology.addresses, location, record.device_index).AddEntries();
  if (running_addresses.has_ipv6() && !had_ipv6_address) {
    WaitForLocalRoute(running_addresses.GetIpv6HostAddress(location));
  }
  return is_complete;
}

bool HasHostRoute(const std::string& device_name, IpPrefix network) {
  const auto device_index = static_cast<int>(if_nametoindex(device_name.c_str()));
  return std::ranges::any_of(ListInstalledRoutes(), [&](const InstalledRoute& route) {
    return route.network == network && route.device_index == device_index;
  });
}

}  // namespace suvi
