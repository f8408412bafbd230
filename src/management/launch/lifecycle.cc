#include "management/launch/lifecycle.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <csignal>
#include <cstdlib>
#include <map>
#include <thread>

#include "base/errors.h"
#include "base/parallel.h"
#include "base/text_file.h"
#include "core/config/settings_table.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/socket_calls.h"
#include "daemon/io/tap_device.h"
#include "daemon/space_reserve.h"
#include "management/launch/apply/port_changes.h"
#include "management/launch/cpu_assignment.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/holder_processes.h"
#include "management/launch/host_namespace.h"
#include "management/launch/machine.h"
#include "management/launch/readiness.h"
#include "management/launch/supervision_record.h"
#include "management/launch/supervisor.h"
#include "management/launch/switch_program.h"
#include "management/topology/core_count.h"
#include "management/topology/fabric_key.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

// Switches that exit in parallel. Each takes a descriptor, and the limit may be as low as 23.
constexpr size_t kKillBatchSize = 12;
// Bounds the space for a switch's configuration file and log.
constexpr size_t kTextFileAllowance = size_t{64} * 1024;
// For each host port: the custody and input of ordinary traffic. With less, hosts get backpressure.
constexpr size_t kPacketAllowance = size_t{256} * 1024;
// A check of one switch takes three system calls; a pidfd for each could exceed the descriptor
// limit. So a large fabric is checked less often, which keeps the cost below 4% of a core.
constexpr Duration kMinSupervisionInterval = std::chrono::milliseconds(10);
constexpr Duration kSupervisionIntervalPerSwitch = std::chrono::microseconds(125);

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
  StartLock start_lock(directory, /*process_name=*/"");
  start_lock.Acquire();
  SupervisionRecord::Remove(directory);
  const Launcher launcher(directory);
  // The names of TAP devices are those of the fabric's namespace.
  const NamespaceScope scope(launcher.FindNetworkNamespace());
  launcher.Stop();
  const size_t process_count = KillSwitches(directory);
  StopHolders(directory);
  RemoveTapPorts(directory);
  RemoveFabricDirectory(run_directory, directory);
  return process_count;
}

// The ports of dead ToRs stay open, so hosts' writes have succeeded.
void RequireNoWaitingInput(const Fabric& fabric) {
  const Topology& topology = fabric.topology();
  for (const SwitchId id : fabric.local_switches()) {
    const TopologySwitch& entry = topology.switches[id];
    if (entry.host_ports.empty()) continue;
    bool has_input = CountStoredPackets(fabric.directory(), entry.name, 0) > 0;
    for (size_t port = 0; port < entry.host_ports.size() && !has_input; ++port) {
      has_input = HasTapInputForDeadTor(
          fabric, topology.addresses.GetHostIndex({id, static_cast<HostPortIndex>(port)}));
    }
    if (!has_input) continue;
    throw OperationError(fmt::format(
        "{} is dead, and frames of its hosts wait for it; start the switches with `suvi fault "
        "restart`, or discard the frames with `suvi down`",
        entry.name));
  }
}

// Returns an empty, locked fabric directory. A fabric without a live switch or a packet is
// replaced.
std::pair<fs::path, DirectoryLock> ClaimDirectory(const fs::path& run_directory, size_t size) {
  for (;;) {
    fs::path directory = CreateFabricDirectory(run_directory, size);
    DirectoryLock lock(directory);
    if (lock.IsDirectoryRemoved()) continue;
    if (fs::is_empty(directory)) return {std::move(directory), std::move(lock)};
    if (HasLiveSwitch(directory)) {
      throw OperationError(fmt::format(
          "a fabric is already up in {}; stop it with `suvi down`, or use another --run-dir",
          run_directory.string()));
    }
    const std::optional<Fabric> fabric = FindIntactFabric(run_directory);
    if (const uint64_t packet_count = fabric ? CountHeldPackets(*fabric) : 0) {
      throw OperationError(
          fmt::format("the dead switches of {} hold {} accepted packets; start them with `suvi "
                      "fault restart`, or discard the packets with `suvi down`",
                      run_directory.string(), packet_count));
    }
    if (fabric) RequireNoWaitingInput(*fabric);
    RemoveFabric(run_directory, directory);
  }
}

// Resolves topology.settings, and returns the configurations of `switches`.
std::vector<SwitchConfig> ConfigureSwitches(Topology& topology,
                                            std::span<const SwitchId> switches) {
  const FabricKeys keys = ComputeFabricKeys(topology);
  topology.settings = ResolveSettings(topology, GetCoreCount());
  if (!topology.settings.underlay_mtu) {
    topology.settings.underlay_mtu = GetRouteMtu(topology, switches);
    ValidateSettings(topology.settings);
  }
  std::vector<SwitchConfig> configs = MakeSwitchConfigs(topology, keys[0], keys[1]);
  std::erase_if(configs, [&](const SwitchConfig& config) {
    return !std::binary_search(switches.begin(), switches.end(), config.id);
  });
  return configs;
}

// See kGraphFileName.
FileDescriptor LockGraphFile(const fs::path& directory) {
  const fs::path path = directory / kGraphFileName;
  FileDescriptor file(CheckSystemCall(open(path.c_str(), O_RDONLY | O_CLOEXEC), path.c_str()));
  CheckSystemCall(flock(file.get(), LOCK_EX | LOCK_NB), path.c_str());
  return file;
}

// Returns the local switches in an order that visits their `cpus` in turn.
std::vector<SwitchId> InterleaveByCpu(const Fabric& fabric,
                                      const std::vector<std::vector<int>>& cpus) {
  std::map<int, size_t> cpu_counts;
  std::vector<size_t> ranks(fabric.topology().switches.size());
  std::vector<SwitchId> switches = fabric.local_switches();
  for (size_t index = 0; index < switches.size(); ++index) {
    ranks[switches[index]] = cpu_counts[cpus[index].front()]++;
  }
  std::ranges::stable_sort(switches, {}, [&](SwitchId id) { return ranks[id]; });
  return switches;
}

void SpawnSwitches(const Fabric& fabric, const std::vector<SwitchId>& switches,
                   const StartOptions& options) {
  // Switches that open their sockets at once. A longer queue for the directory's lock makes each
  // of them sleep for it; see journal/fabric-start.md.
  constexpr size_t kMaxStartingCount = 64;
  RunOnThreads(
      std::min(CountStartThreads(switches.size()), kMaxStartingCount), switches.size(),
      [&](size_t index) {
        if (index >= kMaxStartingCount) WaitForSocket(fabric, switches[index - kMaxStartingCount]);
        fabric.GetProcess(switches[index]).Spawn(fabric.MakeSpawnOptions(switches[index]));
      },
      [&](size_t index) {
        if (options.on_progress) options.on_progress("spawning switches", index, switches.size());
      });
}

// Sends READY=1 to $NOTIFY_SOCKET, as sd_notify(3) specifies. A failure is ignored: a service
// manager that waits for the message has its own timeout.
void NotifyServiceManager() {
  constexpr std::string_view kMessage = "READY=1";
  const char* const variable = std::getenv("NOTIFY_SOCKET");
  if (variable == nullptr) return;
  std::string path = variable;
  if (path.starts_with('@')) path.front() = '\0';
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (ConnectUnixSocket(sender, path) == 0) send(sender.get(), kMessage.data(), kMessage.size(), 0);
}

}  // namespace

std::optional<Fabric> FindIntactFabric(const fs::path& run_directory) try {
  Fabric fabric = Fabric::Open(run_directory);
  // This throws if a state file has another layout.
  CountHeldPackets(fabric);
  return fabric;
} catch (const std::exception&) {
  return std::nullopt;
}

bool HasLiveSwitch(const fs::path& directory) {
  return std::ranges::any_of(SwitchProcess::ListNames(directory), [&](const std::string& name) {
    return SwitchProcess(directory, name).IsAlive();
  });
}

uint64_t CountHeldPackets(const Fabric& fabric) {
  uint64_t packet_count = 0;
  for (const SwitchId id : fabric.local_switches()) {
    packet_count += fabric.ReadCounters(id).GetInCustody();
  }
  return packet_count;
}

Fabric StartFabric(Topology topology, const StartOptions& options) {
  const std::vector<SwitchId> switches = SelectLocalSwitches(topology, options.machine);
  RaiseDescriptorLimit(CountRequiredDescriptors(topology, switches));
  const Topology file = topology;
  const std::vector<SwitchConfig> configs = ConfigureSwitches(topology, switches);
  const auto cpus = options.allows_pinning ? AssignCpus(topology, switches, ListAllowedCpus())
                                           : std::vector(switches.size(), ListAllowedCpus());
  size_t size = 0;
  for (const SwitchConfig& config : configs) {
    size += SharedState::GetSize(config) + kTextFileAllowance +
            config.host_ports.size() * kPacketAllowance;
  }

  const auto [directory, lock] = ClaimDirectory(options.run_directory, size);
  try {
    CreateFabricLink(options.run_directory, directory);
    // Otherwise a switch could take the port of another fabric's dead switch, and join that fabric.
    std::ranges::for_each(configs, RequireFreeEndpoint);
    if (IsOverflowPath(directory)) WriteTextFile(directory / kReserveFileName, "");
    RecordInstallation(directory);
    MarkNoTapRecords(directory);
    CreateHolders(directory);
    // Packed switches share this session, and their replacements inherit it from the launcher.
    Launcher(directory).Start(!ArePacked(switches.size(), ListAllowedCpus().size()));
    Fabric fabric = Fabric::Create(directory, topology, file, configs, cpus);
    for (const TapPort& tap : fabric.topology().taps) {
      const bool is_local = fabric.IsLocal(GetHostLocation(fabric.topology(), tap.host).rack);
      if (is_local) RecordTapPort(directory, tap.host, tap.device);
    }
    WaitForHolders(directory);
    if (options.on_created) options.on_created(directory);
    FileDescriptor barrier = LockGraphFile(directory);
    SpawnSwitches(fabric, InterleaveByCpu(fabric, cpus), options);
    lock.Release();
    WaitForSockets(fabric, options);
    ClearNoTapRecords(directory);
    barrier = {};
    WaitUntilReady(fabric, options);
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

void SuperviseFabric(Fabric fabric, const fs::path& run_directory,
                     const std::function<bool()>& should_stop) {
  const DirectoryLock lock(fabric.directory(), std::defer_lock);
  NotifyServiceManager();
  RunningPrograms programs(fabric.directory());
  std::optional<Supervisor> supervisor(std::in_place, fabric, programs);
  while (!lock.IsDirectoryRemoved() && !should_stop()) {
    if (fabric.IsOutdated()) {
      ReopenFabric(fabric);
      supervisor.emplace(fabric, programs);
    }
    supervisor->RespawnDeadProcesses();
    std::this_thread::sleep_for(std::max<Duration>(
        kMinSupervisionInterval, kSupervisionIntervalPerSwitch * fabric.local_switches().size()));
  }
  lock.Acquire();
  if (!lock.IsDirectoryRemoved()) RemoveFabric(run_directory, fabric.directory());
}

}  // namespace suvi
