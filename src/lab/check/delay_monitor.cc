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
      longest_sleeps_(fabric.states.size()),
      delays_(2 * fabric.topology.links.size()),
      repair_times_(delays_.size()) {
  for (const SwitchId id : fabric.switches) {
    const WireService& service = fabric.states[id]->service();
    cursors_[id] = {service.gaps.count(), service.late_echoes.count()};
  }
}

void DelayMonitor::HandleFault(const FabricState& state, const Fault& fault, Duration time) {
  for (const WireIndex wire : fabric_.wires) {
    if (std::ranges::count(fabric_.topology.links[wire / 2].switches, fault.target) > 0 &&
        (IsStart(fault.action) || !state.IsAlive(wire))) {
      // A process that is being replaced can still answer.
      repair_times_[wire] = time + fabric_.probe_period();
    }
  }
}

void DelayMonitor::PollGaps() {
  for (const SwitchId id : fabric_.switches) {
    const WireService& service = fabric_.states[id]->service();
    // In this order, a batch between the two reads cannot lengthen the sleep.
    const TimePoint due_time = service.due_time.Get();
    longest_sleeps_[id] = std::max(longest_sleeps_[id], due_time - service.last_time.Get());
    uint64_t& cursor = cursors_[id].gap;
    cursor = service.gaps.ReadFrom(cursor, [&](const WireWait& gap) { AddGap(id, gap); });
  }
}

void DelayMonitor::AddGap(SwitchId id, const WireWait& gap) {
  const auto [begin, end] = GetRunInterval(gap.begin, gap.end);
  gaps_[id].push_back({id, begin, end, gap.has_heartbeats});
}

Duration DelayMonitor::FindLastService(SwitchId id, Duration time) const {
  const Duration period = fabric_.probe_period();
  // Shorter gaps are not recorded.
  Duration begin = time - 2 * period;
  for (const UnplannedPause& gap : gaps_[id]) {
    if (gap.end >= time) begin = std::min(begin, gap.begin);
  }
  // A gap leaves out the sleep of a switch that probes less often.
  begin -= std::max(longest_sleeps_[id], period) - period;
  return std::min(begin, fabric_.states[id]->service().last_time.Get() - fabric_.start_time);
}

void DelayMonitor::Poll(std::span<const FaultRecord> faults) {
  PollGaps();
  for (const SwitchId id : fabric_.switches) {
    const WireService& service = fabric_.states[id]->service();
    Cursors& cursors = cursors_[id];
    cursors.late_echo = service.late_echoes.ReadFrom(cursors.late_echo, [&](const WireWait& wait) {
      // `suvi apply` can have added the link since the last poll.
      if (wait.port >= fabric_.topology.switches[id].links.size()) return;
      HandleEcho(GetWire(fabric_.topology, id, wait.port), wait, faults);
    });
  }
}

void DelayMonitor::Finish(FabricEvidence& evidence) {
  const TimePoint now = fabric_.start_time + evidence.duration;
  for (const SwitchId id : fabric_.switches) {
    fabric_.states[id]->service().VisitGap(now, fabric_.probe_period(),
                                           [&](const WireWait& gap) { AddGap(id, gap); });
  }
  AddUnplannedPauses(Duration::zero(), evidence);

  for (const WireIndex wire : fabric_.wires) {
    const TimePoint last_echo_time = fabric_.GetCounters(wire).last_echo_time.Get();
    HandleEcho(wire, {last_echo_time, now}, evidence.faults);
    std::ranges::move(delays_[wire], std::back_inserter(evidence.link_delays));
  }
}

void DelayMonitor::AddUnplannedPauses(Duration start_time, FabricEvidence& evidence) const {
  for (const SwitchId id : fabric_.switches) {
    for (UnplannedPause gap : gaps_[id]) {
      if (gap.end <= start_time) continue;
      gap.begin = std::max(gap.begin, start_time);
      for (const auto [begin, end] :
           RemovePlannedOutages({gap.begin, gap.end}, id, evidence.faults)) {
        evidence.longest_silence = std::max(evidence.longest_silence, end - begin);
        if (end - begin > kLatePeriods * fabric_.probe_period()) {
          evidence.unplanned_pauses.push_back({id, begin, end, gap.has_heartbeats});
        }
      }
    }
  }
  std::ranges::stable_sort(evidence.unplanned_pauses, {}, &UnplannedPause::begin);
}

Interval DelayMonitor::GetRunInterval(TimePoint begin, TimePoint end) const {
  return {std::max(begin - fabric_.start_time, Duration::zero()), end - fabric_.start_time};
}

void DelayMonitor::HandleEcho(WireIndex wire, const WireWait& echo,
                              std::span<const FaultRecord> faults) {
  Interval wait = GetRunInterval(echo.begin, echo.end);
  // Only after a repair does the whole time without an echo count.
  const bool follows_repair = wait.begin <= repair_times_[wire];
  if (!follows_repair) wait.begin = wait.end - echo.round_trip;
  const bool has_heartbeats = echo.has_heartbeats && !follows_repair;
  const Duration period = fabric_.probe_period();
  const Duration round_trip = wait.end - wait.begin;
  const auto is_late = [&](Duration time) { return time >= kLatePeriods * period; };
  // A shorter delay matters only to the news of a fault.
  const bool follows_fault =
      !faults.empty() && wait.begin < faults.back().end + kSettlingPeriods * period;
  if (round_trip <= period || (!is_late(round_trip) && !follows_fault)) return;

  std::vector<LinkDelay>& delays = delays_[wire];
  if (delays.empty() || delays.back().end <= wait.begin ||
      delays.back().has_heartbeats != has_heartbeats ||
      is_late(delays.back().round_trip) != is_late(round_trip)) {
    delays.push_back({.wire = wire, .begin = wait.begin, .has_heartbeats = has_heartbeats});
  }
  delays.back().end = wait.end;
  delays.back().round_trip = std::max(delays.back().round_trip, round_trip);
}

}  // namespace suvi
