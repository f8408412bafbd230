#include "launch/machine.h"

#include <netinet/in.h>
#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/file_descriptor.h"
#include "config/resolve.h"
#include "config/values.h"
#include "daemon/socket_calls.h"

namespace suvi {
namespace {

// With fewer switches for each processor, the scheduler's freedom to move a busy switch is worth
// more than cache locality.
constexpr size_t kMinSwitchesPerPinnedCpu = 16;
// A processor may exceed the mean load by this factor to keep a placement group whole.
constexpr double kMaxCpuImbalance = 1.1;
// Standard streams, the lock, the control socket and its clients; `down` needs no more.
constexpr size_t kBaseDescriptorCount = 20;
// A listener, its connection and a TAP device.
constexpr size_t kDescriptorsPerHostPort = 3;

uint32_t GetRouteMtu(Ipv4Address source, Endpoint destination) {
  const FileDescriptor udp_socket(
      CheckSystemCall(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  sockaddr_in address = ToSocketAddress({source, 0});
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  const std::string bind_operation = FormatIpv4Address(source) + " is not this machine's address";
  CheckSystemCall(bind(udp_socket.get(), generic_address, sizeof(address)), bind_operation.c_str());
  address = ToSocketAddress(destination);
  const std::string connect_operation = "no route to " + FormatIpv4Address(destination.address);
  CheckSystemCall(connect(udp_socket.get(), generic_address, sizeof(address)),
                  connect_operation.c_str());
  int mtu = 0;
  socklen_t option_size = sizeof(mtu);
  CheckSystemCall(getsockopt(udp_socket.get(), IPPROTO_IP, IP_MTU, &mtu, &option_size), "IP_MTU");
  return mtu;
}

}  // namespace

std::vector<SwitchId> SelectLocalSwitches(const Topology& topology,
                                          std::optional<Ipv4Address> machine) {
  const std::vector<Ipv4Address> machines = ListMachines(topology);
  if (!machine && machines.size() > 1) {
    throw InputError(
        fmt::format("the topology spans {} machines; name this one, as in --machine {}",
                    machines.size(), FormatIpv4Address(machines.front())));
  }
  const Ipv4Address address = machine.value_or(machines.front());
  std::vector<SwitchId> switches;
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    if (topology.switches[id].endpoint.address == address) switches.push_back(id);
  }
  if (switches.empty()) {
    throw InputError("the topology places no switch on machine " + FormatIpv4Address(address));
  }
  return switches;
}

std::vector<int> ListAllowedCpus() {
  cpu_set_t mask;
  CheckSystemCall(sched_getaffinity(0, sizeof(mask), &mask), "sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

std::vector<std::vector<int>> AssignCpus(const Topology& topology,
                                         std::span<const SwitchId> switches,
                                         const std::vector<int>& cpus) {
  std::vector<std::vector<int>> assignment(switches.size(), cpus);
  if (switches.size() < kMinSwitchesPerPinnedCpu * cpus.size()) return assignment;

  struct Group {
    size_t load = 0;
    std::vector<size_t> indexes;  // Into `switches`.
  };
  // A switch's work is roughly proportional to its ports.
  const auto get_load = [&](size_t index) {
    return topology.switches[switches[index]].port_count();
  };
  std::map<uint32_t, Group> groups;
  double max_cpu_load = 0;
  for (size_t index = 0; index < switches.size(); ++index) {
    Group& group = groups[topology.switches[switches[index]].placement_group];
    group.load += get_load(index);
    group.indexes.push_back(index);
    max_cpu_load += kMaxCpuImbalance * get_load(index) / cpus.size();
  }

  std::vector<size_t> cpu_loads(cpus.size());
  const auto find_least_loaded = [&] {
    return std::min_element(cpu_loads.begin(), cpu_loads.end()) - cpu_loads.begin();
  };
  const auto assign = [&](size_t index, size_t cpu_index) {
    assignment[index] = {cpus[cpu_index]};
    cpu_loads[cpu_index] += get_load(index);
  };
  // Whole groups go first, so that the switches of the others can fill the gaps.
  std::vector<size_t> remaining_indexes;
  for (const auto& [group_id, group] : groups) {
    const size_t cpu_index = find_least_loaded();
    const bool fits = cpu_loads[cpu_index] + group.load <= max_cpu_load;
    for (const size_t index : group.indexes) {
      fits ? assign(index, cpu_index) : remaining_indexes.push_back(index);
    }
  }
  for (const size_t index : remaining_indexes) assign(index, find_least_loaded());
  return assignment;
}

int GetNiceIncrement(const Topology& topology, std::span<const SwitchId> switches, SwitchId id,
                     size_t cpu_count) {
  constexpr double kWeightRatioPerNiceLevel = 1.25;  // sched(7)
  // Even a slow switch needs time for its probes.
  constexpr double kMaxWeightRatio = 4;
  if (switches.size() < kMinSwitchesPerPinnedCpu * cpu_count) return 0;
  const auto get_total_rate = [&](SwitchId other) {
    const TopologySwitch& node = topology.switches[other];
    double total = 0;
    for (const uint32_t link : node.links) total += topology.links[link].rate.bits_per_second();
    for (const HostPortConfig& port : node.host_ports) total += port.rate.bits_per_second();
    return std::max(total, 1.0);
  };
  double ratio = 1;
  const double own_rate = get_total_rate(id);
  for (const SwitchId other : switches) ratio = std::max(ratio, get_total_rate(other) / own_rate);
  return static_cast<int>(
      std::lround(std::log(std::min(ratio, kMaxWeightRatio)) / std::log(kWeightRatioPerNiceLevel)));
}

size_t CountRequiredDescriptors(const Topology& topology, std::span<const SwitchId> switches) {
  size_t required_count = 0;
  for (const SwitchId id : switches) {
    const TopologySwitch& node = topology.switches[id];
    required_count = std::max(required_count, kBaseDescriptorCount + node.links.size() +
                                                  kDescriptorsPerHostPort * node.host_ports.size());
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

uint32_t GetRouteMtu(const Topology& topology, std::span<const SwitchId> switches) {
  uint32_t mtu = kLoopbackMtu;
  std::set<Ipv4Address> visited_addresses;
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
