#include "forwarding_bench.h"

#include <fmt/core.h>

#include <atomic>
#include <deque>

#include "base/system_time.h"
#include "bench_host.h"
#include "bench_support.h"
#include "bound_socket.h"
#include "core/wire/datagram.h"
#include "management/launch/cpu_assignment.h"
#include "management/topology/placement.h"

namespace suvi {
namespace {

using std::chrono::milliseconds;

// Each neighbor of the switch under test carries this fraction of its load.
constexpr uint32_t kPairCount = 8;
// High enough that no shaper limits the rate.
constexpr Rate kLinkRate = Rate::FromBitsPerSecond(10e9);
constexpr Duration kWarmUpTime = milliseconds(500);
constexpr Duration kBatchInterval = std::chrono::microseconds(100);
constexpr Duration kHostThreadInterval = std::chrono::microseconds(50);

struct Throughput {
  double per_second = 0;
  double per_cpu_second = 0;
};

// Gives the last processor to the process or thread under test, and the others to all the rest.
class CpuPartition {
 public:
  CpuPartition() { SetAffinity(0, std::span(cpus_).first(std::max<size_t>(cpus_.size() - 1, 1))); }
  CpuPartition(const CpuPartition&) = delete;
  CpuPartition& operator=(const CpuPartition&) = delete;
  ~CpuPartition() { SetAffinity(0, cpus_); }

  void Isolate(pid_t pid) const { SetAffinity(pid, std::span(cpus_).last(1)); }

 private:
  std::vector<int> cpus_ = ListAllowedCpus();
};

// Host N sends to host N + kPairCount, through one tier of transit switches. The tier of `role` has
// one switch, named after the role.
Topology BuildTopology(const std::string& role, const ForwardingOptions& options) {
  Topology topology{.settings = options.settings};
  if (!options.settings.probe_period) topology.settings.probe_period = milliseconds(10);
  if (!options.settings.batch_interval) topology.settings.batch_interval = kBatchInterval;
  for (const std::string tier : {"ingress", "egress", "transit"}) {
    const SwitchId tor_count = topology.switches.size();
    const uint32_t switch_count = tier == role ? 1 : kPairCount;
    for (uint32_t index = 0; index < switch_count; ++index) {
      const SwitchId id =
          AddSwitch(topology, tier == role ? tier : fmt::format("{}-{}", tier, index),
                    tier == "transit" ? 0 : kPairCount / switch_count, kLinkRate);
      if (tier != "transit") continue;
      for (SwitchId tor = 0; tor < tor_count; ++tor) {
        AddLink(topology, tor, id, kLinkRate, Duration::zero());
      }
    }
  }
  AssignHostAddresses(topology);
  PlaceSwitches(topology, {&kLoopbackAddress, 1}, options.base_port);
  return topology;
}

Throughput MeasureSwitch(const std::string& role, size_t payload_size,
                         const ForwardingOptions& options, const CpuPartition& cpus) {
  const ScopedFabric fabric(BuildTopology(role, options));
  const Topology& topology = fabric->topology();
  SwitchId id = 0;
  while (topology.switches[id].name != role) ++id;
  const pid_t pid = fabric->GetProcessStatus(id).pid;
  cpus.Isolate(pid);

  std::deque<BenchHost> hosts;
  for (HostIndex host = 0; host < 2 * kPairCount; ++host) {
    const HostLoad load{host + kPairCount, payload_size, options.flow_count / kPairCount};
    hosts.emplace_back(fabric.ConnectHost(host), topology, host,
                       host < kPairCount ? std::optional(load) : std::nullopt);
  }
  SleepInterruptibly(milliseconds(100));
  std::vector<std::jthread> threads;
  for (BenchHost& host : hosts) threads.push_back(StartHostThread({&host}, kHostThreadInterval));
  const auto count_received_packets = [&hosts] {
    uint64_t count = 0;
    for (const BenchHost& host : hosts) {
      if (host.error_count() > 0) throw OperationError("a flow lost or reordered packets");
      count += host.received_count();
    }
    return static_cast<double>(count);
  };

  SleepInterruptibly(kWarmUpTime);
  const TimePoint start_time = GetMonotonicTime();
  const Duration start_cpu_time = GetCpuTime(pid);
  const double start_count = count_received_packets();
  SleepInterruptibly(options.duration);
  const double count = count_received_packets() - start_count;
  return {count / ToSeconds(GetMonotonicTime() - start_time),
          count / ToSeconds(GetCpuTime(pid) - start_cpu_time)};
}

// Returns the bytes per CPU-second of a thread that relays full-size messages. Its sources keep two
// receive calls' worth in flight, so that it neither idles nor finds its input out of the cache.
double MeasureRelay(const ForwardingOptions& options, const CpuPartition& cpus) {
  const uint32_t mtu = options.settings.underlay_mtu.value();
  std::atomic<int64_t> credit = 2 * BoundSocket::kSlotCount;
  BoundSocket relay(options.base_port, mtu);
  std::vector<std::jthread> threads;
  for (uint32_t index = 1; index <= 2 * kPairCount; ++index) {
    threads.emplace_back(
        [&, is_source = index > kPairCount, socket = BoundSocket(options.base_port + index, mtu)](
            const std::stop_token& stop_token) mutable {
          const std::vector<uint8_t> message(socket.max_send_size());
          while (!stop_token.stop_requested()) {
            if (is_source && credit > 0) {
              --credit;
              socket.Send(options.base_port, message);
            } else if (socket.Receive().empty()) {
              SleepUntil(GetMonotonicTime() + kHostThreadInterval);
            }
          }
        });
  }

  double bytes_per_cpu_second = 0;
  std::jthread([&] {
    cpus.Isolate(0);
    const TimePoint end_time = GetMonotonicTime() + options.duration;
    size_t byte_count = 0;
    for (size_t message_count = 0; GetMonotonicTime() < end_time;) {
      const std::span<const Bytes> messages = relay.Receive();
      // An empty socket also returns the credit for messages that overflowed it.
      credit = messages.empty() ? 2 * BoundSocket::kSlotCount : credit + messages.size();
      for (const Bytes message : messages) {
        relay.Send(options.base_port + 1 + message_count++ % kPairCount, message);
        byte_count += message.size();
      }
      if (messages.empty()) SleepUntil(GetMonotonicTime() + kHostThreadInterval);
    }
    bytes_per_cpu_second = static_cast<double>(byte_count) / ToSeconds(GetCpuTime(0));
  }).join();
  return bytes_per_cpu_second;
}

}  // namespace

void RunForwardingBench(const ForwardingOptions& options) {
  const CpuPartition cpus;
  constexpr const char* kRowFormat = "{:<8} {:>12} {:>9} {:>12} {:>16} {:>16} {:>9}\n";
  fmt::print(kRowFormat, "role", "underlay_mtu", "payload_B", "Mpackets/s", "Mpackets/cpu_s",
             "bound/cpu_s", "of_bound");
  for (const uint32_t underlay_mtu : options.underlay_mtus) {
    ForwardingOptions run_options = options;
    run_options.settings.underlay_mtu = underlay_mtu;
    const double bound_bytes_per_cpu_second = MeasureRelay(run_options, cpus);
    for (const size_t payload_size : options.payload_sizes) {
      // The bound carries the hosts' IP packets, and none of the fabric's own headers.
      const double bound =
          bound_bytes_per_cpu_second / static_cast<double>(payload_size + kUnderlayHeaderSize);
      for (const std::string& role : options.roles) {
        const Throughput packets = MeasureSwitch(role, payload_size, run_options, cpus);
        const auto format_millions = [](double value) {
          return fmt::format("{:.2f}", value / 1e6);
        };
        fmt::print(kRowFormat, role, underlay_mtu, payload_size,
                   format_millions(packets.per_second), format_millions(packets.per_cpu_second),
                   format_millions(bound),
                   fmt::format("{:.0f}%", 100 * packets.per_second / bound));
        std::fflush(stdout);
      }
    }
  }
}

}  // namespace suvi
