#include "management/launch/fabric.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/errors.h"
#include "base/parallel.h"
#include "base/text_file.h"
#include "base/version.h"
#include "core/config/settings_table.h"
#include "core/config/values.h"
#include "core/routing/configured_graph.h"
#include "daemon/control/switch_config_json.h"
#include "management/client/control_client.h"
#include "management/launch/action_log.h"
#include "management/launch/apply/stopped_switches.h"
#include "management/launch/cpu_assignment.h"
#include "management/launch/fabric_directory.h"
#include "management/launch/generation.h"
#include "management/topology/config_json.h"
#include "management/topology/topology_change.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

// No switch's file has this extension.
constexpr const char* kPreviousManifestFileName = "fabric.previous";

// Allocates the whole file, but touches only the pages that are not zero.
void WriteAllocatedFile(const fs::path& path, Bytes content) {
  static constexpr std::array<uint8_t, 4096> kZeroPage{};
  fs::remove(path);
  MemoryMap::GrowFile(path, content.size());
  const FileDescriptor file(
      CheckSystemCall(open(path.c_str(), O_WRONLY | O_CLOEXEC), path.c_str()));
  for (size_t offset = 0; offset < content.size(); offset += kZeroPage.size()) {
    const size_t size = std::min(kZeroPage.size(), content.size() - offset);
    if (std::memcmp(&content[offset], kZeroPage.data(), size) == 0) continue;
    const ssize_t result = pwrite(file.get(), &content[offset], size, static_cast<off_t>(offset));
    CheckSystemCall(std::cmp_equal(result, size) ? 0 : -1, path.c_str());
  }
}

void CreateSwitchFiles(const fs::path& directory, const SwitchConfig& config,
                       TopologyRevision revision) {
  WriteTextFile(directory / GetConfigFileName(config.name), FormatSwitchConfigJson(config));
  // The threads of a start would take turns to map and unmap their files.
  thread_local std::vector<uint8_t> state;
  state.assign(SharedState::GetSize(config), 0);
  SharedState::Initialize(state, config).counters().topology_revision.Configure(revision);
  WriteAllocatedFile(directory / GetStateFileName(config.name), state);
}

// The manifest appears last and whole, so Open never sees a partial fabric.
void WriteManifest(const fs::path& directory, const TopologyTexts& texts,
                   std::span<const SwitchConfig> local_configs,
                   const std::vector<std::vector<int>>& cpus) {
  nlohmann::json manifest = {{"topology", texts.topology}, {"cpus", cpus}};
  for (const SwitchConfig& config : local_configs) manifest["switches"].push_back(config.id);
  manifest["applied_file"] = texts.file;
  const fs::path temporary_path = directory / "fabric.partial";
  if (!local_configs.empty() && local_configs.front().graph) {
    const Bytes graph = local_configs.front().graph->bytes();
    WriteTextFile(temporary_path, {reinterpret_cast<const char*>(graph.data()), graph.size()});
    fs::rename(temporary_path, directory / kGraphFileName);
  }
  WriteTextFile(temporary_path, manifest.dump());
  fs::rename(temporary_path, directory / kManifestFileName);
}

// Each WriteManifest creates a file, which may reuse an earlier one's inode. RefreshFileTimes
// changes all times but that of the birth. Returns an empty text if the file is missing.
std::string ReadManifestId(const fs::path& directory) {
  struct statx status = {};
  const fs::path path = directory / kManifestFileName;
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) < 0) return "";
  return fmt::format("{}-{}.{:09}", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

std::string RemoveUnknownSettings(const std::string& topology_json) {
  nlohmann::json topology = nlohmann::json::parse(topology_json);
  const nlohmann::json stored_settings = topology.at("settings");
  for (const auto& [key, value] : stored_settings.items()) {
    try {
      Settings settings;
      ApplySetting(settings, key, value.get<std::string>());
    } catch (const InputError&) {
      topology["settings"].erase(key);
    }
  }
  return topology.dump();
}

}  // namespace

void ClearGauges(SwitchCounters& counters) {
  counters.version_number.Set(0);
  counters.reachable_rack_count.Set(0);
  counters.is_in_restart_fallback.Set(0);
  counters.is_host_connected = {};
  for (LinkCounters& link : counters.links) {
    link.is_up.Set(0);
    link.is_degraded.Set(0);
    link.queue_bytes.Set(0);
    for (LinkClassCounters& link_class : link.classes) link_class.queue_bytes.Set(0);
    link.mismatch_number.Set(0);
  }
}

Fabric::Fabric(fs::path directory, Topology topology, std::vector<SwitchId> local_switches,
               const std::vector<std::vector<int>>& cpus)
    : directory_(std::move(directory)),
      topology_(std::move(topology)),
      labels_(topology_),
      local_switches_(std::move(local_switches)),
      state_maps_(topology_.switches.size()),
      cpus_(topology_.switches.size()) {
  for (size_t index = 0; index < local_switches_.size(); ++index) {
    const SwitchId id = local_switches_[index];
    const std::string& name = topology_.switches.at(id).name;
    state_maps_[id] =
        MemoryMap::OpenFile(directory_ / GetStateFileName(name), SharedState::GetMaxSize());
    cpus_[id] = cpus.at(index);
  }
}

Fabric Fabric::Open(const fs::path& run_directory) {
  return ReadManifest(GetDirectory(run_directory));
}

fs::path Fabric::GetDirectory(const fs::path& run_directory) {
  const auto directory = FindFabricDirectory(run_directory);
  if (!directory || !fs::exists(*directory / kManifestFileName)) {
    throw OperationError(
        fmt::format("no fabric is up in {}; start one with `suvi up`", run_directory.string()));
  }
  return *directory;
}

Fabric Fabric::ReadManifest(const fs::path& directory, bool skips_unknown_settings) {
  const std::string manifest_id = ReadManifestId(directory);
  const auto manifest = nlohmann::json::parse(ReadTextFile(directory / kManifestFileName));
  std::string topology = manifest.at("topology");
  if (skips_unknown_settings) topology = RemoveUnknownSettings(topology);
  Fabric fabric(directory, ParseTopologyJson(topology), manifest.at("switches"),
                manifest.at("cpus"));
  fabric.manifest_id_ = manifest_id;
  fabric.texts_ = {topology, manifest.value("applied_file", topology)};
  return fabric;
}

Fabric Fabric::Create(const fs::path& directory, const Topology& topology, const Topology& file,
                      std::span<const SwitchConfig> local_configs,
                      const std::vector<std::vector<int>>& cpus) {
  const TopologyRevision revision{topology.generation, ComputeTopologyDigest(topology)};
  RunOnThreads(CountStartThreads(local_configs.size()), local_configs.size(),
               [&](size_t index) { CreateSwitchFiles(directory, local_configs[index], revision); });
  CreateActionLog(directory);
  WriteManifest(directory, {FormatTopologyJson(topology), FormatTopologyJson(file)}, local_configs,
                cpus);
  return ReadManifest(directory);
}

Fabric Fabric::StoreTopology(const Topology& topology, const TopologyTexts& texts,
                             std::span<const SwitchConfig> local_configs) const {
  std::vector<SwitchId> ids;
  for (const SwitchConfig& config : local_configs) ids.push_back(config.id);
  const std::vector<int>& first_cpus = cpus_[local_switches_.front()];
  // New switches are pinned only if the others are.
  auto cpus = first_cpus.size() == 1 ? AssignCpus(topology, ids, ListCpus())
                                     : std::vector(ids.size(), first_cpus);
  const TopologyRevision revision = ReadRevision(*this);
  for (size_t index = 0; index < ids.size(); ++index) {
    const SwitchConfig& config = local_configs[index];
    const std::optional<SwitchId> id = FindLocalSwitch(config.label);
    if (id) cpus[index] = cpus_[*id];
    const SwitchProcess process(directory_, config.name);
    const bool is_restored = !id && RestoreStoppedSwitch(directory_, config.name);
    if (id || is_restored || process.IsAlive() ||
        fs::exists(directory_ / GetCustodyFileName(config.name))) {
      const fs::path path = directory_ / GetStateFileName(config.name);
      const size_t size =
          id ? GetSharedState(*id).GetRequiredSize(config)
             : SharedState(MemoryMap::OpenFile(path).bytes()).GetRequiredSize(config);
      if (size > fs::file_size(path)) MemoryMap::GrowFile(path, size);
    } else {
      process.RemoveFiles();
      CreateSwitchFiles(directory_, config, revision);
    }
  }
  if (!fs::exists(directory_ / kPreviousManifestFileName)) {
    fs::create_hard_link(directory_ / kManifestFileName, directory_ / kPreviousManifestFileName);
  }
  ApplyChange(
      {.kind = ChangeKind::kTopologyStored, .value = ToSeconds(topology.settings.hold_timeout)},
      [&] { WriteManifest(directory_, texts, local_configs, cpus); });
  Fabric fabric(directory_, topology, ids, cpus);
  fabric.manifest_id_ = ReadManifestId(directory_);
  fabric.texts_ = texts;
  return fabric;
}

bool Fabric::HasPreviousTopology() const {
  return fs::exists(directory_ / kPreviousManifestFileName);
}

std::optional<Fabric> Fabric::FindPreviousFabric() const {
  if (!HasPreviousTopology()) return std::nullopt;
  const auto manifest = nlohmann::json::parse(ReadTextFile(directory_ / kPreviousManifestFileName));
  const std::string text = manifest.at("topology");
  const Topology topology = ParseTopologyJson(text);
  std::vector<SwitchId> ids = manifest.at("switches");
  std::erase_if(ids, [&](SwitchId id) {
    return !fs::exists(directory_ / GetStateFileName(topology.switches[id].name));
  });
  Fabric fabric(directory_, topology, ids, std::vector<std::vector<int>>(ids.size()));
  fabric.texts_ = {text, manifest.value("applied_file", text)};
  return fabric;
}

void Fabric::ForgetPreviousTopology(const Fabric& previous) const {
  LogPorts(previous);
  fs::remove(directory_ / kPreviousManifestFileName);
}

Topology Fabric::ReadAppliedFile() const {
  return texts_.file == texts_.topology ? topology_ : ParseTopologyJson(texts_.file);
}

void Fabric::Reopen() {
  manifest_id_ = ReadManifestId(directory_);
  *this = OpenCurrent();
}

bool Fabric::IsOutdated() const {
  const std::string manifest_id = ReadManifestId(directory_);
  return !manifest_id.empty() && manifest_id != manifest_id_;
}

std::vector<SwitchId> Fabric::ListVisibleSwitches() const {
  std::vector<SwitchId> ids = local_switches_;
  for (const auto& [id, report] : reports_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

void Fabric::SetReport(SwitchId id, std::optional<SwitchReport> report) {
  reports_.erase(id);
  if (report) reports_.emplace(id, std::move(*report));
}

MachineTime Fabric::GetMachineTime(SwitchId id) const {
  return IsLocal(id) ? MachineTime{GetMonotonicTime(), GetUnixTime()} : reports_.at(id).time;
}

SharedState Fabric::GetSharedState(SwitchId id) const {
  return SharedState((IsLocal(id) ? *state_maps_[id] : reports_.at(id).state).bytes());
}

std::optional<SwitchId> Fabric::FindNeighbor(SwitchId id, size_t port) const {
  const std::optional<SwitchLabel> label = GetSharedState(id).FindNeighbor(port);
  return label ? labels_.FindSwitch(*label) : std::nullopt;
}

std::string Fabric::GetNeighborName(SwitchId id, size_t port) const {
  const std::optional<SwitchId> neighbor = FindNeighbor(id, port);
  return neighbor ? topology_.switches[*neighbor].name : "(removed)";
}

std::vector<LinkEndSnapshot> Fabric::ReadLinkEnds(SwitchId id) const {
  const SharedState state = GetSharedState(id);
  std::vector<LinkEndSnapshot> ends;
  state.AccessPorts([&] {
    ends.clear();
    const SwitchCounters counters = ReadCounters(id);
    for (size_t index = 0; index < topology_.switches[id].links.size(); ++index) {
      const SwitchId neighbor = GetNeighbor(topology_, id, index);
      const std::optional<PortIndex> port = FindPort(id, neighbor);
      if (!port) continue;
      ends.push_back({neighbor, state.GetWireControl(*port), state.GetWireCounters(*port),
                      counters.links[*port]});
    }
  });
  return ends;
}

SwitchCounters Fabric::ReadCounters(SwitchId id) const {
  const SwitchCounters& live_counters = GetSharedState(id).counters();
  SwitchCounters counters = live_counters;
  // Read after the counters that release packets, so that in_custody is never negative.
  counters.accepted = live_counters.accepted;
  if (!IsAlive(id)) ClearGauges(counters);
  return counters;
}

SwitchProcess Fabric::GetProcess(SwitchId id) const {
  return {directory_, topology_.switches[id].name};
}

ProcessStatus Fabric::GetProcessStatus(SwitchId id) const {
  return reports_.contains(id) ? reports_.at(id).process : GetProcess(id).GetStatus();
}

bool Fabric::IsAlive(SwitchId id) const {
  return reports_.contains(id) ? reports_.at(id).process.state != SwitchState::kDead
                               : GetProcess(id).IsAlive();
}

std::optional<std::string> Fabric::FindVersion(SwitchId id) const {
  const uint64_t version_number = GetSharedState(id).counters().version_number.Get();
  if (version_number == 0 || !IsAlive(id)) return std::nullopt;
  return FormatVersion(version_number);
}

std::vector<HostIndex> Fabric::ListHosts(std::span<const SwitchId> ids) const {
  std::vector<HostIndex> hosts;
  for (const SwitchId id : ids) {
    for (size_t port = 0; port < topology_.switches[id].host_ports.size(); ++port) {
      hosts.push_back(topology_.addresses.GetHostIndex({id, static_cast<HostPortIndex>(port)}));
    }
  }
  std::ranges::sort(hosts);
  return hosts;
}

bool Fabric::IsHostConnected(HostIndex host) const {
  const HostLocation location = GetHostLocation(topology_, host);
  return GetSharedState(location.rack).counters().is_host_connected[location.port].Get() &&
         IsAlive(location.rack);
}

fs::path Fabric::GetHostSocketPath(HostIndex host) const {
  return directory_ / GetHostSocketName(host);
}

nlohmann::json Fabric::SendRequest(SwitchId id, const nlohmann::json& request,
                                   Duration timeout) const {
  RequireLocal(id);
  const SwitchProcess process = GetProcess(id);
  const std::string& name = topology_.switches[id].name;
  nlohmann::json response;
  const bool has_response = WaitUntil(timeout, [&] {
    const auto [state, pid] = process.GetStatus();
    if (state == SwitchState::kDead) throw DeadSwitchError(name + " is dead");
    if (state != SwitchState::kRunning) {
      throw OperationError(fmt::format("{} is {}", name, GetName(state)));
    }
    // Read after `pid`: a handover that overlaps the request then sets this or changes the pid.
    const bool had_successor = process.HasSuccessor();
    try {
      response = ControlClient(directory_, labels_.GetLabel(id), timeout).SendRequest(request);
      return true;
    } catch (const ControlConnectionError&) {
      // The owner exits without a response, and its successor listens only once it has started.
      if (had_successor || process.HasSuccessor() || process.GetPid() != pid) return false;
      throw;
    }
  });
  if (!has_response) throw OperationError(name + " is still in a handover");
  return response;
}

void Fabric::RequireLocal(SwitchId id) const {
  if (IsLocal(id)) return;
  const TopologySwitch& remote = topology_.switches[id];
  throw InputError(fmt::format("{} runs on machine {}; run this command there", remote.name,
                               FormatIpv4Address(remote.endpoint.address)));
}

void Fabric::RequireAlive(SwitchId id) const {
  const SwitchProcess process = GetProcess(id);
  if (process.IsAlive()) return;
  const std::string cause = process.ReadLastLogLine();
  throw OperationError(fmt::format("{} is not running{}{}", topology_.switches[id].name,
                                   cause.empty() ? "" : ": ", cause));
}

std::vector<int> Fabric::ListCpus() const {
  std::set<int> cpus;
  for (const SwitchId id : local_switches_) cpus.insert(cpus_[id].begin(), cpus_[id].end());
  return {cpus.begin(), cpus.end()};
}

SpawnOptions Fabric::MakeSpawnOptions(SwitchId id) const {
  // A session is a scheduler autogroup, and one for all switches would weigh as much as one busy
  // neighbor. Packed switches must share one, because nice values count only within it.
  return {.cpus = cpus_[id],
          .nice_increment = GetNiceIncrement(topology_, local_switches_, id, ListCpus().size()),
          .creates_session = !ArePacked(local_switches_.size(), ListCpus().size())};
}

}  // namespace suvi
