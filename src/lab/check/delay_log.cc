#include "lab/check/delay_log.h"

#include <algorithm>

namespace suvi {

DelayLog::DelayLog(const Evidence& evidence)
    : evidence_(evidence), delays_(evidence.fabric.link_delays) {
  const Topology& topology = evidence.topology;
  for (const auto& [id, begin, end] : evidence.fabric.unplanned_pauses) {
    for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
      delays_.push_back({GetWire(topology, id, port) ^ 1, begin, end, end - begin});
    }
  }
  for (const FailoverRecord& record : evidence.fabric.failovers) {
    if (!record.is_unplanned) continue;
    delays_.push_back({record.wire, record.since, record.until, record.until - record.since});
  }
}

DelayLog::OtherPath DelayLog::FindOtherPath(const FailoverRecord& record, Duration time) {
  // The whole periods in the interval are enough, and let the records share the searches.
  const Duration period = evidence_.probe_period();
  const int64_t first_period = (time + period - Duration(1)) / period - kFailoverPeriods;
  auto entry = connectivities_.find(first_period);
  if (entry == connectivities_.end()) {
    const Interval interval{first_period * period, (first_period + kFailoverPeriods - 1) * period};
    entry = connectivities_.emplace(first_period, ComputeConnectivity(interval)).first;
  }
  const auto& [all_links, timely_links] = entry->second;
  const SwitchId sender = GetSender(evidence_.topology, record.wire);
  if (timely_links.AreConnected(sender, record.rack)) return OtherPath::kTimely;
  if (!record.is_unplanned) return OtherPath::kLate;

  const SwitchId hop = GetReceiver(evidence_.topology, record.wire);
  const bool has_path = all_links.AreConnected(sender, record.rack) &&
                        all_links.GetSide(hop, sender) == all_links.GetSide(hop, record.rack);
  return has_path ? OtherPath::kLate : OtherPath::kNone;
}

Duration DelayLog::ComputeExcessDelay(const FailoverRecord& record) const {
  const Topology& topology = evidence_.topology;
  std::vector<Duration> wire_excesses(2 * topology.links.size());
  for (const LinkDelay& delay : delays_) {
    const Duration excess = delay.round_trip - 2 * topology.links[delay.wire / 2].delay;
    const Duration overlap =
        std::min(delay.end, record.last_send) - std::max(delay.begin, record.since);
    wire_excesses[delay.wire] = std::max(wire_excesses[delay.wire], std::min(excess, overlap));
  }
  // Any switch that the hop still reaches can hold the last stale route. The search offers each
  // once, by the wire of a shortest path.
  const SwitchId sender = GetSender(topology, record.wire);
  const SwitchId hop = GetReceiver(topology, record.wire);
  std::vector<Duration> excesses(topology.switches.size());
  excesses[hop] = wire_excesses[record.wire];
  std::ignore = GetState(record.since).ComputeDistances(hop, [&](WireIndex wire) {
    if (GetReceiver(topology, wire) == sender) return false;
    excesses[GetReceiver(topology, wire)] =
        excesses[GetSender(topology, wire)] + wire_excesses[wire];
    return true;
  });
  return std::ranges::max(excesses);
}

FabricState DelayLog::GetState(Duration time) const {
  FabricState state(evidence_.topology);
  for (const FaultRecord& record : evidence_.fabric.faults) {
    if (record.begin <= time) state.Apply(record.fault);
  }
  return state;
}

DelayLog::Connectivity DelayLog::ComputeConnectivity(Interval interval) const {
  FabricState state = GetState(interval.end);
  Separation all_links(state);
  for (const LinkDelay& delay : delays_) {
    if (delay.begin < interval.end && delay.end > interval.begin &&
        delay.round_trip >= kLatePeriods * evidence_.probe_period()) {
      state.CutLink(delay.wire);
    }
  }
  return {std::move(all_links), Separation(state)};
}

}  // namespace suvi
