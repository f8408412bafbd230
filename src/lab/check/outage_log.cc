#include "lab/check/outage_log.h"

#include <algorithm>
#include <variant>

#include "lab/check/fabric_state.h"

namespace suvi {
namespace {

// A packet waits in its host's socket and its ToR's queue for at most this long without an outage.
constexpr Duration kMaxQueueTime = std::chrono::seconds(5);

bool IsOpen(const std::vector<Interval>& intervals) {
  return !intervals.empty() && intervals.back().end == kOpenEnd;
}

// Opens an interval at `time`, or reopens the last one if it has not ended by then.
void OpenInterval(std::vector<Interval>& intervals, Duration time) {
  if (intervals.empty() || intervals.back().end < time) intervals.push_back({time});
  intervals.back().end = kOpenEnd;
}

// Returns when the fault took effect, with negative times before the run.
Interval GetFaultInterval(const FaultRecord& record) {
  return {record.begin - record.prior_silence, record.end - record.lead_time};
}

// A fault or a change of a drain, which took effect within `interval`.
struct PathChange {
  Interval interval;
  // Empty for a change of the topology.
  std::variant<std::monostate, Fault, DrainChange> cause;
};

// Returns them in order of time. Those that preceded the run have negative times.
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
  if (const Duration time = evidence.fabric.topology_change_time; time != kOpenEnd) {
    const auto next = std::ranges::find_if(
        changes, [&](const PathChange& change) { return change.interval.end > time; });
    changes.insert(next, PathChange{{time, time}});
  }
  return changes;
}

}  // namespace

OutageLog::OutageLog(const Evidence& evidence)
    : evidence_(evidence),
      delays_(evidence),
      crashes_(evidence.topology.addresses.rack_count()),
      state_losses_(crashes_.size()),
      deaths_(crashes_.size()),
      final_stop_times_(crashes_.size(), kOpenEnd),
      has_timeout_loss_(crashes_.size()) {
  const std::vector<TopologySwitch>& switches = evidence.topology.switches;
  const bool spans_machines = std::ranges::any_of(switches, [&](const TopologySwitch& other) {
    return other.endpoint.address != switches[0].endpoint.address;
  });
  if (spans_machines && !evidence.info.is_simulated) clock_error_ = kClockSkewBound;
  for (const LossRecord& loss : evidence.fabric.losses) {
    if (loss.reason == LossReason::kHoldTimeout || loss.reason == LossReason::kHostDisconnected) {
      has_timeout_loss_[loss.rack] = true;
    }
  }
  AddCrashes();
}

void OutageLog::AddCrashes() {
  FabricState state(evidence_.topology);
  std::vector<Interval> last_deaths(crashes_.size());
  for (const FaultRecord& record : evidence_.fabric.faults) {
    const Fault& fault = record.fault;
    const SwitchId rack = fault.target;
    if (rack >= crashes_.size()) continue;
    state.Apply(fault);
    final_stop_times_[rack] =
        state.IsRunning(rack) ? kOpenEnd : std::min(final_stop_times_[rack], record.begin);
    if (record.is_handover || (fault.action != FaultAction::kKill && !IsStart(fault.action))) {
      continue;
    }
    std::vector<Interval>& crashes = crashes_[rack];
    std::vector<Interval>& state_losses = state_losses_[rack];
    const Interval interval = GetFaultInterval(record);
    if (!IsOpen(crashes)) {
      crashes.push_back({interval.begin, kOpenEnd});
      last_deaths[rack] = interval;
    }
    // A killed ToR keeps its files, unless its machine is destroyed.
    const bool is_state_lost = IsStart(fault.action) ? !record.has_kept_state : record.is_inferred;
    if (is_state_lost && !IsOpen(state_losses)) {
      state_losses.push_back(crashes.back());
      deaths_[rack].push_back(last_deaths[rack]);
    }
    if (!IsStart(fault.action)) continue;
    crashes.back().end = interval.end;
    if (IsOpen(state_losses)) state_losses.back().end = interval.end;
  }
}

bool OutageLog::HasBegun(const std::vector<Interval>& events, Duration time) const {
  const Duration settling_time = kSettlingPeriods * evidence_.probe_period() + clock_error_;
  const bool is_at_start = std::min(time, evidence_.fabric.duration) <= settling_time;
  return std::ranges::any_of(events, [&](const Interval& event) {
    return event.begin <= time + clock_error_ && (is_at_start || event.end >= -settling_time);
  });
}

LossCauses OutageLog::FindCauses(const FlowLoss& loss) {
  // Other racks get this long to learn that a ToR has died or is back.
  const Duration recovery_time = kSettlingPeriods * evidence_.probe_period() + clock_error_;
  // A ToR holds a packet for longer only on a starved machine, and then gives up none.
  const Duration hold_time = has_timeout_loss_[loss.source]
                                 ? evidence_.GetHoldTimeout(loss.source) + kMaxQueueTime
                                 : kOpenEnd;
  const Duration held_until =
      std::min(loss.end + (loss.has_resumed ? Duration() : hold_time), loss.notice_time) +
      clock_error_;
  bool is_last_covered = false;
  const auto has_cause = [&](std::span<const Interval> events) {
    bool is_found = false;
    for (const Interval& event : events) {
      if (event.begin > held_until || loss.first_send > event.end + recovery_time) continue;
      is_found = true;
      is_last_covered |= loss.last_send <= event.end + recovery_time;
    }
    return is_found;
  };
  const std::span<const Interval> crashes = crashes_[loss.source];
  const LossCauses causes{has_cause(crashes), has_cause(state_losses_[loss.source]),
                          IsDeadAtEnd(loss.source) && has_cause(crashes.last(1)),
                          has_cause(ListDeathsSeenBySource(loss)),
                          has_cause(GetLongOutages(loss.source)[loss.destination])};
  return is_last_covered ? causes : LossCauses();
}

std::vector<Interval> OutageLog::ListDeathsSeenBySource(const FlowLoss& loss) const {
  std::vector<Interval> intervals = deaths_[loss.destination];
  for (Interval& interval : intervals) {
    if (loss.last_send <= interval.end + kSettlingPeriods * evidence_.probe_period()) continue;
    interval.end +=
        delays_.ComputeNewsDelay(loss.source, loss.destination, {interval.begin, loss.last_send});
  }
  return intervals;
}

const OutageLog::Outages& OutageLog::GetLongOutages(RackId source) {
  const auto [entry, is_new] = long_outages_.try_emplace(source, crashes_.size());
  Outages& outages = entry->second;
  if (!is_new) return outages;

  // An outage lasts until the routes are back, which takes no longer than a failover.
  const Duration convergence_time = kFailoverPeriods * evidence_.probe_period();
  FabricState state(evidence_.topology);
  std::vector<DrainChange> drains(2 * evidence_.topology.links.size());
  const auto is_usable = [&](WireIndex wire) {
    return !drains[wire].is_link_drained && !drains[wire ^ 1].is_link_drained &&
           (!drains[wire].is_drained || GetSender(evidence_.topology, wire) == source);
  };
  bool are_paths_known = true;
  for (const auto& [interval, cause] : ListPathChanges(evidence_)) {
    if (const auto* drain = std::get_if<DrainChange>(&cause)) {
      drains[drain->wire] = *drain;
    } else if (const auto* fault = std::get_if<Fault>(&cause)) {
      state.Apply(*fault);
    } else {
      are_paths_known = false;
    }
    const std::vector<uint8_t> distances = state.ComputeDistances(source, is_usable);
    for (size_t rack = 0; rack < outages.size(); ++rack) {
      if (!state.IsRunning(source) || !state.IsRunning(rack) ||
          (are_paths_known && distances[rack] == FabricState::kUnreachable)) {
        OpenInterval(outages[rack], interval.begin);
      } else if (IsOpen(outages[rack])) {
        outages[rack].back().end = interval.end + convergence_time;
      }
    }
  }
  // A ToR dates an outage from the last datagram before it, and a run can end as the ToR gives up.
  const Duration run_end = evidence_.fabric.duration + convergence_time + clock_error_;
  for (std::vector<Interval>& intervals : outages) {
    std::erase_if(intervals, [&](const Interval& interval) {
      const Duration duration_without_path =
          std::min(interval.end - convergence_time, run_end) - interval.begin;
      return duration_without_path < evidence_.GetHoldTimeout(source);
    });
  }
  return outages;
}

}  // namespace suvi
