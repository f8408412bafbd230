#include "management/launch/cpu_assignment.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/errors.h"

namespace suvi {
namespace {

// With fewer switches for each processor, the scheduler's freedom to move a busy switch is worth
// more than cache locality.
constexpr size_t kMinSwitchesPerPinnedCpu = 16;
// A processor may exceed the mean load by this factor to keep a placement group whole.
constexpr double kMaxCpuImbalance = 1.1;

}  // namespace

std::vector<int> ListAllowedCpus() {
  cpu_set_t mask;
  CheckSystemCall(sched_getaffinity(0, sizeof(mask), &mask), "sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

size_t CountStartThreads(size_t switch_count) {
  // Each takes about a millisecond.
  constexpr size_t kMinSwitchesPerThread = 32;
  return std::min(switch_count / kMinSwitchesPerThread, ListAllowedCpus().size());
}

bool ArePacked(size_t switch_count, size_t cpu_count) {
  return switch_count >= kMinSwitchesPerPinnedCpu * cpu_count;
}

std::vector<std::vector<int>> AssignCpus(const Topology& topology,
                                         std::span<const SwitchId> switches,
                                         const std::vector<int>& cpus) {
  std::vector<std::vector<int>> assignment(switches.size(), cpus);
  if (!ArePacked(switches.size(), cpus.size())) return assignment;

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
  constexpr long kMaxNiceIncrement = 19;
  if (!ArePacked(switches.size(), cpu_count)) return 0;
  const auto get_total_rate = [&](SwitchId other) {
    const TopologySwitch& node = topology.switches[other];
    double total = 0;
    for (const uint32_t link : node.links) total += topology.links[link].rate.bits_per_second();
    for (const HostPortConfig& port : node.host_ports) total += port.rate.bits_per_second();
    return std::max(total, 1.0);
  };
  const auto count_ports = [&](SwitchId other) {
    return std::max(static_cast<double>(topology.switches[other].port_count()), 1.0);
  };
  double max_rate = 0;
  double max_port_count = 0;
  for (const SwitchId other : switches) {
    max_rate = std::max(max_rate, get_total_rate(other));
    max_port_count = std::max(max_port_count, count_ports(other));
  }
  const double ratio =
      std::max(std::min(max_rate / get_total_rate(id), max_port_count / count_ports(id)), 1.0);
  return static_cast<int>(std::min(
      std::lround(std::log(ratio) / std::log(kWeightRatioPerNiceLevel)), kMaxNiceIncrement));
}

}  // namespace suvi
