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

std::vector<WireInterval> ListUnplannedOutages(const Evidence& evidence) {
  std::vector<WireInterval> outages;
  for (const RemoteSilence& silence : evidence.fabric.remote_silences) {
    outages.push_back(
        {silence.wire, silence.begin, silence.end == kNoTime ? kOpenEnd : silence.end});
  }
  for (const FailoverRecord& record : evidence.fabric.failovers) {
    if (record.is_unplanned) outages.push_back({record.wire, record.since, record.until});
  }
  std::erase_if(outages,
                [&](const WireInterval& silence) { return WasNeighborIdle(evidence, silence); });
  for (const auto& [id, begin, end] : evidence.fabric.unplanned_pauses) {
    for (size_t port = 0; port < evidence.topology.switches[id].links.size(); ++port) {
      outages.push_back({GetWire(evidence.topology, id, port), begin, end});
    }
  }
  return outages;
}

bool WasNeighborPaused(const Evidence& evidence, const WireInterval& silence) {
  const SwitchId neighbor = GetReceiver(evidence.topology, silence.wire);
  return std::ranges::any_of(evidence.fabric.unplanned_pauses, [&](const UnplannedPause& pause) {
    return pause.switch_id == neighbor && pause.begin < silence.end && pause.end > silence.begin;
  });
}

bool WasNeighborIdle(const Evidence& evidence, const WireInterval& silence) {
  const WireIndex incoming = silence.wire ^ 1;
  const Duration period = evidence.probe_period();
  // A datagram of the last periods can be the one that ended the silence.
  const Duration end =
      std::max(std::min(silence.end, evidence.fabric.duration) - kLatePeriods * period,
               silence.begin + kFailoverPeriods * period);
  return end <= evidence.GetObservationEnd(incoming) &&
         evidence.fabric.link_load.SumBytes(incoming, silence.begin / period,
                                            (end - silence.begin) / period) == 0 &&
         !WasNeighborPaused(evidence, silence);
}

}  // namespace suvi
