#include "management/launch/reconfiguration.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>

#include <csignal>

#include "base/text_file.h"
#include "core/config/values.h"
#include "daemon/control/switch_config_json.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/socket_calls.h"
#include "daemon/io/tap_device.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/handover.h"
#include "management/launch/host_namespace.h"
#include "management/launch/machine.h"
#include "management/launch/maintenance.h"
#include "management/launch/wait_until.h"
#include "management/topology/config_json.h"
#include "management/topology/fabric_key.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFileName = "fabric.applying";
// Routes settle within the failover promise's 10 probe periods.
constexpr int kDrainPeriods = 10;
// A neighbor trusts a link again, and the copies that a handover lost are resent, within this time.
constexpr int kRecoveryPeriods = 3;

FileDescriptor LockFabric(const fs::path& run_directory) {
  const fs::path path = Fabric::Open(run_directory).directory() / kLockFileName;
  FileDescriptor file(
      CheckSystemCall(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600), path.c_str()));
  if (flock(file.get(), LOCK_EX | LOCK_NB) < 0) {
    throw OperationError("another `suvi apply` is changing this fabric");
  }
  return file;
}

SwitchConfig ReadConfig(const Fabric& fabric, const std::string& name) {
  return ParseSwitchConfigJson(ReadTextFile(fabric.directory() / GetConfigFileName(name)));
}

// Returns the local switch of `fabric` that has the name in `config`.
std::optional<SwitchId> FindLocalSwitch(const Fabric& fabric, const SwitchConfig& config) {
  const std::optional<SwitchId> id = fabric.labels().FindSwitch(config.label);
  return id && fabric.IsLocal(*id) ? id : std::nullopt;
}

bool IsOutdated(const Fabric& fabric, const SwitchConfig& config) {
  return FindLocalSwitch(fabric, config) &&
         FormatSwitchConfigJson(ReadConfig(fabric, config.name)) != FormatSwitchConfigJson(config);
}

// Ends the switches that the stored topology no longer has. The caller holds the DirectoryLock.
std::vector<std::string> RemoveUnlistedSwitches(const Fabric& fabric) {
  std::vector<std::string> names = SwitchProcess::ListNames(fabric.directory());
  for (const SwitchId id : fabric.local_switches())
    std::erase(names, fabric.topology().switches[id].name);
  // `suvi run` has a lock file too.
  std::erase_if(names, [&](const std::string& name) {
    return !fs::exists(fabric.directory() / GetStateFileName(name));
  });
  for (const std::string& name : names) {
    const SwitchProcess process(fabric.directory(), name);
    WaitForExit(process.SendSignal(SIGKILL));
    process.RemoveFiles();
    fs::remove(fabric.directory() / GetConfigFileName(name));
    fs::remove(fabric.directory() / GetStateFileName(name));
  }
  return names;
}

// Spawns the switches that have never run. The caller holds the DirectoryLock.
std::vector<SwitchId> SpawnNewSwitches(const Fabric& fabric) {
  std::vector<SwitchId> ids;
  for (const SwitchId id : fabric.local_switches()) {
    if (fabric.GetSharedState(id).counters().start_count.Get() != 0) continue;
    ids.push_back(id);
    if (!fabric.GetProcess(id).IsAlive()) fabric.SpawnSwitch(id, /*creates_session=*/true);
  }
  return ids;
}

void RecordNewTapPorts(const Fabric& fabric, const Topology& target, Ipv4Address machine) {
  for (const TapPort& tap : target.taps) {
    if (tap.host >= fabric.topology().addresses.host_count() &&
        target.switches[GetHostLocation(target, tap.host).rack].endpoint.address == machine) {
      RecordTapPort(fabric.directory(), tap.host, tap.device);
    }
  }
}

// An interrupted reconfiguration can leave a link that it was removing in a switch, drained. If
// `config` has that link again, it must carry traffic as any new link does.
void UndrainRestoredLinks(const Fabric& fabric, const SwitchConfig& config) {
  const std::optional<SwitchId> id = FindLocalSwitch(fabric, config);
  if (!id) return;
  const SharedState state = fabric.GetSharedState(*id);
  for (const PortConfig& link : config.ports) {
    const std::optional<SwitchId> neighbor = fabric.labels().FindSwitch(link.neighbor_label);
    if (neighbor && FindLink(fabric.topology(), *id, *neighbor)) continue;
    if (const std::optional<PortIndex> port = state.FindPort(link.neighbor_label)) {
      state.GetWireControl(*port).is_drained.Set(false);
    }
  }
}

// Returns the ports in `config` of the links that are up under `previous`.
std::vector<PortIndex> ListUpPorts(const SwitchCounters& counters, const SwitchConfig& previous,
                                   const SwitchConfig& config) {
  std::vector<PortIndex> ports;
  for (size_t port = 0; port < config.ports.size(); ++port) {
    const auto link = std::ranges::find(previous.ports, config.ports[port].neighbor_label,
                                        &PortConfig::neighbor_label);
    if (link != previous.ports.end() &&
        counters.links[link - previous.ports.begin()].is_up.Get() != 0) {
      ports.push_back(port);
    }
  }
  return ports;
}

// Returns false, and changes nothing, if the switch runs.
bool ReconfigureDeadSwitch(const Fabric& fabric, const SwitchConfig& config,
                           const fs::path& config_file) {
  const DirectoryLock lock(fabric.directory());
  if (fabric.GetProcess(config.id).IsAlive()) return false;
  fs::rename(config_file, fabric.directory() / GetConfigFileName(config.name));
  fabric.GetSharedState(config.id).Reconfigure(config);
  return true;
}

void ReconfigureSwitch(const Fabric& fabric, const SwitchConfig& config, Duration timeout) {
  const SwitchConfig previous = ReadConfig(fabric, config.name);
  // The successor that a killed `suvi apply` has left may still rename its own file.
  const fs::path config_file = fabric.directory() / fmt::format("{}.next{}", config.name, getpid());
  WriteTextFile(config_file, FormatSwitchConfigJson(config));
  if (ReconfigureDeadSwitch(fabric, config, config_file)) return;

  const SwitchCounters& counters = fabric.GetSharedState(config.id).counters();
  std::vector<PortIndex> pending_ports = ListUpPorts(counters, previous, config);
  HandOverSwitch(fabric, config.id, timeout, config_file);
  const bool is_ready = WaitUntil(timeout, [&] {
    fabric.RequireAlive(config.id);
    std::erase_if(pending_ports, [&](PortIndex port) {
      const SwitchId neighbor = config.ports[port].neighbor;
      return counters.links[port].is_up.Get() != 0 ||
             (fabric.IsLocal(neighbor) &&
              fabric.GetProcessStatus(neighbor).state != SwitchState::kRunning);
    });
    return pending_ports.empty();
  });
  if (!is_ready) {
    throw OperationError(fmt::format("{} has its new configuration, but no link to {} after {}",
                                     config.name, config.ports[pending_ports.front()].neighbor_name,
                                     FormatDuration(timeout)));
  }
  std::this_thread::sleep_for(kRecoveryPeriods * config.probe_period() + config.round_trip);
}

}  // namespace

Reconfiguration::Reconfiguration(const fs::path& run_directory, Topology file,
                                 std::optional<Ipv4Address> machine)
    : lock_(LockFabric(run_directory)),
      fabric_(Fabric::Open(run_directory)),
      file_(std::move(file)),
      change_(PlanTopologyChange(fabric_.topology(), fabric_.ReadAppliedFile(), file_)),
      removed_links_(ListMissingLinks(fabric_.topology(), change_.target)) {
  const TopologySwitch& first = fabric_.topology().switches[fabric_.local_switches().front()];
  const Ipv4Address address = first.endpoint.address;
  if (machine && *machine != address) {
    throw InputError(fmt::format("--machine is {}, but the fabric in {} runs on {}",
                                 FormatIpv4Address(*machine), run_directory.string(),
                                 FormatIpv4Address(address)));
  }
  const FabricKey key = ComputeFabricKey(change_.target);
  if (key != ReadConfig(fabric_, first.name).key) {
    throw OperationError("changing the content of key_file needs `suvi down` and `suvi up`");
  }
  configs_ = MakeSwitchConfigs(change_.target, key);
  std::erase_if(configs_,
                [&](const SwitchConfig& config) { return config.endpoint.address != address; });
  if (configs_.empty()) {
    throw OperationError(
        fmt::format("the file leaves no switch on machine {}; stop it with `suvi down`",
                    FormatIpv4Address(address)));
  }
  for (const SwitchConfig& config : configs_) {
    if (IsOutdated(fabric_, config) &&
        SwitchProcess(fabric_.directory(), config.name).GetStatus().state == SwitchState::kPaused) {
      throw OperationError(
          fmt::format("{0} is paused; run `suvi fault resume {0}` first", config.name));
    }
  }
  RaiseDescriptorLimit(
      CountRequiredDescriptors(change_.target, SelectLocalSwitches(change_.target, address)));
  RequireFreeEndpoints();
  RequireUnusedHosts();
  RequireRemainingPaths();
}

size_t Reconfiguration::CountOutdatedSwitches() const {
  return std::ranges::count_if(
      configs_, [&](const SwitchConfig& config) { return IsOutdated(fabric_, config); });
}

void Reconfiguration::RequireFreeEndpoints() const {
  for (const SwitchConfig& config : configs_) {
    // A switch that an interrupted reconfiguration left running is stopped before this one starts.
    if (FindLocalSwitch(fabric_, config) ||
        SwitchProcess(fabric_.directory(), config.name).IsAlive())
      continue;
    const FileDescriptor udp_socket(
        CheckSystemCall(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
    const sockaddr_in address = ToSocketAddress(config.endpoint);
    const std::string operation =
        fmt::format("{} cannot bind UDP {}", config.name, FormatEndpoint(config.endpoint));
    CheckSystemCall(
        bind(udp_socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
        operation.c_str());
  }
}

void Reconfiguration::RequireUnusedHosts() const {
  for (const HostIndex host : fabric_.ListLocalHosts()) {
    if (host >= change_.target.addresses.host_count() &&
        (fabric_.IsHostConnected(host) || ReadTapRecord(fabric_.directory(), host))) {
      throw OperationError(fmt::format(
          "refusing to remove host {}: it has a client, a namespace or a TAP device", host));
    }
  }
}

// A new link carries nothing until both its machines have applied the file, so it does not count.
void Reconfiguration::RequireRemainingPaths() const {
  if (removed_links_.empty()) return;
  Topology topology = fabric_.topology();
  topology.addresses.first_hosts.resize(
      std::min(topology.addresses.rack_count(), change_.target.addresses.rack_count()) + 1);
  const UsableGraph before = ReadUsableGraph(fabric_);
  UsableGraph after = before;
  for (const uint32_t index : removed_links_) after.is_link_usable[index] = false;
  if (const auto racks = FindDisconnectedRacks(topology, before, after)) {
    throw OperationError(fmt::format(
        "refusing to remove the last working path between {} and {}; add or repair another first",
        topology.switches[(*racks)[0]].name, topology.switches[(*racks)[1]].name));
  }
}

// Returns the time in which the traffic leaves the links. In it, `suvi run` also notices the
// change.
Duration Reconfiguration::DrainRemovedLinks(const Fabric& previous) const {
  const Topology& topology = previous.topology();
  Duration longest_delay{};
  for (const uint32_t index : removed_links_) {
    const TopologyLink& link = topology.links[index];
    longest_delay = std::max(longest_delay, link.delay);
    for (const SwitchId id : link.switches) {
      if (!previous.IsLocal(id)) continue;
      const auto port = previous.FindPort(id, GetNeighbor(topology, id, link.GetPort(id)));
      if (port) previous.GetSharedState(id).GetWireControl(*port).is_drained.Set(true);
    }
  }
  return kDrainPeriods * topology.settings.probe_period.value() + 2 * longest_delay;
}

void Reconfiguration::Apply(Duration timeout, const ProgressHandler& on_progress) {
  const TopologySwitch& first = fabric_.topology().switches[fabric_.local_switches().front()];
  CheckSwitchProgram(fabric_.directory(), first.name, timeout);

  const DirectoryLock lock(fabric_.directory());
  if (lock.IsDirectoryRemoved()) throw OperationError("the fabric was stopped");
  std::vector<std::string> stopped_names = RemoveUnlistedSwitches(fabric_);
  if (FormatTopologyJson(change_.target) != FormatTopologyJson(fabric_.topology())) {
    for (const SwitchConfig& config : configs_) UndrainRestoredLinks(fabric_, config);
    RecordNewTapPorts(fabric_, change_.target, first.endpoint.address);
    const Fabric previous =
        std::exchange(fabric_, fabric_.StoreTopology(change_.target, file_, configs_));
    std::this_thread::sleep_for(DrainRemovedLinks(previous));
    std::ranges::copy(RemoveUnlistedSwitches(fabric_), std::back_inserter(stopped_names));
  }
  const std::vector<SwitchId> new_switches = SpawnNewSwitches(fabric_);
  ReconcileHostNamespaces(fabric_);
  lock.Release();

  for (const std::string& name : stopped_names) on_progress(name, "stopped");
  for (const SwitchId id : new_switches) {
    const std::string& name = fabric_.topology().switches[id].name;
    const bool has_started = WaitUntil(timeout, [&] {
      fabric_.RequireAlive(id);
      return fabric_.GetSharedState(id).counters().start_count.Get() != 0;
    });
    if (!has_started) throw OperationError(name + " did not start");
    on_progress(name, "started");
  }
  // ToRs come last, so that a new rack is reachable when they begin to accept packets for it.
  for (size_t index = configs_.size(); index-- > 0;) {
    const SwitchConfig& config = configs_[index];
    if (!IsOutdated(fabric_, config)) continue;
    ReconfigureSwitch(fabric_, config, timeout);
    on_progress(config.name, "reconfigured");
  }
}

}  // namespace suvi
