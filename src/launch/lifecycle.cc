#include "launch/lifecycle.h"

#include <fmt/format.h>

#include <csignal>

#include "base/errors.h"
#include "config/resolve.h"
#include "config/settings_table.h"
#include "config/values.h"
#include "daemon/daemon_interface.h"
#include "launch/cpu_assignment.h"
#include "launch/fabric_directory.h"
#include "launch/machine.h"
#include "launch/wait_until.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

// Switches that exit in parallel. Each takes a descriptor, and the limit may be as low as 20.
constexpr size_t kKillBatchSize = 12;
// Switches whose problems an error message lists.
constexpr size_t kMaxListedSwitchCount = 8;
// Bounds the space for a switch's configuration file and log.
constexpr size_t kTextFileAllowance = size_t{64} * 1024;
constexpr std::chrono::seconds kSocketTimeout{60};

// Returns what keeps the switch from being ready, or nothing.
using ProblemFinder = std::string (*)(const Fabric&, SwitchId);

std::string FindStartProblem(const Fabric& fabric, SwitchId id) {
  return fabric.GetSharedState(id).counters().start_count.Get() == 0 ? "has not started" : "";
}

std::string FindRoutingProblem(const Fabric& fabric, SwitchId id) {
  const Topology& topology = fabric.topology();
  const SwitchCounters& counters = fabric.GetSharedState(id).counters();
  std::vector<std::string> neighbors;
  for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
    if (counters.links[port].is_up.Get() != 0) continue;
    const TopologySwitch& neighbor = topology.switches[GetNeighbor(topology, id, port)];
    neighbors.push_back(fmt::format("{} ({})", neighbor.name, FormatEndpoint(neighbor.endpoint)));
  }
  if (!neighbors.empty()) {
    const bool has_other_key = counters.ignored_datagrams[IgnoreReason::kAuthentication].Get() > 0;
    return fmt::format("has no link to {}{}", fmt::join(neighbors, ", "),
                       has_other_key ? "; a neighbor has another key file or topology" : "");
  }
  const uint64_t rack_count = counters.reachable_rack_count.Get();
  if (rack_count < topology.addresses.rack_count()) {
    return fmt::format("has routes to {} of {} racks", rack_count, topology.addresses.rack_count());
  }
  return counters.is_in_restart_fallback.Get() != 0 ? "is still in restart fallback" : "";
}

// Waits until each local switch has been seen without a problem. They need not be so at one
// instant: on a busy machine, one of thousands of links may always be under false suspicion.
void WaitForSwitches(const Fabric& fabric, const StartOptions& options, std::string_view phase,
                     Duration timeout, ProblemFinder find_problem) {
  std::vector<SwitchId> pending = fabric.local_switches();
  const size_t total_count = pending.size();
  std::vector<std::string> problems;
  const bool is_done = WaitUntil(timeout, [&] {
    problems.clear();
    std::erase_if(pending, [&](SwitchId id) {
      const std::string problem = find_problem(fabric, id);
      if (problem.empty()) return true;
      fabric.RequireAlive(id);
      problems.push_back(fabric.topology().switches[id].name + ' ' + problem);
      return false;
    });
    if (options.on_progress) options.on_progress(phase, total_count - pending.size(), total_count);
    return pending.empty();
  });
  if (is_done) return;
  if (problems.size() > kMaxListedSwitchCount) {
    problems.resize(kMaxListedSwitchCount);
    problems.emplace_back("...");
  }
  throw OperationError(fmt::format("{} of {} switches are not ready after {}:\n  {}",
                                   pending.size(), total_count, FormatDuration(timeout),
                                   fmt::join(problems, "\n  ")));
}

size_t KillSwitches(const fs::path& directory) {
  const std::vector<std::string> names = SwitchProcess::ListNames(directory);
  // Stopping all first frees the processors, which would otherwise reroute around each death.
  size_t process_count = 0;
  for (const std::string& name : names) {
    if (SwitchProcess(directory, name).SendSignal(SIGSTOP).is_open()) ++process_count;
  }
  std::array<FileDescriptor, kKillBatchSize> pidfds;
  for (size_t index = 0; index < names.size(); ++index) {
    FileDescriptor& pidfd = pidfds[index % pidfds.size()];
    WaitForExit(pidfd);
    pidfd = SwitchProcess(directory, names[index]).SendSignal(SIGKILL);
  }
  for (const FileDescriptor& pidfd : pidfds) WaitForExit(pidfd);
  return process_count;
}

// The caller holds the directory's lock.
size_t RemoveFabric(const fs::path& run_directory, const fs::path& directory) {
  const size_t process_count = KillSwitches(directory);
  RemoveTapPorts(directory);
  RemoveFabricLink(run_directory);
  fs::remove_all(directory);
  return process_count;
}

// Returns an empty, locked fabric directory. A fabric without a live switch is replaced.
std::pair<fs::path, DirectoryLock> ClaimDirectory(const fs::path& run_directory, size_t size) {
  for (;;) {
    fs::path directory = CreateFabricDirectory(run_directory, size);
    DirectoryLock lock(directory);
    if (lock.IsDirectoryRemoved()) continue;
    if (fs::is_empty(directory)) return {std::move(directory), std::move(lock)};
    for (const std::string& name : SwitchProcess::ListNames(directory)) {
      if (!SwitchProcess(directory, name).IsAlive()) continue;
      throw OperationError(fmt::format(
          "a fabric is already up in {}; stop it with `suvi down`, or use another --run-dir",
          run_directory.string()));
    }
    RemoveFabric(run_directory, directory);
  }
}

// Resolves topology.settings, and returns the configurations of `switches`.
std::vector<SwitchConfig> ConfigureSwitches(Topology& topology,
                                            std::span<const SwitchId> switches) {
  const FabricKey key = ComputeFabricKey(topology);
  topology.settings = ResolveSettings(topology, GetCoreCount());
  if (!topology.settings.underlay_mtu) {
    topology.settings.underlay_mtu = GetRouteMtu(topology, switches);
    ValidateSettings(topology.settings);
  }
  std::vector<SwitchConfig> configs = MakeSwitchConfigs(topology, key);
  std::erase_if(configs, [&](const SwitchConfig& config) {
    return !std::binary_search(switches.begin(), switches.end(), config.id);
  });
  return configs;
}

}  // namespace

Fabric StartFabric(Topology topology, const StartOptions& options) {
  const std::vector<SwitchId> switches = SelectLocalSwitches(topology, options.machine);
  RaiseDescriptorLimit(CountRequiredDescriptors(topology, switches));
  const std::vector<SwitchConfig> configs = ConfigureSwitches(topology, switches);
  const auto cpus = options.allows_pinning ? AssignCpus(topology, switches, ListAllowedCpus())
                                           : std::vector(switches.size(), ListAllowedCpus());
  size_t size = 0;
  for (const SwitchConfig& config : configs) {
    size += SharedState::GetSize(config) + kTextFileAllowance;
  }

  const auto [directory, lock] = ClaimDirectory(options.run_directory, size);
  try {
    CreateFabricLink(options.run_directory, directory);
    Fabric fabric = Fabric::Create(directory, std::move(topology), configs, cpus);
    for (const TapPort& tap : fabric.topology().taps) {
      const bool is_local = fabric.IsLocal(GetHostLocation(fabric.topology(), tap.host).rack);
      if (is_local) RecordTapPort(directory, tap.host, tap.device);
    }
    for (size_t index = 0; index < switches.size(); ++index) {
      if (options.on_progress) options.on_progress("spawning switches", index, switches.size());
      fabric.SpawnSwitch(switches[index], /*creates_session=*/false);
    }
    lock.Release();
    WaitForSwitches(fabric, options, "opening sockets", kSocketTimeout, FindStartProblem);
    if (options.ready_timeout) {
      WaitForSwitches(fabric, options, "learning routes", *options.ready_timeout,
                      FindRoutingProblem);
    }
    return fabric;
  } catch (...) {
    lock.Acquire();
    if (lock.IsDirectoryRemoved()) throw OperationError("the fabric was stopped while it started");
    RemoveFabric(options.run_directory, directory);
    throw;
  }
}

size_t StopFabric(const fs::path& run_directory) {
  if (const auto directory = FindFabricDirectory(run_directory)) {
    const DirectoryLock lock(*directory);
    return lock.IsDirectoryRemoved() ? 0 : RemoveFabric(run_directory, *directory);
  }
  // A reboot empties tmpfs, but not the run directory.
  RemoveFabricLink(run_directory);
  return 0;
}

void SuperviseFabric(const Fabric& fabric, const fs::path& run_directory,
                     const std::function<bool()>& should_stop) {
  const DirectoryLock lock(fabric.directory());
  lock.Release();
  WaitUntil(Duration::max(), [&] { return lock.IsDirectoryRemoved() || should_stop(); });
  lock.Acquire();
  if (!lock.IsDirectoryRemoved()) RemoveFabric(run_directory, fabric.directory());
}

}  // namespace suvi
