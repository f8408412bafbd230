#include "lab/check/underlay_monitor.h"

#include <algorithm>
#include <utility>

namespace suvi {

void UnderlayMonitor::Totals::Add(const Totals& other, double factor) {
  for (const auto field : {&Totals::echo_count, &Totals::delay_ns, &Totals::sent_datagrams,
                           &Totals::lost_datagrams, &Totals::wire_seconds}) {
    this->*field += factor * other.*field;
  }
}

UnderlayPeer UnderlayMonitor::Totals::ComputeMeans() const {
  return {.round_trip = Duration(static_cast<int64_t>(delay_ns / std::max(echo_count, 1.0))),
          .loss_fraction = lost_datagrams / std::max(sent_datagrams, 1.0)};
}

UnderlayMonitor::UnderlayMonitor(const WatchedFabric& fabric) : fabric_(fabric) {
  for (const WireIndex wire : fabric.wires) {
    if (!IsBetweenMachines(fabric.topology, wire)) continue;
    wires_.push_back({.wire = wire,
                      .readings = {ReadTotals(wire, {})},
                      .arrival_count = fabric.GetCounters(wire).rx_datagrams.Get()});
    arrivals_.wires.push_back(wire ^ 1);
  }
  arrivals_.datagram_counts.resize(wires_.size());
}

void UnderlayMonitor::Poll(const FabricState& state, Duration now) {
  sums_.end = now;
  arrivals_.times.push_back(now);
  auto arrival_counts = arrivals_.datagram_counts.begin();
  for (auto& [wire, readings, fault_end, lossy_intervals, first_lossy_reading, arrival_count] :
       wires_) {
    const uint64_t count = fabric_.GetCounters(wire).rx_datagrams.Get();
    (arrival_counts++)->push_back(count - std::exchange(arrival_count, count));
    if (!state.IsAlive(wire) || state.GetLink(wire).loss_fraction > 0) {
      fault_end = now + kSettlingPeriods * fabric_.probe_period();
    }
    const Totals reading = ReadTotals(wire, now);
    Totals gain = reading;
    gain.Add(readings.back(), -1);
    if (now >= fault_end) sums_.pairs[GetMachinePair(wire)].Add(gain);

    readings.push_back(reading);
    if (readings.size() <= kWindowBinCount) continue;
    Totals window = reading;
    const Totals first_reading = readings.front();
    window.Add(first_reading, -1);
    readings.erase(readings.begin());
    if (window.ComputeMeans().loss_fraction <= kMaxUsableLossFraction) continue;
    const Duration begin = now - FromSeconds(window.wire_seconds);
    if (lossy_intervals.empty() || lossy_intervals.back().end < begin) {
      lossy_intervals.push_back({wire, begin});
      first_lossy_reading = first_reading;
    }
    Totals sum = reading;
    sum.Add(first_lossy_reading, -1);
    lossy_intervals.back().sent_datagrams =
        static_cast<uint64_t>(std::max(sum.sent_datagrams, 0.0));
    lossy_intervals.back().lost_datagrams =
        static_cast<uint64_t>(std::max(sum.lost_datagrams, 0.0));
    lossy_intervals.back().end = now;
  }
}

void UnderlayMonitor::Finish(FabricEvidence& evidence) const {
  for (const RemoteWire& remote : wires_) {
    std::ranges::copy(remote.lossy_intervals, std::back_inserter(evidence.lossy_intervals));
  }
  if (!wires_.empty()) evidence.arrival_logs.push_back(arrivals_);
  const Sums& sums = active_sums_ ? *active_sums_ : sums_;
  std::map<MachinePair, Duration> silent_times;
  for (const RemoteSilence& silence : evidence.remote_silences) {
    const Duration end = silence.end == kNoTime ? sums.end : std::min(silence.end, sums.end);
    silent_times[GetMachinePair(silence.wire)] += end - std::min(silence.begin, end);
  }
  for (MachineEvidence& machine : evidence.machines) {
    Totals machine_totals;
    for (const auto& [pair, totals] : sums.pairs) {
      if (pair.first != machine.address) continue;
      machine_totals.Add(totals);
      UnderlayPeer& peer = machine.peers.emplace_back(totals.ComputeMeans());
      peer.address = pair.second;
      peer.silent_share = std::min(ToSeconds(silent_times[pair]) / totals.wire_seconds, 1.0);
    }
    const UnderlayPeer means = machine_totals.ComputeMeans();
    evidence.underlay_delay = std::max(evidence.underlay_delay, means.round_trip);
    evidence.underlay_loss_fraction =
        std::max(evidence.underlay_loss_fraction, means.loss_fraction);
  }
}

UnderlayMonitor::Totals UnderlayMonitor::ReadTotals(WireIndex wire, Duration now) const {
  const auto read = [](const Counter& counter) { return static_cast<double>(counter.Get()); };
  const WireCounters& counters = fabric_.GetCounters(wire);
  return {read(counters.echo_count), read(counters.underlay_delay_ns), read(counters.tx_datagrams),
          read(fabric_.GetLinkCounters(wire).lost_datagrams), ToSeconds(now)};
}

UnderlayMonitor::MachinePair UnderlayMonitor::GetMachinePair(WireIndex wire) const {
  const Topology& topology = fabric_.topology;
  return {GetMachine(topology, GetSender(topology, wire)),
          GetMachine(topology, GetReceiver(topology, wire))};
}

}  // namespace suvi
