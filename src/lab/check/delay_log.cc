#include "lab/check/delay_log.h"

#include <algorithm>

#include "lab/check/link_outages.h"

namespace suvi {

DelayLog::DelayLog(const Evidence& evidence)
    : evidence_(evidence),
      pauses_(evidence),
      delays_(evidence.fabric.link_delays),
      downtimes_(ListDrains(evidence)) {
  const Duration starvation_time = kStarvationPeriods * evidence.probe_period();
  const Duration failover_time = kFailoverPeriods * evidence.probe_period();
  for (const auto& [id, begin, end, has_heartbeats] : evidence.fabric.unplanned_pauses) {
    if (!has_heartbeats) continue;
    for (const uint32_t link : evidence.topology.switches[id].links) {
      delays_.push_back({2 * link, begin, end, end - begin, has_heartbeats});
      // Its neighbors also avoid it for as long again afterwards.
      if (end - begin > starvation_time - evidence.probe_period())
        starvations_.push_back({2 * link, begin, end + (end - begin) + failover_time});
    }
  }
  for (const FailoverRecord& record : evidence.fabric.failovers) {
    if (record.is_hop_starved) starvations_.push_back({record.wire, record.since, record.until});
  }
  for (const auto& [wire, begin, end] : ListUnplannedOutages(evidence, /*includes_late=*/false)) {
    delays_.push_back({wire, begin, end, end - begin});
    if (end - begin > kFailurePeriods * evidence.probe_period()) {
      downtimes_.push_back({wire, begin, end});
    }
  }
  // A restart of a running switch leaves no trace in a FabricState. The extra period covers the one
  // that FindOtherPath rounds off.
  const Duration period = evidence.probe_period();
  for (const FaultRecord& record : evidence.fabric.faults) {
    if (!IsStart(record.fault.action)) continue;
    for (const uint32_t link : evidence.topology.switches[record.fault.target].links) {
      downtimes_.push_back({2 * link, record.begin - period, record.end});
    }
  }
}

DelayLog::OtherPath DelayLog::FindOtherPath(const FailoverRecord& record, Duration time) {
  // The whole periods in the interval are enough, and let the records share the searches.
  const Duration period = evidence_.probe_period();
  const int64_t first_period = (time + period - Duration(1)) / period - kFailoverPeriods;
  const std::pair key(first_period, record.is_hop_starved);
  auto entry = connectivities_.find(key);
  if (entry == connectivities_.end()) {
    const Interval interval{first_period * period, (first_period + kFailoverPeriods - 1) * period};
    entry =
        connectivities_.emplace(key, ComputeConnectivity(interval, record.is_hop_starved)).first;
  }
  const auto& [live_links, timely_links, observed_links] = entry->second;
  const SwitchId sender = GetSender(evidence_.topology, record.wire);
  if (observed_links.AreConnected(sender, record.rack)) return OtherPath::kTimely;
  if (timely_links.AreConnected(sender, record.rack)) return OtherPath::kUnobserved;
  if (!live_links.AreConnected(sender, record.rack)) return OtherPath::kNone;

  // The fault log takes a hop that only fell silent for alive.
  const SwitchId hop = GetReceiver(evidence_.topology, record.wire);
  const bool needs_hop = live_links.AreConnected(hop, sender) &&
                         live_links.GetSide(hop, sender) != live_links.GetSide(hop, record.rack);
  return record.is_unplanned && needs_hop ? OtherPath::kNone : OtherPath::kLate;
}

FabricState DelayLog::GetFailureState(const FailoverRecord& record,
                                      std::vector<WireIndex>& silent_wires) const {
  FabricState state = GetState(record.since);
  if (!record.is_behind_pause) return state;
  const Topology& topology = evidence_.topology;
  const MachineAddress machine = GetMachine(topology, GetSender(topology, record.wire));
  const auto spans_record = [&](Duration begin, Duration end, Duration error) {
    return begin - error <= record.since && end + error >= record.last_send;
  };
  // Such a pause is the failure, and no delay of its news.
  for (const UnplannedPause& pause : evidence_.fabric.unplanned_pauses) {
    if ((record.is_derived || GetMachine(topology, pause.switch_id) == machine) &&
        !pause.has_heartbeats && spans_record(pause.begin, pause.end, {})) {
      state.Apply({pause.begin, FaultAction::kPause, pause.switch_id});
    }
  }
  // The sender's own clock dates a pause on another machine.
  const Duration period = evidence_.probe_period();
  const Duration clock_error = evidence_.info.is_simulated ? period : kClockSkewBound;
  for (const RemoteSilence& silence : evidence_.fabric.remote_silences) {
    if (GetMachine(topology, GetSender(topology, silence.wire)) != machine ||
        !spans_record(silence.begin, silence.end == kNoTime ? kOpenEnd : silence.end, period)) {
      continue;
    }
    const SwitchId neighbor = GetReceiver(topology, silence.wire);
    if (!evidence_.IsCovered(neighbor)) {
      silent_wires.push_back(silence.wire);
    } else if (std::ranges::any_of(pauses_.GetPauses(neighbor), [&](const Interval& pause) {
                 return spans_record(pause.begin, pause.end, clock_error);
               })) {
      state.CutLink(silence.wire);
    }
  }
  return state;
}

bool DelayLog::IsHopIsolated(const FailoverRecord& record, std::span<const Fault> repairs) const {
  std::vector<WireIndex> silent_wires;
  FabricState state = GetFailureState(record, silent_wires);
  for (const WireIndex wire : silent_wires) state.CutLink(wire);
  for (const Fault& repair : repairs) state.Apply(repair);
  return !state.HasPath(record.wire, record.rack);
}

std::optional<Duration> DelayLog::ComputeExcessDelay(const FailoverRecord& record) const {
  const Topology& topology = evidence_.topology;
  std::vector<WireIndex> silent_wires;
  const FabricState state = GetFailureState(record, silent_wires);
  // Any switch that the hop still reaches can hold the last stale route.
  const SwitchId sender = GetSender(topology, record.wire);
  const std::vector<Duration> sums = SumExcesses(
      state, sender, {record.since, record.last_send},
      [&](WireIndex wire) { return wire == record.wire || GetSender(topology, wire) != sender; });
  for (size_t id = 0; id < sums.size(); ++id) {
    if (sums[id] != kNoTime && !evidence_.IsCovered(id)) return std::nullopt;
  }
  return std::max(std::ranges::max(sums), Duration::zero());
}

Duration DelayLog::ComputeNewsDelay(RackId source, RackId destination, Interval interval) const {
  const Topology& topology = evidence_.topology;
  const std::vector<Duration> sums =
      SumExcesses(FabricState(topology), source, interval,
                  [&](WireIndex wire) { return GetReceiver(topology, wire) != destination; });
  Duration longest{};
  for (size_t port = 0; port < topology.switches[destination].links.size(); ++port) {
    longest = std::max(longest, sums[GetNeighbor(topology, destination, port)]);
  }
  return longest;
}

std::vector<Duration> DelayLog::SumExcesses(
    const FabricState& state, SwitchId origin, Interval interval,
    const std::function<bool(WireIndex)>& is_allowed) const {
  const Topology& topology = evidence_.topology;
  std::vector<Duration> excesses(topology.links.size());
  for (const LinkDelay& delay : delays_) {
    const size_t link = delay.wire / 2;
    const Duration excess = delay.round_trip - 2 * topology.links[link].delay;
    const Duration overlap =
        std::min(delay.end, interval.end) - std::max(delay.begin, interval.begin);
    excesses[link] = std::max(excesses[link], std::min(excess, overlap));
  }
  std::vector<Duration> sums(topology.switches.size(), kNoTime);
  sums[origin] = {};
  // The search offers each switch until one wire to it is accepted.
  std::ignore = state.ComputeDistances(origin, [&](WireIndex wire) {
    if (!is_allowed(wire)) return false;
    sums[GetReceiver(topology, wire)] = sums[GetSender(topology, wire)] + excesses[wire / 2];
    return true;
  });
  return sums;
}

FabricState DelayLog::GetState(Duration time) const {
  FabricState state(evidence_.topology);
  for (const FaultRecord& record : evidence_.fabric.faults) {
    if (record.begin <= time) state.Apply(record.fault);
  }
  return state;
}

DelayLog::Connectivity DelayLog::ComputeConnectivity(Interval interval, bool is_hop_starved) const {
  FabricState state = GetState(interval.end);
  for (const WireInterval& downtime : downtimes_) {
    if (downtime.begin <= interval.end && downtime.end > interval.begin) {
      state.CutLink(downtime.wire);
    }
  }
  Separation live_links(state);
  for (const LinkDelay& delay : delays_) {
    if (!delay.has_heartbeats && delay.begin < interval.end && delay.end > interval.begin &&
        delay.round_trip >= kLatePeriods * evidence_.probe_period()) {
      state.CutLink(delay.wire);
    }
  }
  // A starved hop is no worse than another one, or than a link that is left for its losses.
  if (is_hop_starved) {
    for (const auto& [wire, begin, end] : starvations_) {
      if (begin <= interval.end && end > interval.begin) state.CutLink(wire);
    }
    for (WireIndex wire = 0; wire < 2 * evidence_.topology.links.size(); ++wire) {
      if (state.GetLink(wire).loss_fraction > kMaxUsableLossFraction) state.CutLink(wire);
    }
  }
  Separation timely_links(state);
  for (size_t id = 0; id < evidence_.topology.switches.size(); ++id) {
    const Fault kill{.action = FaultAction::kKill, .target = static_cast<SwitchId>(id)};
    if (!evidence_.IsCovered(id)) state.Apply(kill);
  }
  return {std::move(live_links), std::move(timely_links), Separation(state)};
}

}  // namespace suvi
