#include "lab/check/link_outages.h"

#include <algorithm>
#include <map>

#include "lab/check/fabric_state.h"

namespace suvi {

std::vector<WireInterval> ListDrains(const Evidence& evidence) {
  std::vector<WireInterval> drains;
  std::map<WireIndex, size_t> open_indexes;
  for (const DrainChange& change : evidence.fabric.drains) {
    if (const auto entry = open_indexes.extract(change.wire)) {
      drains[entry.mapped()].end = change.time;
    }
    if (!change.is_drained) continue;
    open_indexes[change.wire] = drains.size();
    // A drain is noticed up to one bin after it begins.
    drains.push_back({change.wire, change.time - evidence.bin_width(), kOpenEnd});
  }
  return drains;
}

std::vector<WireInterval> ListUnplannedOutages(const Evidence& evidence, bool includes_late) {
  std::vector<WireInterval> outages;
  for (const RemoteSilence& silence : evidence.fabric.remote_silences) {
    outages.push_back(
        {silence.wire, silence.begin, silence.end == kNoTime ? kOpenEnd : silence.end});
  }
  for (const FailoverRecord& record : evidence.fabric.failovers) {
    if (record.is_unplanned && !record.is_hop_starved)
      outages.push_back({record.wire, record.since, record.until});
  }
  const PauseLog pauses(evidence);
  std::erase_if(outages,
                [&](const WireInterval& silence) { return pauses.WasNeighborIdle(silence); });
  for (const auto& [id, begin, end, has_heartbeats] : evidence.fabric.unplanned_pauses) {
    if (has_heartbeats && !includes_late) continue;
    for (size_t port = 0; port < evidence.topology.switches[id].links.size(); ++port) {
      outages.push_back({GetWire(evidence.topology, id, port), begin, end});
    }
  }
  return outages;
}

PauseLog::PauseLog(const Evidence& evidence)
    : evidence_(evidence), pauses_(evidence.topology.switches.size()) {
  for (const auto& [id, begin, end, has_heartbeats] : evidence.fabric.unplanned_pauses) {
    if (!has_heartbeats) pauses_[id].push_back({begin, end});
  }
}

bool PauseLog::WasNeighborPaused(const WireInterval& silence) const {
  const SwitchId neighbor = GetReceiver(evidence_.topology, silence.wire);
  return std::ranges::any_of(pauses_[neighbor], [&](const Interval& pause) {
    return pause.begin < silence.end && pause.end > silence.begin;
  });
}

bool PauseLog::WasNeighborIdle(const WireInterval& silence) const {
  const WireIndex incoming = silence.wire ^ 1;
  const Duration period = evidence_.probe_period();
  // A datagram of the last periods can be the one that ended the silence.
  const Duration end =
      std::max(std::min(silence.end, evidence_.fabric.duration) - kLatePeriods * period,
               silence.begin + kFailoverPeriods * period);
  return end <= evidence_.GetObservationEnd(incoming) &&
         evidence_.fabric.link_load.SumBytes(incoming, silence.begin / period,
                                             (end - silence.begin) / period) == 0 &&
         !WasNeighborPaused(silence);
}

}  // namespace suvi
