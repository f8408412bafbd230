#include "lab/check/rack_paths.h"

#include <algorithm>

#include "lab/check/machine_faults.h"

namespace suvi {

std::vector<PathChange> ListPathChanges(const Evidence& evidence) {
  std::vector<PathChange> changes;
  for (const FaultRecord& record : evidence.fabric.faults) {
    changes.push_back({GetFaultInterval(record), record.fault});
  }
  std::ranges::stable_sort(changes, {}, [](const PathChange& change) {
    return std::min(change.interval.begin, Duration::zero());
  });
  for (const DrainChange& drain : evidence.fabric.drains) {
    // A drain is noticed up to one bin late. One that preceded the run has no date, and comes
    // first.
    const auto next = std::ranges::find_if(changes, [&](const PathChange& change) {
      return std::max(change.interval.end, Duration::zero()) >= drain.time;
    });
    changes.insert(next, {{drain.time - evidence.bin_width(), drain.time}, drain});
  }
  const auto insert_change = [&](const PathChange& change) {
    const auto next = std::ranges::find_if(
        changes, [&](const PathChange& other) { return other.interval.end > change.interval.end; });
    changes.insert(next, change);
  };
  std::span<const SwitchSnapshot> snapshots = evidence.fabric.switch_snapshots;
  if (const Duration time = evidence.fabric.topology_change_time;
      time != kOpenEnd && snapshots.empty()) {
    insert_change({{time, time}});
  }
  while (!snapshots.empty()) {
    Interval interval = snapshots.front().time;
    size_t count = 0;
    for (; count < snapshots.size() && snapshots[count].time.end == interval.end; ++count) {
      interval.begin = std::min(interval.begin, snapshots[count].time.begin);
    }
    insert_change({interval, snapshots.first(count)});
    snapshots = snapshots.subspan(count);
  }
  return changes;
}

RackPaths::RackPaths(const Evidence& evidence)
    : topology_(evidence.topology),
      labels_(topology_),
      has_all_survivors_(HasAllSurvivors(evidence)),
      state_(topology_),
      drains_(2 * topology_.links.size()) {}

void RackPaths::Apply(const PathChange& change) {
  if (const auto* drain = std::get_if<DrainChange>(&change.cause)) {
    drains_[drain->wire] = *drain;
  } else if (const auto* fault = std::get_if<Fault>(&change.cause)) {
    state_.Apply(*fault);
  } else if (const auto* snapshots = std::get_if<std::span<const SwitchSnapshot>>(&change.cause)) {
    for (const SwitchSnapshot& snapshot : *snapshots) snapshots_[snapshot.label] = &snapshot;
    // Another machine can have added switches and links.
    are_paths_known_ = has_all_survivors_;
  } else {
    are_paths_known_ = false;
  }
}

void RackPaths::AddUnplannedPause(SwitchId id) {
  state_.Apply({.action = FaultAction::kPause, .target = id});
  static const SwitchSnapshot stopped_snapshot;
  if (const auto entry = snapshots_.find(labels_.GetLabel(id)); entry != snapshots_.end()) {
    entry->second = &stopped_snapshot;
  }
}

void RackPaths::AddUnplannedCut(WireIndex wire) {
  const auto [first, second] = topology_.links[wire / 2].switches;
  state_.Apply({.action = FaultAction::kCut, .target = first, .peer = second});
  unplanned_cuts_.emplace(labels_.GetLabel(first), labels_.GetLabel(second));
  unplanned_cuts_.emplace(labels_.GetLabel(second), labels_.GetLabel(first));
}

std::vector<bool> RackPaths::ListUnreachableRacks(RackId source) const {
  std::vector<bool> is_unreachable(topology_.addresses.rack_count());
  if (are_paths_known_ && snapshots_.empty()) {
    const std::vector<uint16_t> distances =
        state_.ComputeDistances(source, [&](WireIndex wire) { return IsUsable(wire, source); });
    for (size_t rack = 0; rack < is_unreachable.size(); ++rack) {
      is_unreachable[rack] = distances[rack] == FabricState::kUnreachable;
    }
  } else if (are_paths_known_) {
    is_unreachable = SearchSnapshots(source);
  }
  for (size_t rack = 0; rack < is_unreachable.size(); ++rack) {
    if (!state_.IsRunning(source) || !state_.IsRunning(rack)) is_unreachable[rack] = true;
  }
  return is_unreachable;
}

bool RackPaths::IsUsable(WireIndex wire, RackId source) const {
  return !drains_[wire].is_link_drained && !drains_[wire ^ 1].is_link_drained &&
         (!drains_[wire].is_drained || GetSender(topology_, wire) == source);
}

std::vector<SwitchLabel> RackPaths::ListNeighbors(SwitchLabel label) const {
  if (const auto entry = snapshots_.find(label); entry != snapshots_.end()) {
    return entry->second->neighbors;
  }
  std::vector<SwitchLabel> neighbors;
  const std::optional<SwitchId> id = labels_.FindSwitch(label);
  for (size_t port = 0; id && port < topology_.switches[*id].links.size(); ++port) {
    const WireIndex wire = GetWire(topology_, *id, port);
    const LinkStatus& link = state_.GetLink(wire);
    // The neighbor's own snapshot has the state of its end.
    if (state_.IsRunning(*id) && !link.is_cut && link.loss_fraction < 1 &&
        !drains_[wire].is_link_drained) {
      neighbors.push_back(labels_.GetLabel(GetReceiver(topology_, wire)));
    }
  }
  return neighbors;
}

bool RackPaths::IsDrained(SwitchLabel label) const {
  if (const auto entry = snapshots_.find(label); entry != snapshots_.end()) {
    return entry->second->is_drained;
  }
  // A switch with a neighbor and without a snapshot is in the topology.
  const SwitchId id = labels_.FindSwitch(label).value();
  for (size_t port = 0; port < topology_.switches[id].links.size(); ++port) {
    if (!drains_[GetWire(topology_, id, port)].is_drained) return false;
  }
  return true;
}

std::vector<bool> RackPaths::SearchSnapshots(RackId source) const {
  std::vector<bool> is_unreachable(topology_.addresses.rack_count(), true);
  // The label of a ToR is its RackId.
  std::vector<SwitchLabel> queue = {source};
  std::set<SwitchLabel> reached = {source};
  for (size_t head = 0; head < queue.size(); ++head) {
    const SwitchLabel label = queue[head];
    if (label < is_unreachable.size()) is_unreachable[label] = false;
    if (label != source && IsDrained(label)) continue;
    for (const SwitchLabel neighbor : ListNeighbors(label)) {
      if (reached.contains(neighbor) || unplanned_cuts_.contains({label, neighbor}) ||
          std::ranges::count(ListNeighbors(neighbor), label) == 0) {
        continue;
      }
      reached.insert(neighbor);
      queue.push_back(neighbor);
    }
  }
  return is_unreachable;
}

std::vector<bool> SharedSearches::ListUnreachableRacks(const RackPaths& paths, RackId source) {
  if (paths.IsDrained(source)) return paths.ListUnreachableRacks(source);
  const auto result = std::ranges::find_if(
      results_, [&](const std::vector<bool>& is_unreachable) { return !is_unreachable[source]; });
  if (result != results_.end()) return *result;
  std::vector<bool> is_unreachable = paths.ListUnreachableRacks(source);
  if (!is_unreachable[source]) results_.push_back(is_unreachable);
  return is_unreachable;
}

}  // namespace suvi
