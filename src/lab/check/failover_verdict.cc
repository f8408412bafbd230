// Times each wire's last send to a failed hop, and applies the exemption of delay.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "lab/check/delay_log.h"
#include "lab/check/link_outages.h"
#include "lab/check/machine_faults.h"
#include "lab/check/remote_failovers.h"
#include "lab/check/verdicts.h"

namespace suvi {
namespace {

// The records of one wire during one failure.
struct WireFailover {
  const FailoverRecord* record = nullptr;
  // Empty if no timely path existed. Otherwise it is the longest, and that of `record`.
  std::optional<Duration> time;
  // A send was too late, unless the wires of an uncovered machine exempt it.
  bool is_undecided = false;
  // Without this, only another machine can tell whether the promise was exercised.
  bool has_observed_path = false;
};

std::string FormatPeriods(const Evidence& evidence, Duration time) {
  return fmt::format("{:.1f} periods ({:.1f} ms)",
                     ToSeconds(time) / ToSeconds(evidence.probe_period()), ToSeconds(time) * 1e3);
}

// A paused switch sends nothing, so its time to react starts again when it resumes, as after a
// planned pause. `pauses` are the sender's, in order of time.
Duration FindFailureTime(const FailoverRecord& record, Duration time,
                         std::span<const Interval> pauses, Duration limit) {
  for (const Interval& pause : pauses) {
    if (pause.begin > std::min(time + limit, record.last_send)) break;
    time = std::max(time, pause.end);
  }
  return time;
}

// A sender whose own batches were late gives a starved hop a multiple of their longest gap, if that
// exceeds kStarvationPeriods. Returns when that time ended.
Duration FindStarvationTime(const Evidence& evidence, const FailoverRecord& record) {
  constexpr int kGapFactor = 8;
  // The sender forgets a gap within this many of its length.
  constexpr int kGapMemoryFactor = 32;
  const SwitchId sender = GetSender(evidence.topology, record.wire);
  const Duration stall_begin = record.since - kStarvationPeriods * evidence.probe_period();
  Duration time = record.since;
  for (const auto& [id, begin, end, has_heartbeats] : evidence.fabric.unplanned_pauses) {
    const Duration gap = end - begin;
    if (id == sender && begin < record.last_send && end + kGapMemoryFactor * gap > record.since)
      time = std::max(time, stall_begin + (kGapFactor + 2) * gap);
  }
  return time;
}

// Whether a repair that only another machine has logged made the wire valid before the send.
bool WasRepairedRemotely(const Evidence& evidence, const FailoverRecord& record) {
  if (!evidence.is_merged || record.is_unplanned || record.is_behind_pause) return false;
  const Topology& topology = evidence.topology;
  const SwitchId sender = GetSender(topology, record.wire);
  FabricState state(topology);
  for (const FaultRecord& entry : evidence.fabric.faults) {
    const bool is_remote_repair =
        IsRepair(entry.fault) &&
        GetMachine(topology, entry.fault.target) != GetMachine(topology, sender);
    if (entry.begin - (is_remote_repair ? kClockSkewBound : Duration::zero()) < record.last_send) {
      state.Apply(entry.fault);
    }
  }
  return state.HasPath(record.wire, record.rack);
}

// One record can span several failures: another machine has logged a repair and a further fault, or
// a failure behind a live hop has outlasted the first one. Returns the time of the last fault
// before the send that made the wire invalid.
Duration FindLastInvalidation(const Evidence& evidence, const FailoverRecord& record) {
  if (record.is_unplanned || record.is_behind_pause) return record.since;
  std::vector<FaultRecord> faults;
  std::ranges::copy_if(evidence.fabric.faults, std::back_inserter(faults),
                       [&](const FaultRecord& entry) { return entry.begin < record.last_send; });
  // A live hop may announce a repair before it can know of the next failure.
  const auto is_valid = [&](FabricState state, size_t next_index) {
    for (const FaultRecord& entry : std::span(faults).subspan(next_index)) {
      if (!record.is_hop_dead && IsRepair(entry.fault)) state.Apply(entry.fault);
    }
    return state.HasPath(record.wire, record.rack);
  };
  Duration time = record.since;
  FabricState state(evidence.topology);
  for (size_t index = 0; index < faults.size(); ++index) {
    const bool was_valid = faults[index].begin > record.since && is_valid(state, index);
    state.Apply(faults[index].fault);
    if (was_valid && !is_valid(state, index + 1)) time = std::max(time, faults[index].end);
  }
  return time;
}

// Whether the wire was valid at the send, if the stopped switches of uncovered machines that were
// heard again are taken for running. Only their machines have logged the repair.
bool WasRepairHeard(const Evidence& evidence, const DelayLog& delays,
                    const FailoverRecord& record) {
  if (record.is_unplanned) return false;
  const Topology& topology = evidence.topology;
  const Duration limit = kFailoverPeriods * evidence.probe_period();
  std::vector<Fault> repairs;
  for (const auto& [wire, begin, end] : evidence.fabric.unexpected_arrivals) {
    const SwitchId neighbor = GetReceiver(topology, wire);
    // The next hop itself must have been heard on the wire of the send.
    if (evidence.IsCovered(neighbor) || begin > record.last_send ||
        end + limit < record.last_send ||
        (neighbor == GetReceiver(topology, record.wire) && wire != record.wire)) {
      continue;
    }
    repairs.push_back({.action = FaultAction::kRestart, .target = neighbor});
  }
  if (repairs.empty()) return false;
  if (record.is_behind_pause) return !delays.IsHopIsolated(record, repairs);
  FabricState state(topology);
  for (const FaultRecord& entry : evidence.fabric.faults) {
    if (entry.begin < record.last_send) state.Apply(entry.fault);
  }
  for (const Fault& repair : repairs) state.Apply(repair);
  return state.HasPath(record.wire, record.rack);
}

std::vector<WireFailover> TimeFailovers(const Evidence& evidence,
                                        std::span<const FailoverRecord> records, DelayLog& delays,
                                        FailoverStatistics& statistics, bool& has_unlogged_repair) {
  const Duration limit = kFailoverPeriods * evidence.probe_period();
  const PauseLog pauses(evidence);
  std::map<std::pair<Duration, WireIndex>, WireFailover> failovers;
  for (const FailoverRecord& record : records) {
    Duration fault_time = record.last_send - record.since > limit
                              ? FindLastInvalidation(evidence, record)
                              : record.since;
    if (record.is_hop_starved) fault_time = FindStarvationTime(evidence, record);
    const Duration failure_time = FindFailureTime(
        record, fault_time, pauses.GetPauses(GetSender(evidence.topology, record.wire)), limit);
    if (record.until - failure_time <= limit ||
        (record.is_unplanned && !record.is_hop_starved &&
         pauses.WasNeighborIdle({record.wire, record.since, record.until}))) {
      continue;
    }
    if (record.is_behind_pause && !delays.IsHopIsolated(record)) continue;
    Duration time = std::max(record.last_send - failure_time, Duration::zero());
    if (time > limit && WasRepairedRemotely(evidence, record)) continue;
    // Another machine's `suvi apply` can have given the hop a new path.
    const bool follows_change =
        evidence.is_merged && record.last_send > evidence.fabric.topology_change_time;
    if (time > limit && (follows_change || WasRepairHeard(evidence, delays, record))) {
      has_unlogged_repair = true;
      continue;
    }
    const auto path = delays.FindOtherPath(record, failure_time + std::max(time, limit));
    if (path == DelayLog::OtherPath::kNone) continue;
    statistics.longest_without_exemption = std::max(statistics.longest_without_exemption, time);

    WireFailover& failover =
        failovers.try_emplace({record.since, record.wire}, WireFailover{&record}).first->second;
    if (path == DelayLog::OtherPath::kLate) continue;
    failover.has_observed_path |= path == DelayLog::OtherPath::kTimely;
    if (time > limit) {
      const auto excess = record.is_hop_dead ? Duration::zero() : delays.ComputeExcessDelay(record);
      if (!excess || path == DelayLog::OtherPath::kUnobserved) {
        failover.is_undecided = true;
        continue;
      }
      time = std::max(time - *excess, Duration::zero());
    }
    if (failover.time < time) {
      failover.record = &record;
      failover.time = time;
    }
  }
  std::vector<WireFailover> list;
  list.reserve(failovers.size());
  for (const auto& [key, failover] : failovers) list.push_back(failover);
  return list;
}

// Whether the hop of an unplanned record was paused or cut off, rather than only late. Of a machine
// without a result, the silence is all that is known.
bool HasHopFailed(const Evidence& evidence, const PauseLog& pauses, const FailoverRecord& record) {
  const SwitchId hop = GetReceiver(evidence.topology, record.wire);
  return !evidence.IsCovered(hop) || record.is_hop_starved ||
         record.until - record.since > kFailurePeriods * evidence.probe_period() ||
         pauses.WasNeighborPaused({record.wire, record.since, record.until});
}

// A fault is judged if at least half of the wires that had to leave it are. `failovers` are in
// order of `since`.
void CountFaults(const Evidence& evidence, std::span<const WireFailover> failovers,
                 FailoverStatistics& statistics) {
  const Duration limit = kFailoverPeriods * evidence.probe_period();
  const PauseLog pauses(evidence);
  // Judged less other wires: by the time of a logged fault, or by a silent hop and its time.
  std::map<std::pair<std::optional<SwitchId>, Duration>, int64_t> margins;
  std::map<SwitchId, Duration> silence_times;
  for (const WireFailover& failover : failovers) {
    const FailoverRecord* record = failover.record;
    std::optional<SwitchId> hop;
    Duration fault_time{};
    if (record->is_unplanned) {
      if (!HasHopFailed(evidence, pauses, *record)) continue;
      hop = GetReceiver(evidence.topology, record->wire);
      Duration& silence_time = silence_times.try_emplace(*hop, record->since).first->second;
      if (record->since > silence_time + limit) silence_time = record->since;
      fault_time = silence_time;
    } else {
      for (const FaultRecord& fault : evidence.fabric.faults) {
        if (fault.begin <= record->since) fault_time = fault.fault.time;
      }
    }
    margins[{hop, fault_time}] += failover.time ? 1 : -1;
  }
  statistics.fault_count = margins.size();
  statistics.judged_fault_count =
      std::ranges::count_if(margins, [](const auto& entry) { return entry.second >= 0; });
}

std::string DescribeViolation(const Evidence& evidence, const FailoverRecord& record,
                              Duration time) {
  const char* cause = record.is_hop_dead ? "failed" : "lost its last path there";
  if (record.is_unplanned)
    cause = record.is_hop_starved ? "had run no batch for 32 periods" : "fell silent";
  return fmt::format("{} carried data for {} {} after its next hop {} at {:.6f} s",
                     FormatWire(evidence.topology, record.wire),
                     evidence.topology.switches[record.rack].name, FormatPeriods(evidence, time),
                     cause, ToSeconds(record.since));
}

std::string DescribeFailovers(const Evidence& evidence, size_t invalid_wire_count,
                              const FailoverStatistics& statistics) {
  if (invalid_wire_count == 0) {
    return fmt::format("no next hop in use failed for {} periods with a path left",
                       kFailoverPeriods);
  }
  if (statistics.wire_count == 0) {
    return fmt::format(
        "{} links to a failed or silent hop had no other path that showed round trips under {} "
        "periods",
        invalid_wire_count, kLatePeriods);
  }
  std::string detail =
      fmt::format("{} links left a failed hop within {}, median {}; {} of {} faults judged",
                  statistics.wire_count, FormatPeriods(evidence, statistics.longest),
                  FormatPeriods(evidence, statistics.median), statistics.judged_fault_count,
                  statistics.fault_count);
  if (statistics.longest_without_exemption > statistics.longest) {
    detail += fmt::format("; {} without the exemption of delay",
                          FormatPeriods(evidence, statistics.longest_without_exemption));
  }
  // Only the hosts of a flow file measure it.
  if (evidence.hosts.packets.received == 0) return detail;
  return detail + fmt::format("; longest delivery gap {:.1f} ms",
                              ToSeconds(evidence.hosts.longest_delivery_gap) * 1e3);
}

}  // namespace

Verdict JudgeFailover(const Evidence& evidence, FailoverStatistics& statistics) {
  bool has_unlogged_repair = false;
  DelayLog delays(evidence);
  std::vector<FailoverRecord> records = evidence.fabric.failovers;
  std::ranges::copy(DeriveRemoteFailovers(evidence, delays), std::back_inserter(records));
  const std::vector<WireFailover> failovers =
      TimeFailovers(evidence, records, delays, statistics, has_unlogged_repair);
  CountFaults(evidence, failovers, statistics);
  Verdict verdict;
  std::vector<Duration> times;
  for (const WireFailover& failover : failovers) {
    if (!failover.time) continue;
    const Duration time = times.emplace_back(*failover.time);
    if (time <= kFailoverPeriods * evidence.probe_period()) continue;
    verdict.violations.Add([&] { return DescribeViolation(evidence, *failover.record, time); });
  }
  if (!times.empty()) {
    std::ranges::sort(times);
    statistics.wire_count = times.size();
    statistics.median = times[times.size() / 2];
    statistics.longest = times.back();
  }
  verdict.detail = DescribeFailovers(evidence, failovers.size(), statistics);
  const bool has_undecided_send = std::ranges::any_of(failovers, &WireFailover::is_undecided);
  if (has_undecided_send && HasAllSurvivors(evidence)) {
    verdict.detail += "; undecided because only a missing record could exempt a late send";
  }
  const bool lacks_evidence =
      has_unlogged_repair || has_undecided_send ||
      (!times.empty() && std::ranges::none_of(failovers, &WireFailover::has_observed_path));
  const auto undecided_send =
      verdict.violations.count == 0 ? FindUndecidedSend(evidence, delays) : std::nullopt;
  if (undecided_send) {
    verdict.detail += fmt::format(
        "; undecided because {} may have carried data late, after the switches behind its next hop "
        "stalled at {:.6f} s",
        FormatWire(evidence.topology, undecided_send->wire), ToSeconds(undecided_send->since));
  }
  // With all survivors, no further evidence can come.
  verdict.Decide(!times.empty() && !undecided_send && !has_undecided_send,
                 lacks_evidence && !HasAllSurvivors(evidence));
  return verdict;
}

}  // namespace suvi
