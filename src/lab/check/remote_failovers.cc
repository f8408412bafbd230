#include "lab/check/remote_failovers.h"

#include <algorithm>

#include "lab/check/separation.h"

namespace suvi {
namespace {

// Returns the unplanned pauses that can contain a late send, as every machine's clock has them.
std::vector<UnplannedPause> ListCertainPauses(const Evidence& evidence) {
  std::vector<UnplannedPause> pauses;
  for (const auto& [id, begin, end] : evidence.fabric.unplanned_pauses) {
    if (end - begin > 2 * kClockSkewBound + kFailoverPeriods * evidence.probe_period()) {
      pauses.push_back({id, begin + kClockSkewBound, end - kClockSkewBound});
    }
  }
  return pauses;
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
  if (!evidence.is_merged || evidence.fabric.remote_sends.empty()) return records;
  const Topology& topology = evidence.topology;
  const Duration limit = kFailoverPeriods * evidence.probe_period();
  const Duration max_gap = GetMaxSendGap(evidence.probe_period());
  const std::vector<UnplannedPause> pauses = ListCertainPauses(evidence);
  for (const UnplannedPause& latest : pauses) {
    // The state holds from the last logged fault, such as the pause itself, to the next fault or
    // resume.
    Duration since = latest.begin;
    Duration until = latest.end;
    FabricState state(topology);
    for (const FaultRecord& entry : evidence.fabric.faults) {
      if (entry.begin - kClockSkewBound <= since + limit) {
        state.Apply(entry.fault);
        since = std::max(since, entry.end + kClockSkewBound);
      } else {
        until = std::min(until, entry.begin - kClockSkewBound);
      }
    }
    for (const auto& [id, begin, end] : pauses) {
      if (begin > since || end <= since + limit) continue;
      state.Apply({begin, FaultAction::kPause, id});
      until = std::min(until, end);
    }
    if (until <= since + limit) continue;
    const Separation separation(state);
    for (const auto& [wire, rack, begin, end] : evidence.fabric.remote_sends) {
      // A send lies between these two times.
      const Duration last_time = std::min(end, until);
      const Duration first_time = end <= until ? end : std::max(begin, until - max_gap);
      const SwitchId sender = GetSender(topology, wire);
      if (first_time > last_time || first_time <= since + limit || !state.IsAlive(wire) ||
          sender == rack || !separation.AreConnected(sender, rack) ||
          separation.GetSide(sender, rack) ==
              separation.GetSide(sender, GetReceiver(topology, wire))) {
        continue;
      }
      const FailoverRecord record{.wire = wire,
                                  .rack = rack,
                                  .since = since,
                                  .until = until,
                                  .last_send = first_time,
                                  .is_behind_pause = true,
                                  .is_derived = true};
      const bool is_recorded =
          std::ranges::any_of(evidence.fabric.failovers, [&](const FailoverRecord& other) {
            return other.wire == record.wire && other.since < until && since < other.until;
          });
      if (!is_recorded && HasOtherPathUntil(evidence, delays, record, last_time))
        records.push_back(record);
    }
  }
  return records;
}

}  // namespace suvi
