#include "lab/check/outage_log.h"

#include <algorithm>

#include "lab/check/rack_paths.h"

namespace suvi {
namespace {

// A packet waits in its host's socket and its ToR's queue for at most this long without an outage.
constexpr Duration kMaxQueueTime = std::chrono::seconds(5);
// A ToR counts what it could not recover within this time of its start, unless it stalls.
constexpr Duration kMaxStartTime = std::chrono::seconds(1);

bool IsOpen(const std::vector<Interval>& intervals) {
  return !intervals.empty() && intervals.back().end == kOpenEnd;
}

bool IsFaultOfProcess(const PathChange& change, SwitchId id) {
  const auto* fault = std::get_if<Fault>(&change.cause);
  return fault != nullptr && !fault->is_link_fault() && fault->target == id;
}

// Opens an interval at `time`, or reopens the last one if it has not ended by then.
void OpenInterval(std::vector<Interval>& intervals, Duration time) {
  if (intervals.empty() || intervals.back().end < time) intervals.push_back({time});
  intervals.back().end = kOpenEnd;
}

// Returns when `source` first had a path to `destination` from `time` on, if a switch in an
// unplanned pause is no path. Routes need `convergence_time` to cross a switch.
Duration FindPathReturn(const Evidence& evidence, const RackPaths& paths, RackId source,
                        RackId destination, Duration time, Duration convergence_time) {
  // Each switch only needs to run once, so a later pause of the same one does not count.
  const Duration last_begin = time + convergence_time;
  for (;;) {
    std::optional<RackPaths> paused_paths;
    Duration resume_time = kOpenEnd;
    for (const auto& [id, begin, end, has_heartbeats] : evidence.fabric.unplanned_pauses) {
      if (begin > last_begin || end <= time) continue;
      if (!paused_paths) paused_paths.emplace(paths);
      paused_paths->AddUnplannedPause(id);
      resume_time = std::min(resume_time, end);
    }
    if (!paused_paths || !paused_paths->ListUnreachableRacks(source)[destination]) return time;
    time = resume_time;
  }
}

}  // namespace

OutageLog::OutageLog(const Evidence& evidence)
    : evidence_(evidence),
      delays_(evidence),
      pauses_(evidence),
      partitions_(evidence),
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
  for (size_t rack = 0; rack < crashes_.size(); ++rack)
    hold_timeout_ranges_.push_back(evidence.GetHoldTimeoutRange(rack));
  AddCrashes();
  for (const PathChange& change : ListPathChanges(evidence)) path_changes_.push_back({change, {}});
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

int64_t OutageLog::GetMaxUnreadCount(RackId rack) const {
  const auto is_in_rack = [&](const PortFailure& failure) {
    return GetHostLocation(evidence_.topology, failure.host).rack == rack;
  };
  if (final_stop_times_[rack] != kOpenEnd ||
      std::ranges::any_of(evidence_.hosts.port_failures, is_in_rack)) {
    return INT64_MAX;
  }
  const std::vector<InputLoss>& losses = evidence_.fabric.input_losses;
  const auto loss = std::ranges::find(losses, rack, &InputLoss::rack);
  return loss == losses.end()
             ? 0
             : static_cast<int64_t>(std::min<uint64_t>(loss->frame_count, INT64_MAX));
}

bool OutageLog::HasLostState(RackId rack, Interval count_time) const {
  const std::span<const Interval> pauses = pauses_.GetPauses(rack);
  return IsInEffect(state_losses_[rack], count_time, kMaxStartTime, {pauses.begin(), pauses.end()});
}

bool OutageLog::HasFatalCrash(RackId rack, Interval time) const {
  return std::ranges::any_of(deaths_[rack], [&](const Interval& death) {
    return time.begin <= death.end && death.begin <= time.end + evidence_.probe_period();
  });
}

bool OutageLog::HasPeerLostState(RackId source, RackId destination, Interval count_time) {
  return IsInEffect(state_losses_[destination], count_time, source, destination,
                    GetMaxHoldTime(source));
}

bool OutageLog::HasLongOutage(RackId source, RackId destination, Interval count_time) {
  return IsInEffect(GetLongOutages(source)[destination], count_time, source, destination,
                    GetMaxHoldTime(source));
}

std::string_view OutageLog::FindLikelyCause(RackId source, RackId destination,
                                            Interval count_time) {
  if (!has_timeout_loss_[source]) return "";
  if (IsInEffect(ListHostStalls(source, destination), count_time, source, destination, {})) {
    return "; likely cause: the destination's traffic hosts did not run for hold_timeout";
  }
  if (IsInEffect(partitions_.ListPartitions(source, destination), count_time, source, destination,
                 GetMaxHoldTime(source))) {
    return "; likely cause: the links between their machines were silent for hold_timeout";
  }
  return "";
}

Duration OutageLog::GetMaxHoldTime(RackId source) const {
  return hold_timeout_ranges_[source].second + kMaxQueueTime;
}

std::vector<Interval> OutageLog::ListHostStalls(RackId source, RackId destination) const {
  const FabricEvidence& fabric = evidence_.fabric;
  const auto machine = std::ranges::find(
      fabric.machines, GetMachine(evidence_.topology, destination), &MachineEvidence::address);
  if (machine == fabric.machines.end()) return {};
  // The exact test reads all snapshots, and a busy machine has hundreds of short stalls.
  const Duration min_timeout =
      std::min(hold_timeout_ranges_[source].first, hold_timeout_ranges_[destination].first);
  std::vector<Interval> stalls;
  std::ranges::copy_if(
      machine->host_stalls, std::back_inserter(stalls),
      [&](const Interval& stall) { return stall.end - stall.begin >= min_timeout; });
  std::erase_if(stalls, [&](const Interval& stall) {
    return stall.end - stall.begin < std::min(evidence_.GetHoldTimeout(source, stall),
                                              evidence_.GetHoldTimeout(destination, stall));
  });
  return stalls;
}

bool OutageLog::IsInEffect(std::span<const Interval> events, Interval count_time, RackId source,
                           RackId destination, Duration delay) {
  if (events.empty()) return false;
  std::vector<Interval> interruptions = GetOutages(source).outages[destination];
  for (const RackId rack : {source, destination}) {
    std::ranges::copy(pauses_.GetPauses(rack), std::back_inserter(interruptions));
  }
  return IsInEffect(events, count_time, delay, std::move(interruptions));
}

bool OutageLog::IsInEffect(std::span<const Interval> events, Interval count_time, Duration delay,
                           std::vector<Interval> interruptions) const {
  const Duration settling_time = kSettlingPeriods * evidence_.probe_period() + clock_error_;
  const bool is_at_start = std::min(count_time.end, evidence_.fabric.duration) <= settling_time;
  std::ranges::sort(interruptions, {}, &Interval::begin);
  return std::ranges::any_of(events, [&](const Interval& event) {
    // An event that was over before the run counts only for the run's first polls.
    if (event.begin > count_time.end + clock_error_ ||
        (!is_at_start && event.end < -settling_time)) {
      return false;
    }
    Duration expiry_time = event.end + settling_time + delay;
    Duration counted_until = event.end;
    for (const Interval& interruption : interruptions) {
      if (interruption.begin > expiry_time) break;
      if (interruption.end <= counted_until) continue;
      if (interruption.end >= count_time.begin) return true;
      expiry_time += interruption.end - std::max(interruption.begin, counted_until);
      counted_until = interruption.end;
    }
    return count_time.begin <= expiry_time;
  });
}

LossCauses OutageLog::FindCauses(const FlowLoss& loss) {
  // Other racks get this long to learn that a ToR has died or is back.
  const Duration recovery_time = kSettlingPeriods * evidence_.probe_period() + clock_error_;
  // A ToR holds a packet for longer only on a starved machine, and then gives up none.
  const Duration hold_time =
      has_timeout_loss_[loss.source] ? GetMaxHoldTime(loss.source) : kOpenEnd;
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
  // A host cannot know that its ToR will return, so it can abandon a flow that has lost nothing.
  const bool is_abandoned = loss.packet_count == 0 && !has_timeout_loss_[loss.source];
  const Outages& outages =
      is_abandoned ? GetOutages(loss.source).host_outages : GetLongOutages(loss.source);
  const bool has_long_outage = has_cause(outages[loss.destination]);
  // The delay of the news takes a search of the fabric, and adds nothing to such an outage.
  const std::vector<Interval> deaths =
      is_last_covered ? deaths_[loss.destination] : ListDeathsSeenBySource(loss);
  const LossCauses causes{has_cause(crashes), has_cause(state_losses_[loss.source]),
                          IsDeadAtEnd(loss.source) && has_cause(crashes.last(1)), has_cause(deaths),
                          has_long_outage};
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

OutageLog::Outages OutageLog::FindOutages(RackId source, bool ignores_own_downtime) {
  // An outage lasts until the routes are back, which takes no longer than a failover.
  const Duration convergence_time = kFailoverPeriods * evidence_.probe_period();
  Outages outages(crashes_.size());
  RackPaths paths(evidence_);
  // Indexed by RackId: until when unplanned pauses extend the last outage.
  std::vector<Duration> return_times(outages.size(), Duration::min());
  for (auto& [change, searches] : path_changes_) {
    if (ignores_own_downtime && IsFaultOfProcess(change, source)) continue;
    paths.Apply(change);
    const std::vector<bool> is_unreachable = ignores_own_downtime
                                                 ? paths.ListUnreachableRacks(source)
                                                 : searches.ListUnreachableRacks(paths, source);
    for (size_t rack = 0; rack < outages.size(); ++rack) {
      if (is_unreachable[rack]) {
        OpenInterval(outages[rack], change.interval.begin);
      } else if (IsOpen(outages[rack]) || change.interval.end < return_times[rack]) {
        Interval& outage = outages[rack].back();
        Duration end = change.interval.end;
        // A source that has given the rack up learns of the repair only through running switches.
        if (end - outage.begin >= evidence_.GetHoldTimeout(source, {outage.begin, end})) {
          end = FindPathReturn(evidence_, paths, source, rack, end, convergence_time);
        }
        return_times[rack] = end > change.interval.end ? end : Duration::min();
        outage.end = end + convergence_time;
      }
    }
  }
  return outages;
}

const OutageLog::SourceOutages& OutageLog::GetOutages(RackId source) {
  const auto [entry, is_new] = source_outages_.try_emplace(source);
  auto& [outages, host_outages, long_outages] = entry->second;
  if (!is_new) return entry->second;

  outages = FindOutages(source, /*ignores_own_downtime=*/false);
  const bool has_returned = evidence_.info.keeps_packets_after_downtime &&
                            final_stop_times_[source] == kOpenEnd &&
                            std::ranges::any_of(path_changes_, [&](const auto& change) {
                              return IsFaultOfProcess(change.first, source);
                            });
  host_outages = outages;
  long_outages = has_returned ? FindOutages(source, /*ignores_own_downtime=*/true) : outages;
  const Duration convergence_time = kFailoverPeriods * evidence_.probe_period();
  // A ToR dates an outage from the last datagram before it, and a run can end as the ToR gives up.
  const Duration run_end = evidence_.fabric.duration + convergence_time + clock_error_;
  const auto is_short = [&](const Interval& interval) {
    const Duration duration_without_path =
        std::min(interval.end - convergence_time, run_end) - interval.begin;
    return duration_without_path < evidence_.GetHoldTimeout(source, interval);
  };
  for (std::vector<Interval>& intervals : host_outages) std::erase_if(intervals, is_short);
  for (std::vector<Interval>& intervals : long_outages) std::erase_if(intervals, is_short);
  return entry->second;
}

}  // namespace suvi
