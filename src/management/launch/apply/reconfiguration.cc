#include "management/launch/apply/reconfiguration.h"

#include <fcntl.h>

#include <set>

#include "core/config/values.h"
#include "daemon/io/tap_device.h"
#include "management/launch/apply/switch_moves.h"
#include "management/launch/machine.h"
#include "management/launch/maintenance/handover.h"
#include "management/launch/maintenance/last_path.h"
#include "management/launch/maintenance/maintenance.h"
#include "management/launch/ping.h"
#include "management/topology/core_count.h"

namespace suvi {

Reconfiguration::Reconfiguration(Transaction& transaction, const Topology& file,
                                 std::optional<MachineAddress> machine, bool is_forced)
    : transaction_(transaction),
      fabric_(transaction.fabric()),
      change_(
          PlanTopologyChange(fabric_.topology(), fabric_.ReadAppliedFile(), file, GetCoreCount())),
      keys_(ComputeFabricKeys(change_.target)),
      rollout_(transaction, change_.target, file, keys_, is_forced) {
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
  RequireUnusedHosts();
  WaitForUnusedRemoteRacks();
  rollout_.RequireRemainingPaths(fabric_);
  if (!is_forced) RequirePathsDuringMoves(transaction, fabric_, change_.target);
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

void Reconfiguration::RequireUnusedHosts() const {
  const std::vector<HostIndex> unfinished_hosts = rollout_.ListUnfinishedTapHosts();
  const std::vector<SwitchId> moved_ids = ListMovedSwitches(fabric_.topology(), change_.target);
  for (const HostIndex host : fabric_.ListLocalHosts()) {
    if (std::ranges::count(unfinished_hosts, host) > 0) continue;
    const bool is_moved =
        std::ranges::count(moved_ids, GetHostLocation(fabric_.topology(), host).rack) > 0;
    if ((is_moved || host >= change_.target.addresses.host_count()) &&
        (fabric_.IsHostConnected(host) || ReadTapRecord(fabric_.directory(), host))) {
      throw OperationError(
          fmt::format("refusing to {} host {}: it has a client, a namespace or a TAP device",
                      is_moved ? "move" : "remove", host));
    }
  }
}

void Reconfiguration::WaitForUnusedRemoteRacks() const {
  const size_t rack_count = fabric_.topology().addresses.rack_count();
  const AddressPlan& next = change_.target.addresses;
  // The ToRs have the lowest ids, and no other switch routes by hosts.
  const bool keeps_tor = fabric_.local_switches().front() < next.rack_count();
  std::vector<RackId> racks;
  for (size_t rack = 0; rack < rack_count; ++rack) {
    const bool loses_hosts =
        rack >= next.rack_count() ||
        (keeps_tor && next.GetHostCount(rack) < fabric_.topology().addresses.GetHostCount(rack));
    if (loses_hosts && !fabric_.IsLocal(rack)) racks.push_back(rack);
  }
  // A ToR moves without its hosts and packets, as if it were removed.
  AddressPlan kept_hosts = next;
  const std::vector<SwitchId> moved_ids = ListPendingMoves(fabric_, change_.target);
  for (size_t rack = 0; rack < next.rack_count(); ++rack) {
    const bool is_moved = std::ranges::count(moved_ids, rack) > 0;
    kept_hosts.first_hosts[rack + 1] =
        kept_hosts.first_hosts[rack] + (is_moved ? 0 : next.GetHostCount(rack));
    if (is_moved && !fabric_.IsLocal(rack) && std::ranges::count(racks, rack) == 0)
      racks.push_back(rack);
  }
  if (racks.empty()) return;
  const TimePoint start_time = GetMonotonicTime();
  // Links are briefly down after a stall or a restart, so a rack must stay unreachable this long.
  const Duration outage_duration = GetPathCheckInterval(fabric_.topology().settings);
  TimePoint reachable_time = start_time;
  RackId used_rack = racks.front();
  const auto are_racks_unused = [&] {
    std::vector<SwitchId> ids = fabric_.local_switches();
    std::erase_if(ids, [&](SwitchId id) {
      return fabric_.GetProcessStatus(id).state != SwitchState::kRunning;
    });
    for (const SwitchId id : ids) {
      if (id < rack_count) racks = PollUsedRacks(fabric_, id, racks, kept_hosts, start_time);
    }
    // Another machine may have finished the file meanwhile.
    const std::vector<SwitchId> pending_ids = ListPendingMoves(fabric_, change_.target);
    std::erase_if(racks, [&](RackId rack) {
      return std::ranges::count(moved_ids, rack) > std::ranges::count(pending_ids, rack);
    });
    if (racks.empty()) return true;
    if (ids.empty()) {
      throw OperationError(
          "cannot check that the removed hosts of other machines are unused: no local switch "
          "answers");
    }
    std::vector<RackId> reachable_racks = racks;
    EraseRemovedRacks(fabric_, ids, next.host_count(), reachable_racks);
    if (reachable_racks.empty()) return GetMonotonicTime() >= reachable_time + outage_duration;
    reachable_time = GetMonotonicTime();
    used_rack = reachable_racks.front();
    return false;
  };
  const Duration timeout = std::max(transaction_.timeout(), 2 * outage_duration);
  if (transaction_.WaitUntil(are_racks_unused, timeout - transaction_.timeout())) return;
  const TopologySwitch& tor = fabric_.topology().switches[used_rack];
  if (std::ranges::count(moved_ids, used_rack) > 0) {
    throw OperationError(fmt::format(
        "refusing to move {}: after {}, it may still have hosts or packets on machine {}; "
        "disconnect them, or stop that machine for hold_timeout ({})",
        tor.name, FormatDuration(timeout), FormatIpv4Address(tor.endpoint.address),
        FormatDuration(fabric_.topology().settings.hold_timeout)));
  }
  const bool is_rack_kept = used_rack < next.rack_count();
  throw OperationError(fmt::format(
      "refusing to remove {}{}: after {}, {}; apply the file on "
      "machine {} first, or once that has been stopped for hold_timeout ({})",
      is_rack_kept ? "hosts of " : "", tor.name, FormatDuration(timeout),
      is_rack_kept ? "one of them may still be connected" : "it may still have hosts or packets",
      FormatIpv4Address(tor.endpoint.address),
      FormatDuration(fabric_.topology().settings.hold_timeout)));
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
  std::string cause;
  try {
    return rollout_.Run(on_progress);
  } catch (const std::exception& error) {
    transaction_.RequireFabricUp();
    if (rollback.IsTargetStored() && keys_ == FabricKeys{running.key, running.second_key}) throw;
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
