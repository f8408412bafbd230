#include "lab/check/silence_monitor.h"

#include <algorithm>
#include <utility>

namespace suvi {

SilenceMonitor::SilenceMonitor(const WatchedFabric& fabric)
    : fabric_(fabric), faulty_times_(2 * fabric.topology.links.size()) {}

void SilenceMonitor::Poll(const FabricState& state, Duration now) {
  for (const WireIndex wire : fabric_.wires) {
    PollStoppedNeighbor(state, wire, now);
    if (!state.IsAlive(wire) || state.GetLink(wire).loss_fraction > 0) faulty_times_[wire] = now;
    // A switch that does not run does not read its wires.
    const Duration end =
        fabric_.GetSenderState(wire).service().last_time.Get() - fabric_.start_time;
    PollSilence(wire, /*is_starvation=*/false, end);
    PollSilence(wire, /*is_starvation=*/true, end);
  }
}

void SilenceMonitor::PollSilence(WireIndex wire, bool is_starvation, Duration end) {
  Silences& silences = is_starvation ? starvations_ : silences_;
  const Duration begin = GetSilenceBegin(wire, is_starvation);
  if (const auto entry = silences.find(wire);
      entry != silences.end() && entry->second.interval.begin != begin) {
    EndSilence(silences.extract(entry), /*outlasts_run=*/false);
  }
  // A starvation has already lasted longer than any delay.
  const Duration min_duration = is_starvation ? Duration() : kLatePeriods * fabric_.probe_period();
  if (end - begin <= min_duration || (is_starvation && GetHeartbeatEnd(wire) < end)) return;
  const Silence first_poll{.is_starvation = is_starvation,
                           .session_reset_count = CountSessionResets(wire)};
  Silence& silence = silences.try_emplace(wire, first_poll).first->second;
  silence.interval = {begin, end};
  ReadSends(wire, silence);
}

void SilenceMonitor::PollStoppedNeighbor(const FabricState& state, WireIndex wire, Duration now) {
  const SwitchId neighbor = GetReceiver(fabric_.topology, wire);
  if (fabric_.states[neighbor]) return;
  if (state.IsRunning(neighbor)) {
    stop_times_.erase(wire);
    return;
  }
  const Duration limit = kFailoverPeriods * fabric_.probe_period();
  const Duration stop_time = stop_times_.try_emplace(wire, now).first->second;
  const Duration time = fabric_.GetCounters(wire).last_arrival_time.Get() - fabric_.start_time;
  if (time <= stop_time + limit) return;
  std::vector<Interval>& arrivals = unexpected_arrivals_[wire];
  // The first of them followed the previous poll.
  const Duration begin = std::min(faulty_times_[wire], time);
  if (arrivals.empty() || arrivals.back().end + limit < begin) arrivals.push_back({begin});
  arrivals.back().end = time;
}

std::map<WireIndex, Duration> SilenceMonitor::ListRemoteSilences() const {
  std::map<WireIndex, Duration> times;
  for (const auto& [wire, silence] : silences_) {
    const auto [begin, end] = silence.interval;
    if (!fabric_.states[GetReceiver(fabric_.topology, wire)] &&
        end - begin > kFailoverPeriods * fabric_.probe_period()) {
      times.emplace(wire, begin);
    }
  }
  return times;
}

void SilenceMonitor::Finish(FabricEvidence& evidence) {
  for (const auto& [wire, arrivals] : unexpected_arrivals_) {
    for (const auto& [begin, end] : arrivals) {
      evidence.unexpected_arrivals.push_back({wire, begin, end});
    }
  }
  for (Silences* silences : {&silences_, &starvations_}) {
    while (!silences->empty())
      EndSilence(silences->extract(silences->begin()), /*outlasts_run=*/true);
  }
  for (auto& [silence, reset_count] : remote_silences_) {
    silence.has_kept_session =
        silence.end != kNoTime && reset_count == CountSessionResets(silence.wire);
    evidence.remote_silences.push_back(silence);
  }
  const Duration period = fabric_.probe_period();
  const std::vector<UnplannedPause>& pauses = evidence.unplanned_pauses;
  for (FailoverRecord& record : records_) {
    // The wires of a neighbor on this machine show exactly when it stopped.
    auto pause =
        std::ranges::lower_bound(pauses, record.since - 2 * period, {}, &UnplannedPause::begin);
    for (; pause != pauses.end() && pause->begin < record.since; ++pause) {
      if (!pause->has_heartbeats && !record.is_hop_starved &&
          pause->switch_id == GetReceiver(fabric_.topology, record.wire)) {
        record.since = pause->begin;
      }
    }
    if (record.until - record.since > kFailoverPeriods * period) {
      evidence.failovers.push_back(record);
    }
  }
}

Duration SilenceMonitor::GetSilenceBegin(WireIndex wire, bool is_starvation) const {
  const WireCounters& counters = fabric_.GetCounters(wire);
  const Duration period = fabric_.probe_period();
  // The neighbor can have run until its next probe was due.
  const auto get_due_time = [&](TimePoint arrival_time) {
    return std::max(arrival_time + period - fabric_.start_time, faulty_times_[wire]);
  };
  const TimePoint arrival_time = counters.last_arrival_time.Get();
  return is_starvation ? get_due_time(arrival_time) + kStarvationPeriods * period
                       : get_due_time(std::max(arrival_time, counters.last_heartbeat_time.Get()));
}

Duration SilenceMonitor::GetHeartbeatEnd(WireIndex wire) const {
  TimePoint time = fabric_.GetCounters(wire).last_heartbeat_time.Get();
  if (const auto& neighbor = fabric_.states[GetReceiver(fabric_.topology, wire)])
    time = std::max(time, neighbor->service().heartbeat_time.Get());
  return time - fabric_.start_time + kLatePeriods * fabric_.probe_period();
}

uint64_t SilenceMonitor::CountSessionResets(WireIndex wire) const {
  return fabric_.GetLinkCounters(wire).session_reset_count.Get();
}

void SilenceMonitor::ReadSends(WireIndex wire, Silence& silence) {
  const uint64_t packet_count = fabric_.GetCounters(wire).tx_data_packets.Get();
  if (std::exchange(silence.polled_packet_count, packet_count) == packet_count) return;
  const Duration limit = kFailoverPeriods * fabric_.probe_period();
  const Duration begin = silence.interval.begin;
  // Full windows can have stopped the sends soon after the hop's last batch.
  const Duration use_time =
      begin - limit - (silence.is_starvation ? kStarvationPeriods : 0) * fabric_.probe_period();
  for (size_t rack = 0; rack < fabric_.topology.addresses.rack_count(); ++rack) {
    const Duration time = fabric_.GetLastSend(wire, rack);
    if (time < std::max(use_time, Duration::zero()) ||
        rack == GetReceiver(fabric_.topology, wire)) {
      continue;
    }
    // The send can have followed a datagram that arrived during this call.
    if (GetSilenceBegin(wire, silence.is_starvation) != begin) return;
    Sends& sends = silence.sends[rack];
    sends.last = time;
    if (sends.first_late == kNoTime && time > begin + limit) sends.first_late = time;
  }
}

void SilenceMonitor::EndSilence(Silences::node_type entry, bool outlasts_run) {
  const WireIndex wire = entry.key();
  const Silence& silence = entry.mapped();
  const auto [begin, end] = silence.interval;
  if (!silence.is_starvation && IsBetweenMachines(fabric_.topology, wire) &&
      end - begin > kFailoverPeriods * fabric_.probe_period()) {
    remote_silences_.emplace_back(RemoteSilence{wire, begin, outlasts_run ? kNoTime : end},
                                  silence.session_reset_count);
  }
  const auto add_record = [&](RackId rack, Duration last_send) {
    records_.push_back({.wire = wire,
                        .rack = rack,
                        .is_hop_dead = true,
                        .since = silence.interval.begin,
                        .until = std::max(silence.interval.end, last_send),
                        .last_send = last_send,
                        .is_unplanned = true,
                        .is_hop_starved = silence.is_starvation});
  };
  // Another path can exist for only some racks, and for only a part of the silence.
  const auto latest = std::ranges::max_element(silence.sends, {},
                                               [](const auto& item) { return item.second.last; });
  for (const auto& [rack, sends] : silence.sends) {
    if (sends.first_late != kNoTime && sends.first_late != sends.last) {
      add_record(rack, sends.first_late);
    }
    if (sends.first_late != kNoTime || rack == latest->first) add_record(rack, sends.last);
  }
}

}  // namespace suvi
