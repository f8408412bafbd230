#include "lab/check/delay_monitor.h"

#include <algorithm>

namespace suvi {
namespace {

// Returns the parts of `gap` in which `faults` take switch `id` for running.
std::vector<Interval> RemovePlannedOutages(Interval gap, SwitchId id,
                                           std::span<const FaultRecord> faults) {
  std::vector<Interval> parts;
  bool is_stopped = false;
  for (const FaultRecord& record : faults) {
    const FaultAction action = record.fault.action;
    if (record.fault.is_link_fault() || record.fault.target != id || record.begin > gap.end) {
      continue;
    }
    if (!is_stopped && record.begin > gap.begin) parts.push_back({gap.begin, record.begin});
    gap.begin = std::max(gap.begin, record.end);
    is_stopped = action == FaultAction::kKill || action == FaultAction::kPause;
  }
  if (!is_stopped && gap.end > gap.begin) parts.push_back(gap);
  return parts;
}

}  // namespace

DelayMonitor::DelayMonitor(const WatchedFabric& fabric)
    : fabric_(fabric),
      cursors_(fabric.states.size()),
      gaps_(fabric.states.size()),
      delays_(2 * fabric.topology.links.size()) {
  for (const SwitchId id : fabric.switches) {
    const WireService& service = fabric.states[id]->service();
    cursors_[id] = {service.gaps.count(), service.late_echoes.count()};
  }
}

void DelayMonitor::Poll(std::span<const FaultRecord> faults) {
  for (const SwitchId id : fabric_.switches) {
    const WireService& service = fabric_.states[id]->service();
    Cursors& cursors = cursors_[id];
    cursors.gap = service.gaps.ReadFrom(cursors.gap, [&](const WireWait& gap) {
      gaps_[id].push_back(GetRunInterval(gap.begin, gap.end));
    });
    cursors.late_echo = service.late_echoes.ReadFrom(cursors.late_echo, [&](const WireWait& wait) {
      AddLateEcho(GetWire(fabric_.topology, id, wait.port), GetRunInterval(wait.begin, wait.end),
                  wait.hold_time, faults);
    });
  }
}

void DelayMonitor::Finish(FabricEvidence& evidence) {
  const TimePoint now = fabric_.start_time + evidence.duration;
  for (const SwitchId id : fabric_.switches) {
    const TimePoint last_time = fabric_.states[id]->service().last_time.Get();
    if (last_time != TimePoint()) gaps_[id].push_back(GetRunInterval(last_time, now));
    for (const Interval& gap : gaps_[id]) {
      for (const auto [begin, end] : RemovePlannedOutages(gap, id, evidence.faults)) {
        evidence.longest_silence = std::max(evidence.longest_silence, end - begin);
        if (end - begin > kLatePeriods * fabric_.probe_period()) {
          evidence.unplanned_pauses.push_back({id, begin, end});
        }
      }
    }
  }
  std::ranges::stable_sort(evidence.unplanned_pauses, {}, &UnplannedPause::begin);

  for (const WireIndex wire : fabric_.wires) {
    const TimePoint since = fabric_.GetCounters(wire).unanswered_since.Get();
    if (since != TimePoint()) {
      AddLateEcho(wire, GetRunInterval(since, now), fabric_.probe_period(), evidence.faults);
    }
    std::ranges::move(delays_[wire], std::back_inserter(evidence.link_delays));
  }
}

Interval DelayMonitor::GetRunInterval(TimePoint begin, TimePoint end) const {
  return {std::max(begin - fabric_.start_time, Duration::zero()), end - fabric_.start_time};
}

void DelayMonitor::AddLateEcho(WireIndex wire, Interval wait, Duration hold_time,
                               std::span<const FaultRecord> faults) {
  const Duration period = fabric_.probe_period();
  const Duration round_trip = wait.end - wait.begin - hold_time;
  const auto is_late = [&](Duration time) { return time >= kLatePeriods * period; };
  // A shorter delay matters only to the news of a fault.
  const bool follows_fault =
      !faults.empty() && wait.begin < faults.back().end + kSettlingPeriods * period;
  if (round_trip <= period || (!is_late(round_trip) && !follows_fault)) return;

  std::vector<LinkDelay>& delays = delays_[wire];
  if (delays.empty() || delays.back().end <= wait.begin ||
      is_late(delays.back().round_trip) != is_late(round_trip)) {
    delays.push_back({.wire = wire, .begin = wait.begin});
  }
  delays.back().end = wait.end;
  delays.back().round_trip = std::max(delays.back().round_trip, round_trip);
}

}  // namespace suvi
