#include "lab/check/control_history.h"

#include <tuple>
#include <utility>

namespace suvi {
namespace {

std::vector<SwitchLabel> ListNeighbors(const SharedState& state) {
  std::vector<SwitchLabel> neighbors;
  state.AccessPorts([&] {
    neighbors.clear();
    for (size_t port = 0; port < state.port_count(); ++port) {
      if (const auto neighbor = state.FindNeighbor(port)) neighbors.push_back(*neighbor);
    }
  });
  return neighbors;
}

}  // namespace

ControlHistory::ControlHistory(const WatchedFabric& fabric, FabricEvidence& evidence)
    : fabric_(fabric),
      evidence_(evidence),
      hold_timeouts_(fabric.topology.settings.hold_timeout, fabric.topology.settings.hold_timeout),
      drains_(2 * fabric.topology.links.size()) {
  for (const SwitchId id : fabric.switches) {
    switches_[fabric.labels.GetLabel(id)].control.is_committed =
        fabric.states[id]->is_drained().Get(kNever);
  }
  for (const WireIndex wire : fabric.wires) {
    const WireControl& control = fabric.GetControl(wire);
    switches_[fabric.labels.GetLabel(GetSender(fabric.topology, wire))]
        .links[fabric.labels.GetLabel(GetReceiver(fabric.topology, wire))] = {
        .is_cut = control.is_outgoing_cut.Get() || control.is_incoming_cut.Get(),
        .loses_all = control.loss_fraction.Get() >= 1,
        .is_committed = control.is_drained.Get(kNever)};
  }
}

void ControlHistory::Apply(const ControlChange& change, Interval time) {
  Advance(time.begin);
  const auto get_control = [&]() -> Control& {
    Switch& target = switches_[change.target];
    return change.peer ? target.links[*change.peer] : target.control;
  };
  switch (change.kind) {
    case ChangeKind::kFault:
      return ApplyFault(change, time);
    case ChangeKind::kDrain:
      get_control().is_committed = change.value != 0;
      return RecordState(change.target, time);
    case ChangeKind::kLease:
      get_control().is_leased = true;
      return RecordState(change.target, time);
    case ChangeKind::kRenewal:
      lease_end_ = change.lease_end - fabric_.start_time;
      if (std::exchange(have_leases_expired_, false)) RecordLeases(time);
      return;
    case ChangeKind::kRelease:
      return RecordLeases(time, /*is_released=*/true);
    case ChangeKind::kTopologyStored:
      hold_timeouts_ = {std::min(hold_timeouts_.first, FromSeconds(change.value)),
                        std::max(hold_timeouts_.second, FromSeconds(change.value))};
      return;
    case ChangeKind::kPorts:
      switches_[change.target].neighbors = change.neighbors;
      switches_[change.target].is_running = change.value != 0;
      // A removed switch that returns has new controls.
      if (change.neighbors.empty()) switches_[change.target].control = {};
      std::erase_if(switches_[change.target].links, [&](const auto& link) {
        return std::ranges::count(change.neighbors, link.first) == 0;
      });
      return RecordState(change.target, time);
  }
}

void ControlHistory::ApplyFault(const ControlChange& change, Interval time) {
  if (!change.peer) {
    std::optional<bool>& is_running = switches_[change.target].is_running;
    if (is_running) is_running = IsRepair({.action = change.action});
    return RecordState(change.target, time);
  }
  for (const auto& [label, neighbor] :
       {std::pair(change.target, *change.peer), std::pair(*change.peer, change.target)}) {
    Control& control = switches_[label].links[neighbor];
    if (change.action == FaultAction::kSetLoss) control.loses_all = change.value >= 1;
    if (change.action == FaultAction::kHeal) control.is_cut = false;
    if (change.action == FaultAction::kCut || change.action == FaultAction::kCutOneWay) {
      control.is_cut = true;
    }
    RecordState(label, time);
  }
}

void ControlHistory::Advance(Duration time) {
  const auto expire_leases = [&](Duration end_time) {
    if (lease_end_ > end_time || std::exchange(have_leases_expired_, true)) return;
    RecordLeases({lease_end_, lease_end_});
  };
  expire_leases(std::min(time, Duration::zero()));
  if (time >= Duration::zero() && !std::exchange(has_run_started_, true)) {
    for (const SwitchId id : fabric_.switches) RecordDrains(fabric_.labels.GetLabel(id), {});
  }
  expire_leases(time);
}

void ControlHistory::RecordSwitch(SwitchLabel label, const SharedState& state, bool is_running,
                                  std::pair<Duration, Duration> hold_timeouts, Interval time) {
  Switch& entry = switches_[label];
  entry.is_running = is_running;
  if (is_running) entry.neighbors = ListNeighbors(state);
  hold_timeouts_ = hold_timeouts;
  RecordSnapshot(label, time);
}

void ControlHistory::RecordLeases(Interval time, bool is_released) {
  for (auto& [label, entry] : switches_) {
    bool has_lease = false;
    const auto visit = [&](Control& control) {
      has_lease |= control.is_leased;
      if (is_released) control.is_leased = false;
    };
    visit(entry.control);
    for (auto& [neighbor, control] : entry.links) visit(control);
    if (has_lease) RecordState(label, time);
  }
}

void ControlHistory::RecordState(SwitchLabel label, Interval time) {
  if (switches_[label].is_running) return RecordSnapshot(label, time);
  if (has_run_started_) RecordDrains(label, std::max(time.end, Duration::zero()));
}

void ControlHistory::RecordDrains(SwitchLabel label, Duration time) {
  const std::optional<SwitchId> id = fabric_.labels.FindSwitch(label);
  if (!id || !fabric_.states[*id]) return;
  Switch& entry = switches_[label];
  for (size_t port = 0; port < fabric_.topology.switches[*id].links.size(); ++port) {
    const WireIndex wire = GetWire(fabric_.topology, *id, port);
    const bool is_link_drained =
        IsDrained(entry.links[fabric_.labels.GetLabel(GetReceiver(fabric_.topology, wire))]);
    const bool is_drained = is_link_drained || IsDrained(entry.control);
    DrainChange& drain = drains_[wire];
    if (is_drained == drain.is_drained && is_link_drained == drain.is_link_drained) continue;
    if (!evidence_.drains.empty()) time = std::max(time, evidence_.drains.back().time);
    drain = {time, wire, is_drained, is_link_drained};
    evidence_.drains.push_back(drain);
  }
}

void ControlHistory::RecordSnapshot(SwitchLabel label, Interval time) {
  Switch& entry = switches_[label];
  const bool is_running = entry.is_running.value_or(false);
  std::vector<SwitchSnapshot>& snapshots = evidence_.switch_snapshots;
  // A poll reads the clock before the changes that precede its snapshots.
  if (!snapshots.empty()) time.end = std::max(time.end, snapshots.back().time.end);
  if (!evidence_.faults.empty()) time.end = std::max(time.end, evidence_.faults.back().end);
  SwitchSnapshot snapshot{.time = time,
                          .label = label,
                          .is_drained = is_running && IsDrained(entry.control),
                          .min_hold_timeout = hold_timeouts_.first,
                          .max_hold_timeout = hold_timeouts_.second};
  for (const SwitchLabel neighbor : entry.neighbors) {
    const Control& control = entry.links[neighbor];
    if (is_running && !control.is_cut && !control.loses_all && !IsDrained(control)) {
      snapshot.neighbors.push_back(neighbor);
    }
  }
  const auto get_key = [](const SwitchSnapshot& value) {
    return std::tie(value.neighbors, value.is_drained, value.min_hold_timeout,
                    value.max_hold_timeout);
  };
  if (entry.snapshot_index && get_key(snapshots[*entry.snapshot_index]) == get_key(snapshot)) {
    return;
  }
  entry.snapshot_index = snapshots.size();
  snapshots.push_back(std::move(snapshot));
}

}  // namespace suvi
