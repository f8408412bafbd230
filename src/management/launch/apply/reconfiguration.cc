#include "management/launch/apply/reconfiguration.h"

#include <fcntl.h>

#include <set>

#include "core/config/values.h"
#include "daemon/io/network_namespace.h"
#include "management/launch/apply/missed_moves.h"
#include "management/launch/apply/moved_drains.h"
#include "management/launch/apply/rack_usage.h"
#include "management/launch/apply/switch_moves.h"
#include "management/launch/machine.h"
#include "management/launch/maintenance/handover.h"
#include "management/topology/core_count.h"

namespace suvi {
namespace {

const Fabric& GetFinishedFabric(Transaction& transaction) {
  std::optional<Fabric> previous = transaction.fabric().FindPreviousFabric();
  return previous ? transaction.RetainFabric(std::move(*previous)) : transaction.fabric();
}

// A file that repeats the previous one's endpoints keeps the running ones. But another machine may
// have had another previous file, and have moved the switches.
Topology ReadPreviousFile(const Fabric& finished, const Topology& file) {
  Topology previous_file = finished.ReadAppliedFile();
  if (ListMovedSwitches(finished.topology(), file).empty()) return previous_file;
  const FloodedMoves moves = RequestMoves(finished);
  if (ListContradictedMoves(moves, finished.topology()).size() >
      ListContradictedMoves(moves, file).size()) {
    previous_file.switches = finished.topology().switches;
  }
  return previous_file;
}

TopologyChange PlanChange(Transaction& transaction, const Fabric& finished, const Topology& file) {
  TopologyChange change = PlanTopologyChange(finished.topology(), ReadPreviousFile(finished, file),
                                             file, GetCoreCount());
  FetchMissedMoves(transaction, finished, change.target);
  return change;
}

}  // namespace

Reconfiguration::Reconfiguration(Transaction& transaction, const Topology& file,
                                 std::optional<MachineAddress> machine, bool is_forced)
    : transaction_(transaction),
      fabric_(transaction.fabric()),
      finished_(GetFinishedFabric(transaction)),
      change_(PlanChange(transaction, finished_, file)),
      keys_(ComputeFabricKeys(change_.target)),
      rollout_(transaction, finished_, change_.target, file, keys_, is_forced) {
  // The hosts that a killed command has added may be in use.
  if (&fabric_ != &finished_) RequireSameHosts(fabric_.topology(), change_.target);
  RequireStagedPrefixMoves(finished_.topology(), change_.target);
  const SwitchConfig running = ReadFirstConfig(fabric_);
  const MachineAddress address = running.endpoint.address;
  if (machine && *machine != address) {
    throw InputError(fmt::format("--machine is {}, but this fabric runs on {}",
                                 FormatIpv4Address(*machine), FormatIpv4Address(address)));
  }
  RequireCompatibleKeys({running.key, running.second_key}, keys_);
  if (keys_ != FabricKeys{running.key, running.second_key})
    change_.differences.emplace_back("~ key_file");
  if (rollout_.files().empty()) {
    throw OperationError(
        fmt::format("the file leaves no switch on machine {}; stop it with `suvi down`",
                    FormatIpv4Address(address)));
  }
  for (const ConfigFile& next : rollout_.files()) {
    if (!rollout_.IsOutdated(next)) continue;
    RequireUnpaused(fabric_.directory(), next.config.name);
    ++outdated_switch_count_;
  }
  const bool has_new_switch = std::ranges::any_of(rollout_.files(), [&](const ConfigFile& next) {
    return !fabric_.FindLocalSwitch(next.config.label);
  });
  PrepareHandovers(
      transaction, fabric_.local_switches(),
      CountRequiredDescriptors(change_.target, SelectLocalSwitches(change_.target, address)),
      has_new_switch);
  if (has_new_switch) RequireFreeEndpoints();
  RequireUnusedRacks(is_forced);
  rollout_.RequireRemainingPaths(fabric_);
  if (!is_forced) RequirePathsDuringMoves(transaction, finished_, rollout_.target());
  const MovedDrains drains = PlanMovedDrains(fabric_, finished_, rollout_.target(), is_forced);
  inherited_drains_ = drains.inherited_links;
  for (const std::string& name : drains.switch_names)
    change_.differences.push_back("- drain of " + name);
}

size_t Reconfiguration::CountNewProcesses() const {
  return std::ranges::count_if(
      rollout_.files(), [&](const ConfigFile& file) { return rollout_.NeedsNewProcess(file); });
}

void Reconfiguration::RequireFreeEndpoints() const {
  const NamespaceScope scope(Launcher(fabric_.directory()).FindNetworkNamespace());
  // A switch that has the port of a new one is stopped first.
  std::set<uint16_t> own_ports;
  for (const SwitchConfig& config : ListRunningConfigs(fabric_))
    own_ports.insert(config.endpoint.port);
  for (const auto& [text, config] : rollout_.files()) {
    if (fabric_.FindLocalSwitch(config.label) || own_ports.contains(config.endpoint.port)) {
      continue;
    }
    RequireFreeEndpoint(config);
  }
}

void Reconfiguration::RequireUnusedRacks(bool is_forced) {
  const std::vector<HostIndex> unfinished_hosts = rollout_.ListUnfinishedTapHosts();
  RequireUnusedHosts(finished_, change_.target, unfinished_hosts);
  if (&fabric_ != &finished_) RequireUnusedHosts(fabric_, change_.target, unfinished_hosts);
  if (fabric_.topology().addresses.host_count() > finished_.topology().addresses.host_count())
    WaitForUnusedRacks(transaction_, fabric_, change_.target, is_forced);
  unused_racks_ = WaitForUnusedRacks(transaction_, finished_, rollout_.target(), is_forced);
}

FileDescriptor Reconfiguration::ReserveSpace(size_t rollback_size) const {
  const std::filesystem::path& directory = fabric_.directory();
  const size_t required_size =
      rollout_.EstimateGrowth() + rollout_.EstimateTemporarySize() + rollback_size;
  if (const size_t free_size = std::filesystem::space(directory).available;
      free_size < required_size) {
    throw OperationError(
        fmt::format("refusing to apply the file: it needs {} KiB in {}, but only {} KiB are free",
                    (required_size >> 10) + 1, directory.string(), free_size >> 10));
  }
  const std::filesystem::path path = directory / "fabric.reserve";
  MemoryMap::GrowFile(path, rollback_size);
  FileDescriptor file(CheckSystemCall(open(path.c_str(), O_RDONLY | O_CLOEXEC), path.c_str()));
  std::filesystem::remove(path);
  return file;
}

void Reconfiguration::Apply(const Rollout::ProgressHandler& on_progress) {
  const SwitchConfig running = ReadFirstConfig(fabric_);
  Rollout rollback(&rollout_, {running.key, running.second_key});
  FileDescriptor reserve = ReserveSpace(rollback.EstimateTemporarySize());
  for (const DrainTarget& link : inherited_drains_) DrainTraffic(transaction_, link);
  std::string cause;
  try {
    return rollout_.Run(on_progress, [&] { RequireNoReturnedHosts(finished_, unused_racks_); });
  } catch (const std::exception& error) {
    transaction_.RequireFabricUp();
    if (&transaction_.fabric() == &fabric_ && keys_ == FabricKeys{running.key, running.second_key})
      throw;
    cause = error.what();
  }
  reserve = {};
  PrintWarning(cause + "; rolling back");
  try {
    transaction_.BeginRollback();
    WaitForHandovers(transaction_, transaction_.fabric().local_switches());
    transaction_.EndDrains();
    rollback.Run(on_progress);
  } catch (const std::exception& error) {
    throw OperationError(fmt::format(
        "{}; the rollback did not finish ({}): apply this file or the previous one again", cause,
        error.what()));
  }
  throw OperationError(cause + "; the fabric has its previous topology again");
}

}  // namespace suvi
