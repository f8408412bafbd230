#include "lab/report/fault_timeline.h"

#include <algorithm>

namespace suvi {
namespace {

// From this loss on, a link can be silent for hold_timeout.
constexpr double kMinSilentLossFraction = 0.95;

bool IsInForce(const Incident& incident, Duration time, Duration margin = {}) {
  return incident.begin <= time && time - margin < incident.end;
}

bool StopsTraffic(const Incident& incident) {
  const Fault& fault = incident.fault;
  return fault.action < FaultAction::kSetRate ||
         (fault.action == FaultAction::kSetLoss && fault.value >= 1);
}

}  // namespace

FaultTimeline::FaultTimeline(const Topology& topology, std::span<const Incident> incidents)
    : topology_(topology) {
  for (const Incident& incident : incidents) {
    const bool is_failure = incident.kind == IncidentKind::kFailure;
    if (!is_failure && incident.kind != IncidentKind::kUnplannedPause) continue;
    incidents_[std::minmax({incident.target, incident.peer.value_or(incident.target)})].push_back(
        &incident);
    if (is_failure && incident.fault.action == FaultAction::kSetLoss &&
        incident.fault.value >= kMinSilentLossFraction) {
      heavy_losses_.push_back(&incident);
    }
    if (!is_failure || !StopsTraffic(incident)) continue;
    failures_.push_back(&incident);
    change_times_.insert(change_times_.end(), {incident.begin, incident.end});
  }
  std::ranges::sort(change_times_);
}

template <typename Predicate>
const Incident* FaultTimeline::FindLatest(Target target, Duration time, Duration margin,
                                          Predicate predicate) const {
  const auto entry = incidents_.find(target);
  if (entry == incidents_.end()) return nullptr;
  const Incident* latest = nullptr;
  for (const Incident* incident : entry->second) {
    if (incident->begin > time) break;
    // A logged fault explains an unplanned pause at the same time.
    if (IsInForce(*incident, time, margin) && predicate(*incident) &&
        (latest == nullptr || incident->kind <= latest->kind)) {
      latest = incident;
    }
  }
  return latest;
}

FaultTimeline::Target FaultTimeline::GetTarget(WireIndex wire) const {
  return std::minmax({GetSender(topology_, wire), GetReceiver(topology_, wire)});
}

size_t FaultTimeline::GetEpoch(Duration time) const {
  return std::ranges::upper_bound(change_times_, time) - change_times_.begin();
}

const Incident* FaultTimeline::FindStop(SwitchId id, Duration time, Duration margin) const {
  return FindLatest({id, id}, time, margin, StopsTraffic);
}

const Incident* FaultTimeline::FindLinkFailure(WireIndex wire, Duration time,
                                               Duration margin) const {
  const Target target = GetTarget(wire);
  const Incident* first = nullptr;
  for (const Incident* incident :
       {FindLatest(target, time, margin, StopsTraffic), FindStop(target.first, time, margin),
        FindStop(target.second, time, margin)}) {
    if (incident != nullptr && (first == nullptr || incident->begin < first->begin)) {
      first = incident;
    }
  }
  return first;
}

const Incident* FaultTimeline::FindImpairment(WireIndex wire, FaultAction action,
                                              Duration time) const {
  return FindLatest(GetTarget(wire), time, {},
                    [&](const Incident& incident) { return incident.fault.action == action; });
}

const Incident* FaultTimeline::FindOutage(RackPair racks, Duration time) {
  for (const RackId rack : {racks.source, racks.destination}) {
    if (const Incident* stop = FindStop(rack, time)) return stop;
  }
  if (racks.source == racks.destination) return nullptr;
  const auto [entry, is_new] = separations_.try_emplace({racks, GetEpoch(time)});
  if (is_new) entry->second = FindSeparation(failures_, racks, time);
  return entry->second;
}

const Incident* FaultTimeline::FindLossyLastLink(RackPair racks, Duration begin) const {
  if (heavy_losses_.empty() || racks.source == racks.destination) return nullptr;
  std::vector<const Incident*> failures = failures_;
  failures.insert(failures.end(), heavy_losses_.begin(), heavy_losses_.end());
  for (const Incident* failure : failures) {
    if (failure->end <= begin) continue;
    const Incident* last = FindSeparation(failures, racks, std::max(failure->begin, begin));
    if (last != nullptr && !StopsTraffic(*last)) return last;
  }
  return nullptr;
}

const Incident* FaultTimeline::FindSeparation(std::span<const Incident* const> failures,
                                              RackPair racks, Duration time) const {
  std::vector<const Incident*> active;
  std::ranges::copy_if(failures, std::back_inserter(active),
                       [&](const Incident* failure) { return IsInForce(*failure, time); });
  const auto has_path = [&](size_t failure_count) {
    FabricState state(topology_);
    for (const Incident* failure : std::span(active).first(failure_count)) {
      Fault fault = failure->fault;
      if (fault.action == FaultAction::kSetLoss) fault.action = FaultAction::kCut;
      state.Apply(fault);
    }
    return state.ComputeDistances(racks.source)[racks.destination] != FabricState::kUnreachable;
  };
  if (active.empty() || has_path(active.size())) return nullptr;
  // The first of them after which no path was left.
  return *std::ranges::partition_point(active, [&](const Incident* const& failure) {
    return has_path(&failure - active.data() + 1);
  });
}

const std::vector<std::vector<WireIndex>>& FaultTimeline::GetHops(RackPair racks) {
  const auto [entry, is_new] = hops_.try_emplace(racks);
  if (!is_new) return entry->second;
  const FabricState state(topology_);
  const std::vector<uint16_t> from_source = state.ComputeDistances(racks.source);
  const std::vector<uint16_t> to_destination = state.ComputeDistances(racks.destination);
  for (WireIndex wire = 0; wire < 2 * topology_.links.size(); ++wire) {
    const size_t distance = from_source[GetSender(topology_, wire)];
    if (distance + 1 + to_destination[GetReceiver(topology_, wire)] ==
        from_source[racks.destination]) {
      entry->second.resize(std::max(entry->second.size(), distance + 1));
      entry->second[distance].push_back(wire);
    }
  }
  return entry->second;
}

const Incident* FaultTimeline::FindLinkFault(WireIndex wire, Duration time) const {
  const Incident* fault = FindLinkFailure(wire, time);
  if (fault == nullptr) {
    fault = FindLatest(GetTarget(wire), time, {}, [](const Incident&) { return true; });
  }
  return fault != nullptr && fault->kind == IncidentKind::kFailure ? fault : nullptr;
}

const Incident* FaultTimeline::FindUnavoidableFault(SwitchId id, RackId rack, Duration time) {
  if (incidents_.empty()) return nullptr;
  for (const std::vector<WireIndex>& hop : GetHops({id, rack})) {
    const Incident* latest = nullptr;
    const bool is_unavoidable = std::ranges::all_of(hop, [&](WireIndex wire) {
      const Incident* fault = FindLinkFault(wire, time);
      if (fault != nullptr && (latest == nullptr || fault->begin > latest->begin)) latest = fault;
      return fault != nullptr;
    });
    if (is_unavoidable) return latest;
  }
  return nullptr;
}

CapacityLoss FaultTimeline::SumLosses(std::span<const WireIndex> wires, Duration time) const {
  std::map<const Incident*, double> lost_bps;
  double total_bps = 0;
  for (const WireIndex wire : wires) {
    const double rate_bps = topology_.links[wire / 2].rate.bits_per_second();
    total_bps += rate_bps;
    if (const Incident* fault = FindLinkFault(wire, time)) {
      lost_bps[fault] += fault->severity * rate_bps;
    }
  }
  CapacityLoss loss;
  for (const auto& [fault, bps] : lost_bps) {
    loss.share += bps / total_bps;
    if (loss.fault == nullptr || bps >= lost_bps.at(loss.fault)) loss.fault = fault;
  }
  return loss;
}

CapacityLoss FaultTimeline::MeasureHopLoss(WireIndex wire, RackPair racks, Duration time) {
  if (incidents_.empty()) return {};
  const std::vector<std::vector<WireIndex>>& hops = GetHops(racks);
  for (const std::vector<WireIndex>& hop : hops) {
    if (std::ranges::binary_search(hop, wire)) return SumLosses(hop, time);
  }
  CapacityLoss largest;
  for (const std::vector<WireIndex>& hop : hops) {
    if (const CapacityLoss loss = SumLosses(hop, time); loss.share > largest.share) largest = loss;
  }
  return {largest.fault, largest.fault != nullptr ? 1.0 : 0.0};
}

}  // namespace suvi
