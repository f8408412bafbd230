#include "sealing_bench.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/system_time.h"
#include "base/text_file.h"
#include "bench_host.h"
#include "bench_support.h"
#include "management/topology/placement.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPayloadSize = 1400;
constexpr Rate kLinkRate = Rate::FromBitsPerSecond(10e9);
constexpr Rate kOfferedRate = Rate::FromBitsPerSecond(2e9);
constexpr int kRoundCount = 3;
constexpr const char* kRowFormat = "{:>12} {:<22} {:>8} {:>20} {:>22}\n";

struct SealingCase {
  std::string_view name;
  size_t machine_count;
  bool has_key;
};

constexpr auto kCases = std::to_array<SealingCase>({
    {"one machine", 1, false},
    {"one machine, key", 1, true},
    {"two machines, checksum", 2, false},
    {"two machines, sealed", 2, true},
});

Topology BuildTopology(size_t machine_count, uint16_t base_port, const Settings& settings) {
  Topology topology{.settings = settings};
  topology.settings.probe_period = settings.probe_period.value_or(std::chrono::milliseconds(20));
  topology.settings.batch_interval =
      settings.batch_interval.value_or(std::chrono::microseconds(250));
  const SwitchId sender = AddSwitch(topology, "sender", 1, kLinkRate);
  const SwitchId receiver = AddSwitch(topology, "receiver", 1, kLinkRate);
  AddLink(topology, sender, receiver, kLinkRate, Duration::zero());
  AssignHostAddresses(topology);
  const std::array machines = {kLoopbackAddress, kLoopbackAddress + 1};
  PlaceSwitches(topology, std::span(machines).first(machine_count), base_port);
  return topology;
}

void MeasureCase(const SealingCase& sealing_case, const Topology& topology, Duration duration) {
  std::optional<ScopedFabric> other_machine;
  if (sealing_case.machine_count > 1) {
    other_machine.emplace(topology, topology.switches[1].endpoint.address, /*awaits_routes=*/false);
  }
  const ScopedFabric sending_fabric(topology, topology.switches[0].endpoint.address);
  const ScopedFabric& receiving_fabric = other_machine ? *other_machine : sending_fabric;
  BenchHost receiver(receiving_fabric.ConnectHost(1), topology, 1, std::nullopt);
  SleepInterruptibly(std::chrono::milliseconds(100));
  BenchHost sender(sending_fabric.ConnectHost(0), topology, 0,
                   HostLoad{1, kPayloadSize, 1, kOfferedRate});
  const std::jthread sending_thread = StartHostThread({&sender}, std::chrono::microseconds(100));
  const std::jthread receiving_thread =
      StartHostThread({&receiver}, std::chrono::microseconds(100));
  SleepInterruptibly(std::chrono::milliseconds(300));

  const std::array pids = {sending_fabric->GetProcessStatus(0).pid,
                           receiving_fabric->GetProcessStatus(1).pid};
  const std::array start_cpu_times = {GetCpuTime(pids[0]), GetCpuTime(pids[1])};
  const uint64_t start_count = receiver.received_count();
  SleepInterruptibly(duration);
  const double gigabits =
      8e-9 * static_cast<double>((receiver.received_count() - start_count) * kPayloadSize);
  if (receiver.error_count() > 0) throw OperationError("the flow lost or reordered packets");
  const auto format_cores = [&](size_t end) {
    return fmt::format("{:.3f}",
                       ToSeconds(GetCpuTime(pids[end]) - start_cpu_times[end]) / gigabits);
  };
  fmt::print(kRowFormat, topology.settings.underlay_mtu.value(), sealing_case.name,
             fmt::format("{:.2f}", gigabits / ToSeconds(duration)), format_cores(0),
             format_cores(1));
  std::fflush(stdout);
}

}  // namespace

void RunSealingBench(Duration duration, uint16_t base_port, const Settings& settings) {
  const fs::path key_path =
      fs::temp_directory_path() / fmt::format("switch-bench-{}.key", getpid());
  WriteTextFile(key_path, "a key for this benchmark only\n");
  fs::permissions(key_path, fs::perms::owner_read);
  fmt::print(kRowFormat, "underlay_mtu", "link", "Gbit/s", "sender_cores/Gbit/s",
             "receiver_cores/Gbit/s");
  for (int round = 0; round < kRoundCount; ++round) {
    for (const SealingCase& sealing_case : kCases) {
      Topology topology = BuildTopology(sealing_case.machine_count, base_port, settings);
      topology.settings.underlay_mtu = settings.underlay_mtu.value_or(1500);
      if (sealing_case.has_key) topology.key_files = {key_path};
      MeasureCase(sealing_case, topology, duration);
    }
  }
  fs::remove(key_path);
}

}  // namespace suvi
