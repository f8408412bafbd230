#include "management/launch/machine.h"

#include <netinet/in.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "base/file_descriptor.h"
#include "core/config/values.h"
#include "core/link/size_discovery.h"
#include "core/wire/datagram.h"
#include "daemon/control/control_server.h"
#include "daemon/holder/holder_protocol.h"
#include "daemon/io/socket_calls.h"
#include "daemon/io/tap_queue_layout.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

// Three standard streams, the lock (twice), the custody file, the control socket, the UDP socket
// for deferrable probes, the listeners' epoll instance, and the heartbeat's socket, two timers and
// status file.
constexpr size_t kPermanentDescriptorCount = 13;
// Open only within one operation. Opening a TAP port needs the most: two namespaces and a socket.
// Others are a control client that replaces another, a handover's state file and a netlink socket.
constexpr size_t kTemporaryDescriptorCount = 3;
// `down` needs no more.
constexpr size_t kBaseDescriptorCount =
    kPermanentDescriptorCount + kTemporaryDescriptorCount + ControlServer::kMaxConnectionCount;
// A listener and its connection, and either the duplicates that a handover sends, or the next
// connection.
constexpr size_t kDescriptorsPerStreamPort = 4;
// The queues and the frame counter, their duplicates in a handover, an epoll instance, four netlink
// sockets and two namespaces.
constexpr size_t kDescriptorsPerTapPort = 2 * (kTapQueueCount + 1) + 7;
constexpr int kMinMtu = SizeDiscovery::kMinSize + kUnderlayHeaderSize;

// Without a usable route, it warns and returns the largest MTU: the route may return, and the link
// then finds its own size.
uint32_t GetRouteMtu(MachineAddress source, Endpoint destination) {
  const FileDescriptor udp_socket(
      CheckSystemCall(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  sockaddr_in address = ToSocketAddress({source, 0});
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  const std::string bind_operation = FormatIpv4Address(source) + " is not this machine's address";
  CheckSystemCall(bind(udp_socket.get(), generic_address, sizeof(address)), bind_operation.c_str());
  address = ToSocketAddress(destination);
  const std::string neighbor = FormatIpv4Address(destination.address);
  if (connect(udp_socket.get(), generic_address, sizeof(address)) != 0) {
    PrintWarning(fmt::format("no route to {}: {}", neighbor, std::strerror(errno)));
    return kLoopbackMtu;
  }
  int mtu = 0;
  socklen_t option_size = sizeof(mtu);
  CheckSystemCall(getsockopt(udp_socket.get(), IPPROTO_IP, IP_MTU, &mtu, &option_size), "IP_MTU");
  if (mtu >= kMinMtu) return mtu;
  PrintWarning(fmt::format("the route to {} has an MTU of {}, below {}", neighbor, mtu, kMinMtu));
  return kLoopbackMtu;
}

}  // namespace

std::vector<SwitchId> SelectLocalSwitches(const Topology& topology,
                                          std::optional<MachineAddress> machine) {
  const std::vector<MachineAddress> machines = ListMachines(topology);
  if (!machine && machines.size() > 1) {
    throw InputError(
        fmt::format("the topology spans {} machines; name this one, as in --machine {}",
                    machines.size(), FormatIpv4Address(machines.front())));
  }
  const MachineAddress address = machine.value_or(machines.front());
  std::vector<SwitchId> switches;
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    if (topology.switches[id].endpoint.address == address) switches.push_back(id);
  }
  if (switches.empty()) {
    throw InputError("the topology places no switch on machine " + FormatIpv4Address(address));
  }
  return switches;
}

size_t CountSwitchDescriptors(const TopologySwitch& node, size_t tap_port_count) {
  return kBaseDescriptorCount + node.links.size() + (node.host_ports.empty() ? 0 : kHolderCount) +
         kDescriptorsPerStreamPort * (node.host_ports.size() - tap_port_count) +
         kDescriptorsPerTapPort * tap_port_count;
}

size_t CountRequiredDescriptors(const Topology& topology, std::span<const SwitchId> switches) {
  size_t required_count = 0;
  for (const SwitchId id : switches) {
    const TopologySwitch& node = topology.switches[id];
    const size_t tap_port_count =
        std::ranges::count_if(node.host_ports, [](const auto& port) { return port.is_tap; });
    required_count = std::max(required_count, CountSwitchDescriptors(node, tap_port_count));
  }
  return required_count;
}

void RaiseDescriptorLimit(size_t required_count) {
  rlimit limit = {};
  CheckSystemCall(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  if (limit.rlim_max < required_count) {
    throw OperationError(
        fmt::format("{0} open files are needed, but the limit is {1}; raise it with "
                    "`ulimit -n {0}`",
                    required_count, limit.rlim_max));
  }
  limit.rlim_cur = limit.rlim_max;
  CheckSystemCall(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

void RequireFreeEndpoint(const SwitchConfig& config) {
  const FileDescriptor udp_socket(
      CheckSystemCall(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  const sockaddr_in address = ToSocketAddress(config.endpoint);
  const std::string operation =
      fmt::format("{} cannot bind UDP {}", config.name, FormatEndpoint(config.endpoint));
  CheckSystemCall(
      bind(udp_socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      operation.c_str());
}

uint32_t GetRouteMtu(const Topology& topology, std::span<const SwitchId> switches) {
  uint32_t mtu = kLoopbackMtu;
  std::set<MachineAddress> visited_addresses;
  for (const SwitchId id : switches) {
    const TopologySwitch& node = topology.switches[id];
    for (size_t port = 0; port < node.links.size(); ++port) {
      const Endpoint neighbor = topology.switches[GetNeighbor(topology, id, port)].endpoint;
      if (visited_addresses.insert(neighbor.address).second) {
        mtu = std::min(mtu, GetRouteMtu(node.endpoint.address, neighbor));
      }
    }
  }
  return mtu;
}

}  // namespace suvi
