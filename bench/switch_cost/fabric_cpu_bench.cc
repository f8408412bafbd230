#include "fabric_cpu_bench.h"

#include <fmt/core.h>
#include <sched.h>

#include <deque>
#include <functional>

#include "base/system_time.h"
#include "bench_host.h"
#include "bench_support.h"
#include "bound_fabric.h"
#include "management/launch/cpu_assignment.h"

namespace suvi {
namespace {

constexpr Duration kWarmUpTime = std::chrono::seconds(4);
// The bound has no windows to open and no tables to fill.
constexpr Duration kBoundWarmUpTime = std::chrono::seconds(1);
constexpr size_t kPayloadSize = 1400;
constexpr size_t kFrameSize = kPayloadSize + 42;

// Prints `phase` to standard error, with the time since the first call.
void ReportPhase(double load, std::string_view phase) {
  static const TimePoint start_time = GetMonotonicTime();
  fmt::print(stderr, "{:6.1f} s, load {:.2f}: {}\n", ToSeconds(GetMonotonicTime() - start_time),
             load, phase);
}

struct Usage {
  double core_count = 0;
  // Frames received, relative to the host links' rate.
  double achieved_load = 0;
};

// Every host sends to the host half the fabric away.
class PermutationHosts {
 public:
  PermutationHosts(const Topology& topology, double load, uint32_t flow_count,
                   const std::function<FileDescriptor(HostIndex)>& connect) {
    const size_t host_count = topology.addresses.host_count();
    for (HostIndex host = 0; host < host_count; ++host) {
      const HostLocation location = GetHostLocation(topology, host);
      const Rate link_rate = topology.switches[location.rack].host_ports[location.port].rate;
      total_bytes_per_second_ += link_rate.bytes_per_second();
      hosts_.emplace_back(
          connect(host), topology, host,
          HostLoad{static_cast<HostIndex>((host + host_count / 2) % host_count), kPayloadSize,
                   flow_count, Rate::FromBitsPerSecond(load * link_rate.bits_per_second())});
    }
    SleepInterruptibly(4 * topology.settings.probe_period.value());
    if (load == 0) return;
    std::vector<std::vector<BenchHost*>> groups(
        std::min(ListAllowedCpus().size(), topology.addresses.rack_count()));
    for (size_t host = 0; host < host_count; ++host) {
      groups[host * groups.size() / host_count].push_back(&hosts_[host]);
    }
    for (auto& group : groups) {
      threads_.push_back(StartHostThread(group, topology.settings.batch_interval.value()));
    }
  }

  // Measures the processes `pids` for `duration`.
  [[nodiscard]] Usage MeasureUsage(const std::vector<pid_t>& pids, Duration duration) const {
    const auto sum_cpu_seconds = [&pids] {
      Duration total{};
      for (const pid_t pid : pids) total += GetCpuTime(pid);
      return ToSeconds(total);
    };
    const TimePoint start_time = GetMonotonicTime();
    const double start_cpu_seconds = sum_cpu_seconds();
    const double start_byte_count = CountReceivedBytes();
    SleepInterruptibly(duration);
    const double seconds = ToSeconds(GetMonotonicTime() - start_time);
    return {(sum_cpu_seconds() - start_cpu_seconds) / seconds,
            (CountReceivedBytes() - start_byte_count) / seconds / total_bytes_per_second_};
  }

 private:
  [[nodiscard]] double CountReceivedBytes() const {
    uint64_t count = 0;
    for (const BenchHost& host : hosts_) {
      if (host.error_count() > 0) throw OperationError("a flow lost or reordered packets");
      count += host.received_count();
    }
    return static_cast<double>(count * kFrameSize);
  }

  double total_bytes_per_second_ = 0;
  std::deque<BenchHost> hosts_;
  std::vector<std::jthread> threads_;
};

struct FabricMeasurement {
  // With its automatic settings resolved.
  Topology topology;
  std::vector<BoundSwitchPlan> plans;
  Usage usage;
};

FabricMeasurement MeasureFabric(const FabricCpuOptions& options, double load) {
  ReportPhase(load, "starting the switches");
  const ScopedFabric fabric(options.topology);
  FabricMeasurement result{.topology = fabric->topology()};
  const PermutationHosts hosts(result.topology, load, options.flows_per_host,
                               [&](HostIndex host) { return fabric.ConnectHost(host); });
  ReportPhase(load, "measuring the switches");
  SleepInterruptibly(kWarmUpTime);

  std::vector<pid_t> pids;
  const TimePoint start_time = GetMonotonicTime();
  for (const SwitchId id : fabric->local_switches()) {
    pids.push_back(fabric->GetProcessStatus(id).pid);
    BoundSwitchPlan& plan = result.plans.emplace_back();
    sched_getaffinity(pids.back(), sizeof(plan.cpus), &plan.cpus);
    const SharedState state = fabric->GetSharedState(id);
    for (size_t port = 0; port < state.port_count(); ++port) {
      plan.link_bytes_per_second.push_back(
          static_cast<double>(state.GetWireCounters(port).tx_bytes.Get()));
    }
  }
  result.usage = hosts.MeasureUsage(pids, options.duration);
  const double seconds = ToSeconds(GetMonotonicTime() - start_time);
  for (const SwitchId id : fabric->local_switches()) {
    const SharedState state = fabric->GetSharedState(id);
    for (size_t port = 0; port < state.port_count(); ++port) {
      double& value = result.plans[id].link_bytes_per_second[port];
      value = (static_cast<double>(state.GetWireCounters(port).tx_bytes.Get()) - value) / seconds;
    }
  }
  ReportPhase(load, "stopping the switches");
  return result;
}

Usage MeasureBound(const FabricCpuOptions& options, double load, const FabricMeasurement& fabric,
                   Duration tick) {
  ReportPhase(load, "starting the bound");
  BoundFabric bound(fabric.topology, fabric.plans, tick);
  const PermutationHosts hosts(fabric.topology, load, options.flows_per_host,
                               [&](HostIndex host) { return bound.TakeHostConnection(host); });
  ReportPhase(load, "measuring the bound");
  SleepInterruptibly(kBoundWarmUpTime);
  const Usage usage = hosts.MeasureUsage(bound.pids(), options.duration);
  ReportPhase(load, "stopping the bound");
  return usage;
}

}  // namespace

void RunFabricCpuBench(const FabricCpuOptions& options) {
  fmt::print("{:>5} {:>9} {:>13} {:>15} {:>14} {:>12} {:>6}\n", "load", "achieved", "switch_cores",
             "bound_tick_ms", "bound_achieved", "bound_cores", "ratio");
  for (const double load : options.loads) {
    const FabricMeasurement fabric = MeasureFabric(options, load);
    std::vector<Duration> ticks = {fabric.topology.settings.batch_interval.value()};
    // Probes alone need only one datagram per link per probe period.
    if (load == 0) ticks.push_back(fabric.topology.settings.probe_period.value());
    for (const Duration tick : ticks) {
      const Usage bound = MeasureBound(options, load, fabric, tick);
      fmt::print("{:>5.2f} {:>9.3f} {:>13.2f} {:>15.2f} {:>14.3f} {:>12.2f} {:>6.2f}\n", load,
                 fabric.usage.achieved_load, fabric.usage.core_count, 1e3 * ToSeconds(tick),
                 bound.achieved_load, bound.core_count, fabric.usage.core_count / bound.core_count);
      std::fflush(stdout);
    }
  }
}

}  // namespace suvi
