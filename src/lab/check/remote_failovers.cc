#include "lab/check/remote_failovers.h"

#include <algorithm>
#include <set>

#include "lab/check/clock_skew.h"
#include "lab/check/separation.h"

namespace suvi {
namespace {

// Returns the unplanned pauses that can contain a late send, less `margin` at each end.
std::vector<UnplannedPause> ListLongPauses(const Evidence& evidence, Duration margin) {
  std::vector<UnplannedPause> pauses;
  for (const auto& [id, begin, end, has_heartbeats] : evidence.fabric.unplanned_pauses) {
    if (!has_heartbeats && end - begin > 2 * margin + kFailoverPeriods * evidence.probe_period()) {
      pauses.push_back({id, begin + margin, end - margin});
    }
  }
  return pauses;
}

// Calls `visit` with a record without `last_send` and its entry of `sends`, for each entry that
// overlaps the time in which a send on its wire was late because of pauses behind the live hop.
// Events count only without `margin` at each end.
template <typename Visitor>
void VisitSendsBehindPauses(const Evidence& evidence, std::span<const RemoteSends> sends,
                            Duration margin, Visitor visit) {
  if (!evidence.is_merged || sends.empty()) return;
  const Topology& topology = evidence.topology;
  const Duration limit = kFailoverPeriods * evidence.probe_period();
  const std::vector<UnplannedPause> pauses = ListLongPauses(evidence, margin);
  std::set<SwitchId> senders;
  for (const RemoteSends& entry : sends) senders.insert(GetSender(topology, entry.wire));
  for (const UnplannedPause& latest : pauses) {
    // The state holds from the last logged fault, such as the pause itself, to the next fault or
    // resume.
    Duration since = latest.begin;
    Duration until = latest.end;
    FabricState state(topology);
    for (const FaultRecord& entry : evidence.fabric.faults) {
      if (entry.begin - margin <= since + limit) {
        state.Apply(entry.fault);
        since = std::max(since, entry.end + margin);
      } else {
        until = std::min(until, entry.begin - margin);
      }
    }
    for (const auto& [id, begin, end, has_heartbeats] : pauses) {
      if (begin > since || end <= since + limit) continue;
      state.Apply({begin, FaultAction::kPause, id});
      until = std::min(until, end);
    }
    if (until <= since + limit) continue;
    const Separation separation(state);
    if (std::ranges::none_of(senders,
                             [&](SwitchId id) { return separation.IsArticulationPoint(id); })) {
      continue;
    }
    for (const RemoteSends& entry : sends) {
      const SwitchId sender = GetSender(topology, entry.wire);
      if (entry.begin > until || entry.end <= since + limit || !state.IsAlive(entry.wire) ||
          sender == entry.rack || !separation.AreConnected(sender, entry.rack) ||
          separation.GetSide(sender, entry.rack) ==
              separation.GetSide(sender, GetReceiver(topology, entry.wire))) {
        continue;
      }
      const bool is_recorded =
          std::ranges::any_of(evidence.fabric.failovers, [&](const FailoverRecord& other) {
            return other.wire == entry.wire && !other.is_hop_starved && other.since < until &&
                   since < other.until;
          });
      if (is_recorded) continue;
      visit(FailoverRecord{.wire = entry.wire,
                           .rack = entry.rack,
                           .since = since,
                           .until = until,
                           .is_behind_pause = true,
                           .is_derived = true},
            entry);
    }
  }
}

// Whether the sender of `record` had a timely path for any send until `last_time`.
bool HasOtherPathUntil(const Evidence& evidence, DelayLog& delays, const FailoverRecord& record,
                       Duration last_time) {
  for (Duration time = record.last_send;; time += kLatePeriods * evidence.probe_period()) {
    if (delays.FindOtherPath(record, std::min(time, last_time)) != DelayLog::OtherPath::kTimely)
      return false;
    if (time >= last_time) return true;
  }
}

}  // namespace

std::vector<FailoverRecord> DeriveRemoteFailovers(const Evidence& evidence, DelayLog& delays) {
  std::vector<FailoverRecord> records;
  const Duration limit = kFailoverPeriods * evidence.probe_period();
  const Duration max_gap = GetMaxSendGap(evidence.probe_period());
  const Duration margin = ComputeClockSkewBound(evidence);
  VisitSendsBehindPauses(evidence, evidence.fabric.remote_sends, margin,
                         [&](FailoverRecord record, const RemoteSends& sends) {
                           // A send lies between these two times.
                           const Duration last_time = std::min(sends.end, record.until);
                           record.last_send = sends.end <= record.until
                                                  ? sends.end
                                                  : std::max(sends.begin, record.until - max_gap);
                           if (record.last_send > record.since + limit &&
                               HasOtherPathUntil(evidence, delays, record, last_time)) {
                             records.push_back(record);
                           }
                         });
  // Of short bursts, only the first and the last send have a known time.
  VisitSendsBehindPauses(evidence, evidence.fabric.sparse_remote_sends, margin,
                         [&](FailoverRecord record, const RemoteSends& sends) {
                           record.last_send = sends.end <= record.until ? sends.end : sends.begin;
                           if (record.last_send > record.since + limit &&
                               HasOtherPathUntil(evidence, delays, record, record.last_send)) {
                             records.push_back(record);
                           }
                         });
  return records;
}

std::optional<FailoverRecord> FindUndecidedSend(const Evidence& evidence, DelayLog& delays) {
  const Duration limit = kFailoverPeriods * evidence.probe_period();
  std::optional<FailoverRecord> result;
  const auto check_sends = [&](FailoverRecord record, const RemoteSends& sends) {
    const Duration last_time = std::min(sends.end, record.until);
    for (Duration time = std::max(sends.begin, record.since + limit); !result;
         time += kLatePeriods * evidence.probe_period()) {
      record.last_send = std::min(time, last_time);
      if (delays.FindOtherPath(record, record.last_send) == DelayLog::OtherPath::kTimely) {
        result = record;
      }
      if (time >= last_time) return;
    }
  };
  VisitSendsBehindPauses(evidence, evidence.fabric.remote_sends, {}, check_sends);
  VisitSendsBehindPauses(evidence, evidence.fabric.sparse_remote_sends, {}, check_sends);
  return result;
}

}  // namespace suvi
