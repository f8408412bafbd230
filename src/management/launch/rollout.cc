#include "management/launch/rollout.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "core/config/values.h"
#include "daemon/control/switch_config_json.h"
#include "daemon/io/port_storage.h"
#include "daemon/io/tap_device.h"
#include "management/client/control_client.h"
#include "management/launch/handover.h"
#include "management/launch/host_namespace.h"
#include "management/launch/last_path.h"
#include "management/launch/maintenance.h"
#include "management/launch/process_replacement.h"
#include "management/topology/config_json.h"
#include "management/topology/resolve.h"
#include "management/topology/topology_change.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

// A neighbor trusts a link again, and the copies that a handover lost are resent, within this time.
constexpr int kRecoveryPeriods = 3;

SwitchConfig ReadConfig(const Fabric& fabric, const std::string& name) {
  return ParseSwitchConfigJson(ReadTextFile(fabric.directory() / GetConfigFileName(name)));
}

// Counts what removing the host ports from `kept_port_count` on would delete from the files of the
// dead switch `name`: their input, and with the last port also the packets in custody.
uint64_t CountStoredPackets(const fs::path& directory, const std::string& name,
                            size_t kept_port_count) {
  if (!fs::exists(directory / GetCustodyFileName(name))) return 0;
  const MemoryMap map = MemoryMap::OpenFile(directory / GetStateFileName(name));
  const SharedState state(map.bytes());
  // These copies complete the commits that the death has interrupted, as the next process would.
  SwitchCounters counters = state.counters();
  ProcessCommits commits = state.process_commits();
  counters.RedoLastCommit();
  commits.RedoRefusals(counters);
  counters.refused[RefusalReason::kInputLost].Set(0);
  for (size_t port = kept_port_count; port < kMaxHostsPerRack; ++port) {
    const PortStorage storage{{}, commits, counters, static_cast<HostPortIndex>(port)};
    storage.DiscardStreamInput();
    storage.DiscardTapInput();
  }
  return counters.refused[RefusalReason::kInputLost].Get() +
         (kept_port_count == 0 ? counters.GetInCustody() : 0);
}

void RequireNoStoredPackets(const fs::path& directory, const std::string& name,
                            size_t kept_port_count) {
  const uint64_t packet_count = CountStoredPackets(directory, name, kept_port_count);
  if (packet_count == 0) return;
  throw OperationError(
      fmt::format("refusing to remove hosts: {0} is dead and stores {1} of their packets; run "
                  "`suvi restart {0}` first",
                  name, packet_count));
}

// The counters of a rack go with it, so its losses would leave no record.
void ReportLossesOfRemovedRacks(const Fabric& previous, const Topology& target) {
  for (const SwitchId id : previous.local_switches()) {
    if (id < target.addresses.rack_count()) continue;
    const SwitchCounters counters = previous.ReadCounters(id);
    if (counters.confirmed.Get() == counters.accepted.Get()) continue;
    PrintWarning(fmt::format("the removed {} had counted {} dropped and {} unconfirmed packets",
                             previous.topology().switches[id].name, counters.dropped.GetTotal(),
                             counters.unconfirmed.GetTotal() + counters.GetInCustody()));
  }
}

// Spawns the switches that have never run. The caller holds the DirectoryLock.
std::vector<SwitchId> SpawnNewSwitches(const Fabric& fabric) {
  std::vector<SwitchId> ids;
  for (const SwitchId id : fabric.local_switches()) {
    if (fabric.GetSharedState(id).counters().start_count.Get() != 0) continue;
    ids.push_back(id);
    if (fabric.GetProcess(id).IsAlive()) continue;
    Launcher(fabric.directory())
        .SpawnSwitch(fabric.topology().switches[id].name, fabric.MakeSpawnOptions(id),
                     SwitchProgram::kInstalled);
  }
  return ids;
}

}  // namespace

SwitchConfig ReadFirstConfig(const Fabric& fabric) {
  return ReadConfig(fabric, fabric.topology().switches[fabric.local_switches().front()].name);
}

std::vector<SwitchConfig> ListRunningConfigs(const Fabric& fabric) {
  std::vector<SwitchConfig> configs;
  for (const std::string& name : SwitchProcess::ListNames(fabric.directory())) {
    if (SwitchProcess(fabric.directory(), name).IsAlive())
      configs.push_back(ReadConfig(fabric, name));
  }
  return configs;
}

Rollout::Rollout(Transaction& transaction, Topology target, Topology file, const Rollout* undone)
    : transaction_(transaction),
      target_(std::move(target)),
      file_(std::move(file)),
      undone_(undone) {
  const SwitchConfig running = ReadFirstConfig(fabric());
  configs_ = MakeSwitchConfigs(target_, running.key);
  std::erase_if(configs_, [&](const SwitchConfig& config) {
    return config.endpoint.address != running.endpoint.address;
  });
  if (undone_ == nullptr) return;
  for (const SwitchId id : fabric().local_switches()) {
    previous_neighbors_[id] = ListUpNeighbors(fabric(), id);
  }
}

bool Rollout::IsTargetStored() const {
  return FormatTopologyJson(target_) == FormatTopologyJson(fabric().topology());
}

bool Rollout::IsOutdated(const SwitchConfig& config) const {
  return fabric().labels().FindSwitch(config.label) &&
         FormatSwitchConfigJson(ReadConfig(fabric(), config.name)) !=
             FormatSwitchConfigJson(config);
}

// A new link carries nothing until both its machines have applied the file, so it does not count.
void Rollout::RequireRemainingPaths(const Fabric& previous) const {
  const Withdrawal withdrawal = {.links = ListMissingLinks(previous.topology(), target_),
                                 .kept_rack_count = target_.addresses.rack_count()};
  if (withdrawal.links.empty()) return;
  if (const auto racks = FindDependentRacks(transaction_, previous, withdrawal)) {
    throw OperationError(fmt::format(
        "refusing to remove the last working path between {}; add or repair another first",
        *racks));
  }
}

void Rollout::Run(const ProgressHandler& on_progress) {
  WaitForRemovedHosts();
  RemoveUnlistedSwitches(on_progress);
  if (!IsTargetStored()) {
    const Fabric& previous = fabric();
    WaitForRemovedLinks(previous, StoreTarget());
    RemoveUnlistedSwitches(on_progress);
    ReportLossesOfRemovedRacks(previous, target_);
  }
  const DirectoryLock lock = transaction_.LockDirectory();
  const std::vector<SwitchId> new_switches = SpawnNewSwitches(fabric());
  // Many namespaces take seconds, for which a supervisor must not wait.
  lock.AcquireShared();
  lock.RequireDirectory();
  ReconcileHostNamespaces(fabric());
  lock.Release();

  for (const SwitchId id : new_switches) {
    const std::string& name = target_.switches[id].name;
    const bool has_started = transaction_.WaitUntil([&] {
      fabric().RequireAlive(id);
      return fabric().GetSharedState(id).counters().start_count.Get() != 0;
    });
    if (!has_started) throw OperationError(name + " did not start");
    on_progress(name, "started");
  }
  // ToRs come last, so that a new rack is reachable when they begin to accept packets for it.
  for (size_t index = configs_.size(); index-- > 0;) {
    const SwitchConfig& config = configs_[index];
    if (!IsOutdated(config)) continue;
    ReconfigureSwitch(config);
    on_progress(config.name, "reconfigured");
  }
  if (undone_ != nullptr) WaitForRestoredLinks();
}

const SwitchConfig* Rollout::FindNextConfig(const SwitchConfig& running) const {
  const auto next = std::ranges::find(configs_, running.name, &SwitchConfig::name);
  const bool is_same_switch = next != configs_.end() && next->label == running.label &&
                              next->endpoint.port == running.endpoint.port;
  return is_same_switch ? &*next : nullptr;
}

void Rollout::WaitForRemovedHosts() {
  const fs::path& directory = fabric().directory();
  for (const std::string& name : SwitchProcess::ListNames(directory)) {
    const SwitchProcess process(directory, name);
    if (!process.IsAlive() && CountStoredPackets(directory, name, 0) == 0) continue;
    const SwitchConfig config = ReadConfig(fabric(), name);
    const SwitchConfig* next = FindNextConfig(config);
    const size_t kept_port_count = next != nullptr ? next->host_ports.size() : 0;
    if (kept_port_count >= config.host_ports.size()) continue;
    std::string obstacle;
    const bool is_removable = transaction_.WaitUntil([&] {
      if (!process.IsAlive()) {
        RequireNoStoredPackets(directory, name, kept_port_count);
        return true;
      }
      RequireUnpaused(directory, name);
      ControlClient(directory, config.label)
          .SendRequest({{"command", "check_removal"}, {"kept_port_count", kept_port_count}})
          .at("obstacle")
          .get_to(obstacle);
      return obstacle.empty();
    });
    if (is_removable) continue;
    throw OperationError(fmt::format("refusing to remove hosts: after {}, {}",
                                     FormatDuration(transaction_.timeout()), obstacle));
  }
}

void Rollout::RemoveUnlistedSwitches(const ProgressHandler& on_progress) const {
  const fs::path& directory = fabric().directory();
  std::vector<std::string> names = SwitchProcess::ListNames(directory);
  for (const SwitchId id : fabric().local_switches()) {
    std::erase(names, fabric().topology().switches[id].name);
  }
  for (const std::string& name : std::vector(names)) {
    const bool is_alive = SwitchProcess(directory, name).IsAlive();
    if (!is_alive && CountStoredPackets(directory, name, 0) == 0) continue;
    const SwitchConfig config = ReadConfig(fabric(), name);
    if (FindNextConfig(config) != nullptr) {
      std::erase(names, name);
    } else if (!is_alive) {
      RequireNoStoredPackets(directory, name, 0);
    } else if (config.is_tor()) {
      // It refuses if a host has connected since the check, and then still needs the others.
      ControlClient(directory, config.label).SendRequest({{"command", "stop"}});
    }
  }
  for (const std::string& name : names) {
    const DirectoryLock lock = transaction_.LockDirectory();
    const SwitchProcess process(directory, name);
    WaitForExit(process.SendSignal(SIGKILL));
    process.RemoveFiles();
    RemoveCustodyFile(directory, name);
    fs::remove(directory / GetConfigFileName(name));
    fs::remove(directory / GetStateFileName(name));
    lock.Release();
    on_progress(name, "stopped");
  }
}

Duration Rollout::StoreTarget() {
  const DirectoryLock lock = transaction_.LockDirectory();
  for (const TapPort& tap : target_.taps) {
    const Endpoint endpoint = target_.switches[GetHostLocation(target_, tap.host).rack].endpoint;
    if (tap.host >= fabric().topology().addresses.host_count() &&
        endpoint.address == configs_.front().endpoint.address) {
      const NamespaceScope scope(Launcher(fabric().directory()).FindNetworkNamespace());
      RecordTapPort(fabric().directory(), tap.host, tap.device);
    }
  }
  const Duration settle_time =
      LeaseLinkDrains(transaction_, ListMissingLinks(fabric().topology(), target_));
  transaction_.SetFabric(fabric().StoreTopology(target_, file_, configs_));
  return settle_time;
}

// In this time, `suvi run` also notices the change.
void Rollout::WaitForRemovedLinks(const Fabric& previous, Duration settle_time) {
  const TimePoint end_time = GetMonotonicTime() + std::min(settle_time, transaction_.timeout());
  do {
    transaction_.SleepFor(std::min(end_time - GetMonotonicTime(),
                                   GetPathCheckInterval(previous.topology().settings)));
    if (undone_ == nullptr) RequireRemainingPaths(previous);
  } while (GetMonotonicTime() < end_time);
}

void Rollout::ReconfigureSwitch(const SwitchConfig& config) {
  ProcessReplacement replacement(transaction_, config.id);
  const SwitchProcess process = fabric().GetProcess(config.id);
  const bool restores_program =
      undone_ != nullptr && undone_->replaced_names_.contains(config.name);
  if (!process.IsAlive()) {
    RequireNoStoredPackets(fabric().directory(), config.name, config.host_ports.size());
    if (!restores_program || process.IsKeptDead()) return replacement.ConfigureDeadSwitch(config);
  }
  const SwitchConfig previous = ReadConfig(fabric(), config.name);
  replaced_names_.insert(config.name);
  try {
    replacement.StartProcess(
        restores_program ? SwitchProgram::kPrevious : SwitchProgram::kInstalled, &config);
    replacement.WaitForLinks();
    replacement.WatchProcess(kRecoveryPeriods * config.probe_period() + config.probe_round_trip);
  } catch (const std::exception& error) {
    // A rollback only starts a dead switch again, and never returns to the rejected configuration.
    if (undone_ != nullptr && process.IsAlive()) throw;
    throw OperationError(error.what() + replacement.RestorePreviousProgram(
                                            undone_ != nullptr ? &config : &previous));
  }
  if (restores_program && !Launcher(fabric().directory()).HasPreviousProgram(config.name)) {
    PrintWarning(config.name + " runs the installed program, because the launcher has died");
  }
}

void Rollout::WaitForRestoredLinks() {
  for (const SwitchId id : fabric().local_switches()) {
    const std::string& name = target_.switches[id].name;
    if (!undone_->replaced_names_.contains(name)) continue;
    std::vector<SwitchId> neighbors = previous_neighbors_.at(id);
    const auto are_links_up = [&] {
      neighbors = ListLostNeighbors(fabric(), id, neighbors);
      return neighbors.empty();
    };
    if (transaction_.WaitUntil(are_links_up)) continue;
    throw OperationError(fmt::format("{} has no link to {} after {}", name,
                                     target_.switches[neighbors.front()].name,
                                     FormatDuration(transaction_.timeout())));
  }
}

}  // namespace suvi
