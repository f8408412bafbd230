#include "management/launch/maintenance/maintenance.h"

#include <fmt/format.h>

#include "base/system_time.h"
#include "core/config/values.h"
#include "management/launch/machine.h"
#include "management/launch/maintenance/handover.h"
#include "management/launch/maintenance/last_path.h"
#include "management/launch/maintenance/process_replacement.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

// Routes settle within the failover promise's 10 probe periods.
constexpr int kSettlePeriods = 10;

struct LinkEnd {
  SwitchId id;
  PortIndex port;
};

std::string FormatTarget(const Topology& topology, const DrainTarget& target) {
  return target.peer ? FormatLinkName(topology, target.id, *target.peer)
                     : topology.switches[target.id].name;
}

std::vector<uint32_t> ListLinks(const Topology& topology, const DrainTarget& target) {
  if (!target.peer) return topology.switches[target.id].links;
  return {FindLink(topology, target.id, *target.peer).value()};
}

std::vector<LinkEnd> ListLocalEnds(const Fabric& fabric, const std::vector<uint32_t>& links) {
  std::vector<LinkEnd> ends;
  for (const uint32_t index : links) {
    const TopologyLink& link = fabric.topology().links[index];
    for (const SwitchId id : link.switches) {
      if (!fabric.IsLocal(id)) continue;
      const SwitchId neighbor = GetNeighbor(fabric.topology(), id, link.GetPort(id));
      if (const auto port = fabric.FindPort(id, neighbor)) ends.push_back({id, *port});
    }
  }
  return ends;
}

bool IsRunning(const Fabric& fabric, SwitchId id) {
  return fabric.GetProcessStatus(id).state == SwitchState::kRunning;
}

// Other machines count on the links of a stopped ToR, and learn of a drain only from a running end.
void RequireRunningEnd(const Fabric& fabric, const DrainTarget& target) {
  const Topology& topology = fabric.topology();
  if (fabric.local_switches().size() == topology.switches.size()) return;
  for (const SwitchId id : {target.id, *target.peer}) {
    if (fabric.IsLocal(id) && (id >= topology.addresses.rack_count() || IsRunning(fabric, id)))
      return;
  }
  throw OperationError(
      fmt::format("refusing to drain {}: its ToR is not running, and cannot tell the other "
                  "machines; drain it on the machine of its other end",
                  FormatTarget(topology, target)));
}

void RequireAlternatePaths(Transaction& transaction, const DrainTarget& target, bool is_permanent) {
  const Fabric& fabric = transaction.fabric();
  Withdrawal withdrawal = {.is_permanent = is_permanent, .needs_record = is_permanent};
  if (target.peer) {
    RequireRunningEnd(fabric, target);
    withdrawal.links = ListLinks(fabric.topology(), target);
    for (const LinkEnd end : ListLocalEnds(fabric, withdrawal.links)) {
      withdrawal.flooding_switches.push_back(end.id);
    }
    if (withdrawal.flooding_switches.empty()) {
      throw OperationError(
          fmt::format("refusing to drain {}: an unfinished `suvi apply` has yet to add it",
                      FormatTarget(fabric.topology(), target)));
    }
  } else {
    withdrawal.transit_switch = target.id;
    withdrawal.flooding_switches = {target.id};
  }
  if (const auto racks = FindDependentRacks(transaction, fabric, withdrawal)) {
    throw OperationError(fmt::format("refusing to drain {}: it is on the last path between {}",
                                     FormatTarget(fabric.topology(), target), *racks));
  }
}

std::vector<Drain*> ListDrains(const Fabric& fabric, const DrainTarget& target) {
  if (!target.peer) return {&fabric.GetSharedState(target.id).is_drained()};
  std::vector<Drain*> drains;
  for (const LinkEnd end : ListLocalEnds(fabric, ListLinks(fabric.topology(), target))) {
    drains.push_back(&fabric.GetSharedState(end.id).GetWireControl(end.port).is_drained);
  }
  return drains;
}

// Calls `change`, and logs it if it has drained or undrained `target`. With `has_lease`, `target`
// counts as drained before, although the lease may be suspended.
void ChangeDrain(const Fabric& fabric, const DrainTarget& target,
                 const std::function<void()>& change, bool has_lease = false) {
  const auto is_drained = [&] {
    return std::ranges::any_of(ListDrains(fabric, target),
                               [](const Drain* drain) { return drain->Get(); });
  };
  const bool was_drained = has_lease || is_drained();
  change();
  if (is_drained() == was_drained) return;
  fabric.LogActionOrWarn({.time = GetMonotonicTime(),
                          .action = was_drained ? "undrain" : "drain",
                          .target = target.id,
                          .peer = target.peer});
}

// Sets the drains of the local ends of `target` that outlast the command.
void CommitDrain(const Fabric& fabric, const DrainTarget& target, bool is_drained) {
  const auto commit_end = [&](SwitchId id, std::optional<SwitchId> neighbor) {
    if (!fabric.IsLocal(id)) return;
    ControlChange change{.kind = ChangeKind::kDrain,
                         .target = fabric.labels().GetLabel(id),
                         .value = is_drained ? 1.0 : 0.0};
    if (neighbor) change.peer = fabric.labels().GetLabel(*neighbor);
    fabric.ApplyChange(change, [&] {
      const SharedState state = fabric.GetSharedState(id);
      if (!neighbor) return state.is_drained().Set(is_drained);
      state.AccessPorts([&] {
        const std::optional<PortIndex> port = fabric.FindPort(id, *neighbor);
        if (port) state.GetWireControl(*port).is_drained.Set(is_drained);
      });
    });
  };
  commit_end(target.id, target.peer);
  if (target.peer) commit_end(*target.peer, target.id);
}

// Waits until the target's links have carried no data for the settle time. A ToR's own hosts keep
// using its links, so for a ToR it waits only for the settle time. Throws if the other paths fail.
bool WaitForTrafficToLeave(Transaction& transaction, const DrainTarget& target, bool is_permanent) {
  const Fabric& fabric = transaction.fabric();
  const std::vector<uint32_t> links = ListLinks(fabric.topology(), target);
  std::vector<LinkEnd> ends = ListLocalEnds(fabric, links);
  const Duration settle_time = GetSettleTime(fabric, links);
  if (!target.peer && target.id < fabric.topology().addresses.rack_count()) ends.clear();
  uint64_t previous_packet_count = 0;
  TimePoint last_activity_time = GetMonotonicTime();
  TimePoint path_check_time = last_activity_time;
  const auto has_left = [&] {
    const TimePoint now = GetMonotonicTime();
    uint64_t packet_count = 0;
    for (const LinkEnd end : ends) {
      const SharedState state = fabric.GetSharedState(end.id);
      packet_count += state.GetWireCounters(end.port).tx_data_packets.Get();
      // The queue of a degraded link may never empty, and the ingress ToRs resend its packets.
      const LinkCounters& link = state.counters().links[end.port];
      if (link.queue_bytes.Get() > 0 && link.is_degraded.Get() == 0 && IsRunning(fabric, end.id)) {
        last_activity_time = now;
      }
    }
    if (std::exchange(previous_packet_count, packet_count) != packet_count)
      last_activity_time = now;
    const bool is_idle = now - last_activity_time >= settle_time;
    if (is_idle || now - path_check_time >= GetDrainCheckInterval(fabric.topology().settings)) {
      RequireAlternatePaths(transaction, target, is_permanent);
      path_check_time = GetMonotonicTime();
    }
    return is_idle;
  };
  return transaction.WaitUntil(has_left, settle_time);
}

void RequireTrafficToLeave(Transaction& transaction, const DrainTarget& target, bool is_permanent) {
  if (WaitForTrafficToLeave(transaction, target, is_permanent)) return;
  throw OperationError(fmt::format("{} still carries traffic after {}",
                                   FormatTarget(transaction.fabric().topology(), target),
                                   FormatDuration(transaction.timeout())));
}

// Calls `action` while `target` is drained and carries no transit traffic.
void RunDrained(Transaction& transaction, const DrainTarget& target, bool is_permanent,
                const std::function<void()>& action) {
  const Fabric& fabric = transaction.fabric();
  RequireAlternatePaths(transaction, target, is_permanent);
  ChangeDrain(fabric, target, [&] {
    if (!target.peer) return transaction.LeaseDrain(fabric, target.id);
    LeaseLinkDrains(transaction, fabric, ListLinks(fabric.topology(), target));
  });
  std::exception_ptr error;
  try {
    transaction.RunDrainCheck([&] { RequireTrafficToLeave(transaction, target, is_permanent); });
    action();
  } catch (...) {
    error = std::current_exception();
  }
  ChangeDrain(
      fabric, target, [&] { transaction.EndDrains(); }, transaction.has_leases());
  if (error) std::rethrow_exception(error);
}

// If the installed program fails after it has taken over, the previous one runs again.
void ReplaceProcess(Transaction& transaction, SwitchId id) {
  const Fabric& fabric = transaction.fabric();
  std::optional<ProcessReplacement> replacement;
  const auto run_or_restore = [&](const std::function<void()>& step) {
    try {
      step();
    } catch (const std::exception& error) {
      throw OperationError(error.what() + replacement->RestorePreviousProgram());
    }
  };
  const auto start_process = [&] {
    replacement.emplace(transaction, id);
    run_or_restore([&] {
      replacement->StartProcess(SwitchProgram::kInstalled);
      replacement->WaitForLinks();
      replacement->WaitForEndOfFallback();
    });
  };
  if (fabric.GetProcess(id).IsAlive()) {
    RunDrained(transaction, {id}, /*is_permanent=*/false, [&] {
      transaction.AddDrainCheck([&, owner_pid = fabric.GetProcess(id).GetPid()] {
        // After the commit, a refusal would only cause a second handover.
        if (fabric.GetProcess(id).GetPid() != owner_pid) return;
        RequireTrafficToLeave(transaction, {id}, /*is_permanent=*/false);
      });
      start_process();
    });
  } else {
    start_process();
  }
  // A transit switch gets its first packet only after its drain.
  run_or_restore([&] {
    replacement->WatchProcess(GetSettleTime(fabric, fabric.topology().switches[id].links));
  });
}

// If one of the replaced switches has died, throws, and the dead ones run their previous
// program again.
void RestoreIfAnyDied(Transaction& transaction, const ReplacementTimes& times) try {
  RequireRunningProcesses(transaction, times);
} catch (const OperationError& error) {
  transaction.BeginRollback();
  std::string message = error.what();
  const std::set<SwitchId> logged_deaths = ListLoggedDeaths(transaction.fabric(), times);
  for (const auto& [id, time] : times) {
    const SwitchProcess process = transaction.fabric().GetProcess(id);
    if ((process.IsAlive() && !logged_deaths.contains(id)) || process.IsKeptDead()) continue;
    ProcessReplacement(transaction, id).StartPreviousProgram();
    message += fmt::format("; {} now runs its previous program again",
                           transaction.fabric().topology().switches[id].name);
  }
  throw OperationError(message);
}

}  // namespace

Duration GetSettleTime(const Fabric& fabric, const std::vector<uint32_t>& links) {
  Duration delay{};
  for (const LinkEnd end : ListLocalEnds(fabric, links)) {
    const WireControl& control = fabric.GetSharedState(end.id).GetWireControl(end.port);
    delay = std::max(delay, Duration(control.delay_ns.Get()));
  }
  return kSettlePeriods * fabric.topology().settings.probe_period.value() + 2 * delay;
}

DrainTarget ParseDrainTarget(const Fabric& fabric, std::string_view name) {
  const NameIndex names(fabric.topology());
  DrainTarget target;
  if (name.find(':') == std::string_view::npos) {
    target.id = names.GetSwitch(name);
  } else {
    const LinkReference link = names.GetLink(name);
    target = {link.from, link.to};
  }
  if (!target.peer || !fabric.IsLocal(*target.peer)) fabric.RequireLocal(target.id);
  return target;
}

Duration LeaseLinkDrains(Transaction& transaction, const Fabric& fabric,
                         const std::vector<uint32_t>& links) {
  for (const uint32_t index : links) {
    const auto [first, second] = fabric.topology().links[index].switches;
    for (const auto& [id, neighbor] : {std::pair(first, second), {second, first}}) {
      if (!fabric.IsLocal(id)) continue;
      transaction.LeaseDrain(fabric, id, fabric.labels().GetLabel(neighbor));
    }
  }
  return GetSettleTime(fabric, links);
}

void DrainTraffic(Transaction& transaction, const DrainTarget& target) {
  RunDrained(transaction, target, /*is_permanent=*/true,
             [&] { CommitDrain(transaction.fabric(), target, true); });
}

void UndrainTraffic(const Fabric& fabric, std::span<const DrainTarget> targets) {
  Duration settle_time{};
  for (const DrainTarget& target : targets) {
    ChangeDrain(fabric, target, [&] { CommitDrain(fabric, target, false); });
    settle_time =
        std::max(settle_time, GetSettleTime(fabric, ListLinks(fabric.topology(), target)));
  }
  // The routes must converge before a script's next drain.
  std::this_thread::sleep_for(settle_time);
}

std::vector<DrainTarget> ListTransitTargets(const Fabric& fabric) {
  std::vector<DrainTarget> targets;
  for (const SwitchId id : fabric.local_switches()) {
    if (id >= fabric.topology().addresses.rack_count()) targets.push_back({id});
  }
  if (targets.empty()) throw OperationError("this machine has no switch without hosts");
  return targets;
}

void DrainMachine(Transaction& transaction) {
  const Fabric& fabric = transaction.fabric();
  const std::vector<DrainTarget> targets = ListTransitTargets(fabric);
  Withdrawal withdrawal;
  for (const DrainTarget& target : targets)
    std::ranges::copy(ListLinks(fabric.topology(), target), std::back_inserter(withdrawal.links));
  if (const auto racks = FindDependentRacks(transaction, fabric, withdrawal)) {
    throw OperationError("refusing to drain this machine: it is on the last path between " +
                         *racks);
  }
  std::vector<DrainTarget> drained_targets;
  try {
    for (const DrainTarget& target : targets) {
      if (fabric.GetSharedState(target.id).is_drained().Get(kNever)) continue;
      DrainTraffic(transaction, target);
      drained_targets.push_back(target);
    }
  } catch (const std::exception&) {
    UndrainTraffic(fabric, drained_targets);
    throw;
  }
}

void RestartGracefully(Transaction& transaction, std::span<const SwitchId> ids,
                       const std::function<void(SwitchId)>& on_restarted) {
  if (ids.empty()) return;
  const Fabric& fabric = transaction.fabric();
  for (const SwitchId id : ids) {
    RequireUnpaused(fabric.directory(), fabric.topology().switches[id].name);
  }
  PrepareHandovers(transaction, ids, CountRequiredDescriptors(fabric.topology(), ids));
  ReplacementTimes replacement_times;
  for (const SwitchId id : ids) {
    ReplaceProcess(transaction, id);
    replacement_times[id] = GetMonotonicTime();
    on_restarted(id);
    RestoreIfAnyDied(transaction, replacement_times);
  }
}

}  // namespace suvi
