#include "management/launch/apply/rollout.h"

#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/parallel.h"
#include "base/text_file.h"
#include "core/config/values.h"
#include "core/custody/custody_layout.h"
#include "daemon/control/switch_config_json.h"
#include "management/client/control_client.h"
#include "management/launch/apply/handover_waves.h"
#include "management/launch/apply/live_update.h"
#include "management/launch/apply/port_changes.h"
#include "management/launch/apply/prefix_moves.h"
#include "management/launch/apply/stopped_switches.h"
#include "management/launch/apply/switch_moves.h"
#include "management/launch/cpu_assignment.h"
#include "management/launch/generation.h"
#include "management/launch/host_namespace.h"
#include "management/launch/maintenance/handover.h"
#include "management/launch/maintenance/last_path.h"
#include "management/launch/maintenance/maintenance.h"
#include "management/topology/config_json.h"
#include "management/topology/resolve.h"
#include "management/topology/topology_change.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

// A new process has stopped hashing, and the copies that its handover lost are resent, within this
// time. An earlier handover could lose the same packets again; see journal/live-reconfiguration.md.
constexpr int kRecoveryPeriods = 10;
// The previous owner of a prefix has this long to answer the last packets that it got as the owner.
constexpr int kReplyPeriods = 10;
// Above the smallest input file of a host port, and above the custody file of an idle ToR.
constexpr size_t kInitialFileSize = 192 << 10;
// For a switch's log and lock file, and the unused ends of its files' last pages.
constexpr size_t kSmallFilesSize = 16 << 10;

SwitchConfig ReadConfig(const Fabric& fabric, const std::string& name) {
  return ParseSwitchConfigJson(ReadTextFile(fabric.directory() / GetConfigFileName(name)));
}

// Returns nothing if the ToR of `host` is remote.
std::optional<SwitchConfig> ReadTorConfig(const Fabric& fabric, HostIndex host) {
  const RackId rack = GetHostLocation(fabric.topology(), host).rack;
  if (!fabric.IsLocal(rack)) return std::nullopt;
  return ReadConfig(fabric, fabric.topology().switches[rack].name);
}

// The counters of a rack go with it, so its losses would leave no record.
void ReportLossesOfRemovedRacks(const Fabric& previous, const Topology& target) {
  const std::vector<SwitchId> moved_ids = ListMovedSwitches(previous.topology(), target);
  for (const SwitchId id : previous.local_switches()) {
    if (id >= previous.topology().addresses.rack_count()) break;
    if (id < target.addresses.rack_count() && std::ranges::count(moved_ids, id) == 0) continue;
    const SwitchCounters counters = previous.ReadCounters(id);
    if (counters.confirmed.Get() == counters.accepted.Get()) continue;
    PrintWarning(fmt::format("the removed {} had counted {} dropped and {} unconfirmed packets",
                             previous.topology().switches[id].name, counters.dropped.GetTotal(),
                             counters.unconfirmed.GetTotal() + counters.GetInCustody()));
  }
}

// Spawns the switches that have never run, or that a rollout has stopped. Returns the start count
// that each had. The caller holds the DirectoryLock.
std::map<SwitchId, uint64_t> SpawnNewSwitches(Transaction& transaction) {
  const Fabric& fabric = transaction.fabric();
  std::map<SwitchId, uint64_t> start_counts;
  for (const SwitchId id : fabric.local_switches()) {
    SwitchCounters& counters = fabric.GetSharedState(id).counters();
    if (counters.start_count.Get() != 0 && fabric.GetProcess(id).WasSpawned()) continue;
    const auto lock = transaction.LockStart(fabric.topology().switches[id].name);
    if (fabric.GetProcess(id).IsAlive()) {
      start_counts[id] = 0;
      continue;
    }
    start_counts[id] = counters.start_count.Get();
    ClearGauges(counters);
    Launcher(fabric.directory())
        .SpawnSwitch(fabric.topology().switches[id].name, fabric.MakeSpawnOptions(id),
                     SwitchProgram::kInstalled);
  }
  return start_counts;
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

struct Rollout::Handover {
  Handover(Transaction& transaction, const SwitchConfig& next_config)
      : config(next_config), replacement(transaction, config.id) {}

  const SwitchConfig& config;
  ProcessReplacement replacement;
  SwitchConfig previous_config;
  // When its links had returned.
  TimePoint link_time;
};

Rollout::Rollout(Transaction& transaction, const Fabric& finished, Topology target,
                 const Topology& file, const FabricKeys& keys, bool is_forced)
    : transaction_(transaction),
      finished_(finished),
      target_(std::move(target)),
      keys_(keys),
      is_forced_(is_forced),
      undone_(nullptr) {
  const FloodedMoves moves = RequestMoves(fabric());
  revision_ = ChooseRevision(fabric(), moves, target_);
  RecordMoves(finished_, moves, revision_.generation, target_);
  const std::array<std::function<void()>, 4> tasks = {
      [&] { FormatFiles(); }, [&] { texts_.topology = FormatTopologyJson(target_); },
      [&] { texts_.file = FormatTopologyJson(file); },
      [&] { running_files_ = std::make_shared<ConfigFileReader>(fabric()); }};
  RunOnThreads(CountStartThreads(target_.switches.size()), tasks.size(),
               [&](size_t index) { tasks[index](); });
}

Rollout::Rollout(const Rollout* undone, const FabricKeys& keys)
    : transaction_(undone->transaction_),
      finished_(undone->finished_),
      target_(finished_.topology()),
      texts_(finished_.texts()),
      keys_(keys),
      is_forced_(true),
      undone_(undone),
      revision_(ReadRevision(fabric())),
      running_files_(undone->running_files_) {
  revision_.is_changing = 0;
  for (const SwitchId id : finished_.local_switches()) {
    previous_neighbors_[id] = ListUpNeighbors(finished_, id);
  }
}

void Rollout::FormatFiles() {
  const MachineAddress machine =
      fabric().topology().switches[fabric().local_switches().front()].endpoint.address;
  std::vector<SwitchConfig> configs = MakeSwitchConfigs(target_, keys_[0], keys_[1]);
  std::erase_if(configs,
                [&](const SwitchConfig& config) { return config.endpoint.address != machine; });
  files_ = FormatConfigFiles(std::move(configs));
}

bool Rollout::IsTargetStored() const {
  return texts_.topology == fabric().texts().topology && texts_.file == fabric().texts().file;
}

bool Rollout::NeedsNewProcess(const ConfigFile& file) const {
  return IsOutdated(file) &&
         !DiffersOnlyInLiveFields(running_files_->ReadFile(file.config.name).config, file.config);
}

bool Rollout::IsOutdated(const ConfigFile& file) const {
  return fabric().FindLocalSwitch(file.config.label) &&
         running_files_->ReadFile(file.config.name).text != file.text;
}

// A new link carries nothing until both its machines have applied the file, so it does not count.
void Rollout::RequireRemainingPaths(const Fabric& previous) const {
  RequirePathsWithoutLinks(previous, ListMissingLinks(previous.topology(), target_));
}

void Rollout::RequirePathsWithoutLinks(const Fabric& previous, const std::vector<uint32_t>& links,
                                       bool is_leased) const {
  const Withdrawal withdrawal = {.links = links,
                                 .kept_rack_count = target_.addresses.rack_count(),
                                 .needs_record = !is_forced_,
                                 .is_leased = is_leased};
  if (links.empty() || (is_forced_ && !CanCheckPaths(previous))) return;
  if (const auto racks = FindDependentRacks(transaction_, previous, withdrawal)) {
    throw OperationError(fmt::format(
        "refusing to remove the last working path between {}; add or repair another first",
        *racks));
  }
}

std::vector<HostIndex> Rollout::ListUnfinishedTapHosts() const {
  std::vector<HostIndex> hosts;
  for (const TapPort& tap : fabric().topology().taps) {
    if (tap.host >= target_.addresses.host_count()) hosts.push_back(tap.host);
  }
  if (undone_ != nullptr || hosts.empty()) return hosts;
  size_t finished_host_count = SIZE_MAX;
  for (const SwitchId id : fabric().local_switches()) {
    const SwitchConfig& config =
        running_files_->ReadFile(fabric().topology().switches[id].name).config;
    finished_host_count = std::min(finished_host_count, config.addresses.host_count());
  }
  std::erase_if(hosts, [&](HostIndex host) { return host < finished_host_count; });
  return hosts;
}

size_t Rollout::EstimateTemporarySize() const {
  size_t config_size = 0;
  size_t outdated_count = 0;
  for (const ConfigFile& file : undone_ != nullptr ? undone_->files_ : files_) {
    config_size = std::max(config_size, file.text.size());
    if (!(undone_ != nullptr ? undone_ : this)->IsOutdated(file)) continue;
    config_size = std::max(config_size, running_files_->ReadFile(file.config.name).text.size());
    ++outdated_count;
  }
  // The manifest has both topologies, with their quotation marks escaped.
  return 2 * (texts_.topology.size() + texts_.file.size()) +
         std::clamp<size_t>(outdated_count, 1, kMaxPendingUpdateCount) * config_size +
         kSmallFilesSize;
}

size_t Rollout::EstimateGrowth() const {
  const auto get_size = [](const ConfigFile& file) {
    const SwitchConfig& config = file.config;
    const size_t port_count = config.host_ports.size();
    const size_t delivery_log_size = config.addresses.rack_count() * port_count * sizeof(RawRecord);
    return SharedState::GetSize(config) + file.text.size() + kSmallFilesSize +
           (config.is_tor() ? (port_count + 1) * kInitialFileSize + delivery_log_size : 0);
  };
  size_t growth = 0;
  for (const ConfigFile& file : files_) {
    const SwitchConfig& config = file.config;
    const ConfigFile* previous =
        fabric().FindLocalSwitch(config.label) ? &running_files_->ReadFile(config.name) : nullptr;
    const size_t size = get_size(file);
    growth += size - std::min(size, previous != nullptr ? get_size(*previous) : 0);
    // The delivery log grows by whole chunks.
    const bool has_new_host = previous == nullptr || config.addresses.host_count() >
                                                         previous->config.addresses.host_count();
    if (config.is_tor() && has_new_host) growth += kChunkSize;
  }
  return growth;
}

void Rollout::Run(const ProgressHandler& on_progress,
                  const std::function<void()>& require_unused_racks) {
  if (undone_ != nullptr) FormatFiles();
  const bool is_unfinished = fabric().HasPreviousTopology();
  for (const HostIndex host : ListUnfinishedTapHosts()) {
    if (const auto config = ReadTorConfig(fabric(), host))
      RemoveListedTap(transaction_, *config, host);
  }
  WaitForRemovedHosts();
  const PrefixStages stages(ListRunningPlans(), target_.addresses);
  const bool removes_owner =
      RemovesPrefixOwner(finished_.topology().addresses, target_.addresses) ||
      RemovesPrefixOwner(fabric().topology().addresses, target_.addresses);
  if (removes_owner) RequireRunningOwnerTors(fabric(), target_.addresses);
  MovePrefixes(stages, on_progress);
  if (removes_owner) WaitForPacketsOfRemovedOwners(transaction_, target_.addresses);
  const bool has_pending_moves =
      undone_ == nullptr && !ListPendingMoves(finished_, target_).empty();
  if (undone_ == nullptr) {
    if (is_unfinished) DrainUnfinishedLinks(finished_);
    DrainMovedSwitches();
  } else {
    RequireRemainingPaths(fabric());
  }
  RemoveUnlistedSwitches(on_progress);
  if (!IsTargetStored()) {
    const Fabric& previous = fabric();
    const std::vector<uint32_t> links = ListMissingLinks(previous.topology(), target_);
    const Duration settle_time = StoreTarget();
    if (!links.empty()) WaitForRemovedLinks(previous, links, settle_time);
    RemoveUnlistedSwitches(on_progress);
    ReportLossesOfRemovedRacks(previous, target_);
  }
  ResetAddedPorts();
  StartNewSwitches(on_progress);
  if (const std::vector<ConfigFile> files = FormatInterimFiles(stages); !files.empty())
    RunStage(files, on_progress);
  RunStage(files_, on_progress);
  // Only now, since a namespace sends by the former port until it has lost that rule.
  EndPrefixMoves(fabric());
  if (undone_ != nullptr) WaitForRestoredLinks();
  if (!replaced_names_.empty()) require_unused_racks();
  for (const SwitchId id : fabric().local_switches())
    fabric().GetSharedState(id).ForgetRemovedLinks();
  PublishRevision(fabric(), revision_);
  fabric().ForgetPreviousTopology(finished_);
  DeleteStoppedSwitches(fabric().directory());
  // The revision makes the switches flood the moves. No stop request may roll that back.
  if (has_pending_moves) std::this_thread::sleep_for(GetSettleTime(fabric(), {}));
}

std::vector<AddressPlan> Rollout::ListRunningPlans() {
  std::vector<AddressPlan> plans = {fabric().topology().addresses};
  for (const SwitchId id : fabric().local_switches()) {
    const SwitchConfig& config =
        running_files_->ReadFile(fabric().topology().switches[id].name).config;
    if (config.is_tor() && (config.addresses.first_hosts != plans.back().first_hosts ||
                            config.addresses.has_ipv6() != plans.back().has_ipv6())) {
      plans.push_back(config.addresses);
    }
  }
  return plans;
}

void Rollout::MovePrefixes(const PrefixStages& stages, const ProgressHandler& on_progress) {
  std::vector<SwitchConfig> configs;
  std::vector<SwitchConfig> moving_configs;
  for (const SwitchId id : fabric().local_switches()) {
    SwitchConfig config = running_files_->ReadFile(fabric().topology().switches[id].name).config;
    if (config.is_tor() && stages.HasEarlyMove(config.addresses)) {
      stages.ApplyFirstStage(moving_configs.emplace_back(config).addresses);
    }
    config.id = id;
    configs.push_back(std::move(config));
  }
  const std::vector<ConfigFile> files = FormatConfigFiles(std::move(moving_configs));
  if (std::ranges::all_of(files, [&](const ConfigFile& file) {
        return std::ranges::any_of(files_, [&](const ConfigFile& next) {
          return next.config.id == file.config.id && next.text == file.text;
        });
      })) {
    return;
  }
  Topology topology = fabric().topology();
  stages.ApplyFirstStage(topology.addresses);
  const DirectoryLock lock = transaction_.LockDirectory();
  transaction_.SetFabric(fabric().StoreTopology(
      topology, {FormatTopologyJson(topology), fabric().texts().file}, configs));
  PublishChange(fabric());
  lock.Release();
  RunStage(files, on_progress);
}

std::vector<ConfigFile> Rollout::FormatInterimFiles(const PrefixStages& stages) {
  std::map<size_t, std::vector<HostPrefix>> interim_prefixes;
  for (size_t index = 0; index < files_.size() && files_[index].config.is_tor(); ++index) {
    const SwitchConfig& running = running_files_->ReadFile(files_[index].config.name).config;
    std::vector<HostPrefix> prefixes = stages.ListInterimPrefixes(running.addresses);
    if (prefixes != target_.addresses.prefixes) interim_prefixes[index] = std::move(prefixes);
  }
  if (interim_prefixes.empty()) return {};
  std::vector<SwitchConfig> configs;
  configs.reserve(files_.size());
  for (const ConfigFile& file : files_) configs.push_back(file.config);
  for (const auto& [index, prefixes] : interim_prefixes)
    configs[index].addresses.prefixes = prefixes;
  return FormatConfigFiles(std::move(configs));
}

void Rollout::ResetAddedPorts() {
  for (const auto& [text, config] : files_) {
    if (!config.is_tor() || !finished_.FindLocalSwitch(config.label) ||
        !fabric().IsAlive(config.id)) {
      continue;
    }
    ResetUnusedPorts(fabric(), config.id,
                     std::max(finished_.topology().switches[config.id].host_ports.size(),
                              running_files_->ReadFile(config.name).config.host_ports.size()));
  }
}

void Rollout::StartNewSwitches(const ProgressHandler& on_progress) {
  const DirectoryLock lock = transaction_.LockDirectory();
  for (const TapPort& tap : target_.taps) {
    if (const auto config = ReadTorConfig(fabric(), tap.host))
      AddListedTap(transaction_, *config, tap);
  }
  const std::map<SwitchId, uint64_t> start_counts = SpawnNewSwitches(transaction_);
  lock.Release();
  for (const auto& entry : start_counts) {
    const std::string& name = target_.switches[entry.first].name;
    const bool has_started = transaction_.WaitUntil([&] {
      fabric().RequireAlive(entry.first);
      return fabric().GetSharedState(entry.first).counters().start_count.Get() != entry.second;
    });
    if (!has_started) throw OperationError(name + " did not start");
    on_progress(name, "started");
  }
}

void Rollout::RunStage(const std::vector<ConfigFile>& files, const ProgressHandler& on_progress) {
  const bool are_namespaces_complete = ReconcileNamespaces();
  ReconfigureSwitches(files, on_progress);
  if (are_namespaces_complete) return;
  WaitForPacketsOfTapOwners(transaction_);
  ReconcileNamespaces();
}

bool Rollout::ReconcileNamespaces() {
  const DirectoryLock lock = transaction_.LockDirectory();
  return ReconcileHostNamespaces(fabric());
}

void Rollout::PublishChange(const Fabric& changed) const {
  TopologyRevision revision = ReadRevision(fabric());
  revision.is_changing = 1;
  PublishRevision(changed, revision);
}

void Rollout::DrainUnfinishedLinks(const Fabric& previous) {
  PublishChange(fabric());
  std::vector<uint32_t> links = ListMissingLinks(previous.topology(), target_);
  // Unless the target restores an unfinished link, its other removals are checked in the stored
  // topology, which also has the links that were added since `previous`.
  const std::vector<uint32_t> unfinished_links =
      ListMissingLinks(previous.topology(), fabric().topology());
  if (std::ranges::includes(links, unfinished_links)) links = unfinished_links;
  if (links.empty()) return;
  RequirePathsWithoutLinks(previous, links);
  WaitForRemovedLinks(previous, links, LeaseLinkDrains(transaction_, previous, links));
}

const SwitchConfig* Rollout::FindNextConfig(const SwitchConfig& running) const {
  const auto next = std::ranges::find_if(files_, [&](const ConfigFile& file) {
    return file.config.label == running.label && file.config.name == running.name &&
           (file.config.endpoint.port == running.endpoint.port ||
            fabric().FindLocalSwitch(running.label));
  });
  return next != files_.end() ? &next->config : nullptr;
}

void Rollout::WaitForRemovedHosts() {
  const fs::path& directory = fabric().directory();
  for (const std::string& name : SwitchProcess::ListNames(directory)) {
    const SwitchProcess process(directory, name);
    if (!process.IsAlive() && !fs::exists(directory / GetCustodyFileName(name))) continue;
    const SwitchConfig& config = running_files_->ReadFile(name).config;
    const SwitchConfig* next = FindNextConfig(config);
    const size_t kept_port_count = next != nullptr ? next->host_ports.size() : 0;
    if (kept_port_count < config.host_ports.size()) {
      WaitForUnusedPorts(transaction_, config, kept_port_count);
    }
  }
}

void Rollout::RemoveUnlistedSwitches(const ProgressHandler& on_progress) const {
  const fs::path& directory = fabric().directory();
  std::vector<std::string> names = SwitchProcess::ListNames(directory);
  std::set<std::string_view> listed_names;
  for (const SwitchId id : fabric().local_switches())
    listed_names.insert(fabric().topology().switches[id].name);
  std::erase_if(names, [&](const std::string& name) { return listed_names.contains(name); });
  for (const std::string& name : std::vector(names)) {
    const bool is_alive = SwitchProcess(directory, name).IsAlive();
    if (!is_alive && !fs::exists(directory / GetCustodyFileName(name))) continue;
    const SwitchConfig& config = running_files_->ReadFile(name).config;
    if (FindNextConfig(config) != nullptr) {
      std::erase(names, name);
    } else if (!is_alive) {
      RequireUnusedDeadPorts(directory, name, 0);
    } else if (config.is_tor()) {
      // It refuses if a host has connected since the check, and then still needs the others.
      ControlClient(directory, config.label, transaction_.timeout())
          .SendRequest({{"command", "stop"}});
    }
  }
  for (const std::string& name : names) {
    const auto lock = transaction_.LockStart(name);
    const auto has_name = [&](SwitchId id) {
      return finished_.topology().switches[id].name == name;
    };
    StopRemovedSwitch(directory, name, std::ranges::any_of(finished_.local_switches(), has_name));
    lock->Release();
    on_progress(name, "stopped");
  }
}

Duration Rollout::StoreTarget() {
  const DirectoryLock lock = transaction_.LockDirectory();
  const Duration settle_time =
      LeaseLinkDrains(transaction_, fabric(), ListMissingLinks(fabric().topology(), target_));
  const Fabric& previous = fabric();
  std::vector<SwitchConfig> configs;
  configs.reserve(files_.size());
  for (const ConfigFile& file : files_) configs.push_back(file.config);
  transaction_.SetFabric(previous.StoreTopology(target_, texts_, configs));
  PublishChange(previous);
  PublishChange(fabric());
  return settle_time;
}

void Rollout::WaitForRemovedLinks(const Fabric& previous, const std::vector<uint32_t>& links,
                                  Duration settle_time) {
  const auto wait = [this, &previous, links, settle_time] {
    const TimePoint end_time = GetMonotonicTime() + std::min(settle_time, transaction_.timeout());
    do {
      transaction_.SleepFor(std::min(end_time - GetMonotonicTime(),
                                     GetDrainCheckInterval(previous.topology().settings)));
      if (undone_ == nullptr) RequirePathsWithoutLinks(previous, links, /*is_leased=*/true);
    } while (GetMonotonicTime() < end_time);
  };
  transaction_.AddDrainCheck([this, &previous, links, wait] {
    wait();
    if (undone_ != nullptr) RequirePathsWithoutLinks(previous, links);
  });
  wait();
}

void Rollout::DrainMovedSwitches() {
  const std::vector<uint32_t> links = ListLinksOfRunningMoves(finished_, target_);
  if (!links.empty()) transaction_.SleepFor(LeaseLinkDrains(transaction_, finished_, links));
}

void Rollout::ReconfigureSwitches(const std::vector<ConfigFile>& files,
                                  const ProgressHandler& on_progress) {
  std::vector<const ConfigFile*> owner_files;
  std::vector<const ConfigFile*> other_files;
  for (const ConfigFile& file : files) {
    const bool has_previous_owner =
        file.config.is_tor() &&
        BeginPrefixMove(fabric(), running_files_->ReadFile(file.config.name).config,
                        file.config.addresses);
    (has_previous_owner ? owner_files : other_files).push_back(&file);
  }
  // A ToR with the new prefixes permits the replies to the packets that it delivers from then on.
  // So those of the previous owners go first, and the wait for earlier replies overlaps the rest.
  std::vector<SwitchId> handover_ids = UpdateSwitchesInPlace(owner_files, on_progress);
  const bool are_owners_updated = handover_ids.empty();
  const TimePoint update_time = GetMonotonicTime();
  std::ranges::copy(UpdateSwitchesInPlace(other_files, on_progress),
                    std::back_inserter(handover_ids));
  std::ranges::sort(handover_ids);
  for (const auto& wave : PlanHandoverWaves(fabric().topology(), handover_ids)) {
    ReconfigureWave(files, wave, on_progress);
    RequireRunningProcesses(transaction_, replacement_times_);
  }
  transaction_.ClearDrainChecks();
  if (owner_files.empty()) return;
  const Duration elapsed = are_owners_updated ? GetMonotonicTime() - update_time : Duration::zero();
  transaction_.SleepFor(kReplyPeriods * files_.front().config.probe_period() - elapsed);
}

std::vector<SwitchId> Rollout::UpdateSwitchesInPlace(std::vector<const ConfigFile*> files,
                                                     const ProgressHandler& on_progress) {
  std::erase_if(files, [&](const ConfigFile* file) { return !IsOutdated(*file); });
  const std::set<SwitchId> updated_ids = UpdateRunningSwitches(transaction_, files);
  for (const SwitchId id : updated_ids)
    on_progress(fabric().topology().switches[id].name, "updated");
  std::vector<SwitchId> ids;
  for (const ConfigFile* file : files) {
    if (!updated_ids.contains(file->config.id)) ids.push_back(file->config.id);
  }
  return ids;
}

void Rollout::ReconfigureWave(const std::vector<ConfigFile>& files, std::span<const SwitchId> ids,
                              const ProgressHandler& on_progress) {
  std::list<Handover> handovers;
  std::string first_error;
  // Returns false, and has undone the handover, if `step` fails.
  const auto try_step = [&](Handover& handover, const std::function<void()>& step) {
    try {
      step();
      return true;
    } catch (const std::exception& error) {
      const std::string message = UndoHandover(handover, error);
      if (first_error.empty()) first_error = message;
      return false;
    }
  };
  for (const SwitchId id : ids) {
    if (!first_error.empty()) break;
    const auto file =
        std::ranges::find(files, id, [](const auto& entry) { return entry.config.id; });
    Handover& handover = handovers.emplace_back(transaction_, file->config);
    bool has_process = false;
    if (!try_step(handover,
                  [&] {
                    has_process = PrepareHandover(handover);
                    if (!has_process) return on_progress(handover.config.name, "reconfigured");
                    handover.replacement.StartProcess(SwitchProgram::kPrevious, &handover.config);
                    RequireOpenPorts(transaction_, handover.config,
                                     handover.previous_config.host_ports.size());
                  }) ||
        !has_process) {
      handovers.pop_back();
    }
  }
  handovers.remove_if([&](Handover& handover) {
    return !try_step(handover, [&] {
      handover.replacement.WaitForLinks();
      handover.link_time = GetMonotonicTime();
    });
  });
  for (Handover& handover : handovers) {
    const SwitchConfig& config = handover.config;
    const Duration duration = kRecoveryPeriods * config.probe_period() + config.probe_round_trip;
    if (!try_step(handover,
                  [&] { handover.replacement.WatchProcess(duration, handover.link_time); }))
      continue;
    on_progress(config.name, "reconfigured");
    if (undone_ == nullptr) replacement_times_[config.id] = handover.link_time;
  }
  if (!first_error.empty()) throw OperationError(first_error);
}

bool Rollout::PrepareHandover(Handover& handover) {
  const SwitchConfig& config = handover.config;
  const SwitchProcess process = fabric().GetProcess(config.id);
  if (!process.IsAlive()) {
    RequireUnusedDeadPorts(fabric().directory(), config.name, config.host_ports.size());
    const bool has_died_in_rollout =
        undone_ != nullptr && undone_->replaced_names_.contains(config.name);
    if (!has_died_in_rollout || process.IsKeptDead()) {
      if (handover.replacement.ConfigureDeadSwitch(config)) return false;
      handover.replacement.RetainProgram();
    }
  } else {
    handover.replacement.RetainProgram();
  }
  handover.previous_config = ReadConfig(fabric(), config.name);
  const std::vector<PortConfig>& previous_links = handover.previous_config.ports;
  // A switch that a killed command has added can get another UDP port from the next file.
  const bool has_new_endpoint = handover.previous_config.endpoint != config.endpoint;
  for (const PortConfig& link : config.ports) {
    const auto previous_link =
        std::ranges::find(previous_links, link.neighbor_label, &PortConfig::neighbor_label);
    if (previous_link != previous_links.end() &&
        (has_new_endpoint || previous_link->neighbor_endpoint != link.neighbor_endpoint))
      handover.replacement.ForgetNeighbor(link.neighbor);
  }
  replaced_names_.insert(config.name);
  return true;
}

std::string Rollout::UndoHandover(Handover& handover, const std::exception& error) {
  const SwitchConfig& config = handover.config;
  // A rollback only starts a dead switch again, and never returns to the rejected configuration.
  if (!replaced_names_.contains(config.name) ||
      (undone_ != nullptr && fabric().GetProcess(config.id).IsAlive())) {
    return error.what();
  }
  return error.what() + handover.replacement.RestorePreviousProgram(
                            undone_ != nullptr ? &config : &handover.previous_config);
}

void Rollout::WaitForRestoredLinks() {
  for (const SwitchId id : fabric().local_switches()) {
    const std::string& name = target_.switches[id].name;
    if (!undone_->replaced_names_.contains(name)) continue;
    std::vector<SwitchId> neighbors = previous_neighbors_[id];
    const auto are_links_up = [&] {
      neighbors = ListLostNeighbors(fabric(), id, neighbors);
      if (!neighbors.empty() && !ListUpNeighbors(fabric(), id).empty()) {
        EraseUnreachableSwitches(fabric(), id, neighbors);
      }
      return neighbors.empty();
    };
    if (transaction_.WaitUntil(are_links_up)) continue;
    throw OperationError(fmt::format("{} has no link to {} after {}", name,
                                     target_.switches[neighbors.front()].name,
                                     FormatDuration(transaction_.timeout())));
  }
}

}  // namespace suvi
