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
#include "management/launch/iproute.h"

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

std::set<std::string> ListRoutedNetworks(const AddressPlan& addresses, HostLocation host,
                                         bool needs_default_route) {
  std::set<std::string> networks = {FormatIpv4Network(GetFabricNetwork(addresses))};
  for (const HostPrefix& prefix : addresses.prefixes) {
    if (prefix.host != host) networks.insert(FormatIpv4Network({prefix.address, prefix.length}));
    // The host that owns 0.0.0.0/0 is the fabric's way out.
    if (prefix.length == 0) needs_default_route = false;
  }
  if (needs_default_route) networks.insert(FormatIpv4Network({0, 0}));
  return networks;
}

// Returns the networks of `addresses` that overlap a prefix that `host` is about to lose.
std::set<std::string> ListDeferredNetworks(const AddressPlan& addresses,
                                           const AddressPlan& running_addresses,
                                           HostLocation host) {
  std::set<std::string> networks;
  for (const HostPrefix& lost : running_addresses.prefixes) {
    if (lost.host != host || std::ranges::count(addresses.prefixes, lost) != 0) continue;
    // The default route follows the removal of 0.0.0.0/0.
    networks.insert(FormatIpv4Network({lost.address, lost.length}));
    for (const HostPrefix& prefix : addresses.prefixes) {
      if (((prefix.address ^ lost.address) & GetNetmask(std::min(prefix.length, lost.length))) ==
          0) {
        networks.insert(FormatIpv4Network({prefix.address, prefix.length}));
      }
    }
  }
  return networks;
}

}  // namespace

bool IsHostAddressActive(const Topology& topology, HostLocation host, const TapRecord& record) {
  ifaddrs* entries = nullptr;
  CheckSystemCall(getifaddrs(&entries), "getifaddrs");
  bool is_active = false;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    is_active |= entry->ifa_name == record.device_name && (entry->ifa_flags & IFF_UP) != 0 &&
                 address != nullptr && address->sin_family == AF_INET &&
                 ntohl(address->sin_addr.s_addr) == topology.addresses.GetHostAddress(host);
  }
  freeifaddrs(entries);
  return is_active;
}

void ActivateHostAddress(const Topology& topology, HostLocation host, const TapRecord& record) {
  PermanentNeighbors(topology.addresses, host, record.device_index).AddEntries();
  const Ipv4Address address = topology.addresses.GetHostAddress(host);
  const int prefix_length = topology.addresses.rack_prefix_length;
  // Without ECN, only a lost packet can tell CUBIC that its packets wait in the ToR. As a feature
  // of the port's routes, it leaves an attached namespace's other connections unchanged.
  RunIprouteCommand(
      {"ip", "-batch", "-"},
      fmt::format("link set dev lo up\nlink set dev {0} up\naddress replace {1}/{2} dev {0}\n"
                  "route replace {3} dev {0} proto kernel scope link src {1} features ecn\n",
                  record.device_name, FormatIpv4Address(address), prefix_length,
                  FormatIpv4Network({address & GetNetmask(prefix_length), prefix_length})));
}

bool ReconcileHostRoutes(const Topology& topology, const AddressPlan& running_addresses,
                         HostLocation host, const TapRecord& record) {
  const auto format_command = [&](std::string_view verb, const std::string& network) {
    return fmt::format("route {} {} via {} dev {} metric {} features ecn\n", verb, network,
                       FormatIpv4Address(topology.addresses.GetGatewayAddress(host.rack)),
                       record.device_name, kRouteMetric);
  };
  std::set<std::string> missing_networks =
      ListRoutedNetworks(topology.addresses, host, !record.is_attached());
  std::string deletions;
  for (const InstalledRoute& route : ListInstalledRoutes()) {
    const bool is_needed = missing_networks.erase(route.network) != 0;
    if (route.device_name == record.device_name) {
      if (!is_needed) deletions += format_command("delete", route.network);
    } else if (is_needed) {
      // Linux routes by destination, so one port's replies would leave by the other.
      throw OperationError(fmt::format(
          "the namespace already routes {} to device {}; a namespace takes one host port",
          route.network, route.device_name));
    }
  }
  size_t deferred_count = 0;
  for (const std::string& network :
       ListDeferredNetworks(topology.addresses, running_addresses, host)) {
    deferred_count += missing_networks.erase(network);
  }
  PermanentNeighbors(topology.addresses, host, record.device_index).AddEntries();
  std::string commands;
  // Additions come first, so that no address is without a route while its prefix changes length.
  for (const std::string& network : missing_networks) commands += format_command("add", network);
  commands += deletions;
  if (!commands.empty()) RunIprouteCommand({"ip", "-batch", "-"}, commands);
  return deferred_count == 0;
}

}  // namespace suvi
