#include "lab/campaign/outage_history.h"

#include <algorithm>
#include <utility>

#include "core/runtime/switch_limits.h"
#include "lab/campaign/distances.h"
#include "lab/campaign/violation.h"

namespace suvi {
namespace {

// An ingress ToR has this long, and the excess delay, to learn of a death or a repair.
constexpr int kNewsPeriods = 50;

bool IsCrash(const Fault& fault) { return fault.action <= FaultAction::kWipe; }

// Returns the latest of the ascending `times` that precedes `end`, or else the first.
TimePoint GetLastTimeBefore(const std::vector<TimePoint>& times, TimePoint end) {
  return *std::prev(std::lower_bound(times.begin() + 1, times.end(), end));
}

// Returns the longest time for which a machine, the underlay and a link together delay a datagram.
Duration GetExcessDelay(const Scenario& scenario) {
  const MachineModel& model = scenario.model;
  Duration delay{};
  for (const Fault& fault : scenario.faults) {
    if (fault.action == FaultAction::kSetDelay) delay = std::max(delay, FromSeconds(fault.value));
  }
  if (model.delay_probability + model.duplication_probability > 0) delay += model.max_delay;
  return delay + GetLongestLateness(model);
}

// True if `scenario` can delay a handshake or a probe for as long as its faults last.
bool CanDelayRecovery(const Scenario& scenario) {
  const MachineModel& model = scenario.model;
  const DatagramImpairments& impairments = scenario.impairments;
  return model.loss_probability + model.delay_probability + model.stall_probability +
                 impairments.damage_probability + impairments.report_loss_probability >
             0 ||
         model.socket_buffer_bytes || model.underlay_delay || !model.duty_cycles.empty() ||
         std::ranges::any_of(scenario.faults, [](const Fault& fault) {
           return fault.action >= FaultAction::kSetRate;
         });
}

}  // namespace

OutageHistory::OutageHistory(SimulatedFabric& fabric, const Scenario& scenario)
    : fabric_(fabric),
      scenario_(scenario),
      topology_(fabric.topology()),
      arrivals_(topology_.links.size()),
      last_due_times_(topology_.links.size()),
      batch_times_(topology_.addresses.rack_count(), {fabric.now()}),
      killed_batch_times_(batch_times_) {
  for (auto& ends : arrivals_) ends.fill({Arrival{fabric.now(), fabric.now()}});
  fabric.SetReceptionObserver(
      [this](SwitchId id, const Reception& reception) { RecordReception(id, reception); });
}

void OutageHistory::RecordReception(SwitchId id, const Reception& reception) {
  const WireControl& control = fabric_.switches()[id].shared_state().GetWireControl(reception.port);
  // A cut also takes what waits in the socket buffer.
  if (control.is_incoming_cut.Get()) return;
  const uint32_t link = topology_.switches[id].links[reception.port];
  const size_t end = topology_.links[link].switches[1] == id ? 1 : 0;
  // The emulated wire keeps all its datagrams in order.
  TimePoint& due_time = last_due_times_[link][end];
  due_time = std::max(due_time, reception.arrival_time + Duration(control.delay_ns.Get()));
  if (!reception.proves_liveness) return;
  arrivals_[link][end].push_back({due_time, std::max(due_time, fabric_.now())});
}

void OutageHistory::RecordBatch(const SimulatedSwitch& process) {
  if (!process.config().is_tor()) return;
  auto& times = process.state() == ProcessState::kDead ? killed_batch_times_ : batch_times_;
  times[process.config().id].push_back(fabric_.now());
}

OutageHistory::Intervals OutageHistory::MergeIntervals(Intervals intervals) {
  std::ranges::sort(intervals, {}, &Interval::begin);
  Intervals merged;
  for (const Interval& interval : intervals) {
    if (merged.empty() || interval.begin > merged.back().end) merged.push_back(interval);
    merged.back().end = std::max(merged.back().end, interval.end);
  }
  return merged;
}

Duration OutageHistory::GetRecoveryTime(Duration time) const {
  // A handshake waits for its next hello, and then probes and a report cross the fabric.
  const Duration hop_time = GetLongestLinkDelay(topology_) + fabric_.probe_period();
  if (CanDelayRecovery(scenario_)) {
    time = std::clamp(scenario_.duration + GetLongestLateness(scenario_.model), time,
                      time + kNewsPeriods * fabric_.probe_period() + GetExcessDelay(scenario_));
  }
  return time + 10 * fabric_.probe_period() + 2 * topology_.switches.size() * hop_time;
}

OutageHistory::Intervals OutageHistory::ListGaps(size_t link, TimePoint Arrival::*field,
                                                 Duration min_duration) const {
  Intervals gaps;
  for (const std::vector<Arrival>& arrivals : arrivals_[link]) {
    for (size_t index = 1; index < arrivals.size(); ++index) {
      const Interval gap{arrivals[index - 1].*field - time_zero_,
                         arrivals[index].*field - time_zero_};
      if (gap.end - gap.begin > min_duration) gaps.push_back(gap);
    }
  }
  return gaps;
}

OutageHistory::Intervals OutageHistory::ListSilences(size_t link) const {
  return ListGaps(link, &Arrival::due_time, topology_.settings.hold_timeout);
}

OutageHistory::Intervals OutageHistory::ListHostOutages(HostIndex host) const {
  Intervals outages;
  for (const HostOutage& outage : scenario_.outages) {
    if (outage.host == host) outages.push_back({outage.begin, outage.end});
  }
  return outages;
}

OutageHistory::Intervals OutageHistory::ListSwitchOutages(SwitchId id, bool includes_pauses) const {
  Intervals outages;
  std::optional<Duration> begin;
  bool is_dead = false;
  for (const Fault& fault : scenario_.faults) {
    if (fault.is_link_fault() || fault.target != id) continue;
    if ((is_dead || !includes_pauses) && !IsCrash(fault)) continue;
    is_dead = fault.action == FaultAction::kKill;
    begin = begin.value_or(fault.time);
    if (is_dead || fault.action == FaultAction::kPause) continue;
    outages.push_back({*begin, fault.time});
    begin.reset();
  }
  return outages;
}

OutageHistory::Intervals OutageHistory::ListCuts(size_t link) const {
  Intervals outages;
  std::optional<Duration> begin;
  for (const Fault& fault : scenario_.faults) {
    if (!fault.is_link_fault() || fault.action > FaultAction::kHeal ||
        FindLink(topology_, fault.target, fault.peer) != link) {
      continue;
    }
    begin = begin.value_or(fault.time);
    if (fault.action != FaultAction::kHeal) continue;
    outages.push_back({*begin, fault.time});
    begin.reset();
  }
  return outages;
}

OutageHistory::Intervals OutageHistory::ListLinkOutages(size_t link) const {
  Intervals outages = ListSilences(link);
  for (Interval& silence : outages) silence.end = GetRecoveryTime(silence.end);
  for (const SwitchId id : topology_.links[link].switches) {
    std::ranges::copy(ListSwitchOutages(id), std::back_inserter(outages));
  }
  std::ranges::copy(ListCuts(link), std::back_inserter(outages));
  return outages;
}

OutageHistory::Intervals OutageHistory::ListLinkClosures(size_t link,
                                                         const Intervals& interruptions) const {
  const Duration hold_timeout = topology_.settings.hold_timeout;
  Intervals outages = ListCuts(link);
  for (const SwitchId id : topology_.links[link].switches) {
    std::ranges::copy(ListSwitchOutages(id, /*includes_pauses=*/false),
                      std::back_inserter(outages));
  }
  // A repair that lets no datagram through, and ends between two checks of the port, is unknown.
  const Intervals silences = MergeIntervals(ListSilences(link));
  outages = MergeIntervals(std::move(outages));
  for (size_t index = 1; index < outages.size(); ++index) {
    const auto covers_gap = [&](const Interval& silence) {
      return silence.begin <= outages[index - 1].end && outages[index].begin <= silence.end;
    };
    if (std::ranges::any_of(silences, covers_gap)) outages[index - 1].end = outages[index].begin;
  }
  Intervals closures;
  for (const Interval& outage : MergeIntervals(std::move(outages))) {
    if (outage.end - outage.begin < hold_timeout) continue;
    closures.push_back({outage.begin + hold_timeout, GetNewsTime(outage.end, interruptions)});
  }
  return closures;
}

OutageHistory::Intervals OutageHistory::ListLinkInterruptions(size_t link) const {
  Intervals intervals =
      ListGaps(link, &Arrival::read_time, kDeadIntervalPeriods * fabric_.probe_period());
  std::ranges::copy(ListLinkOutages(link), std::back_inserter(intervals));
  return MergeIntervals(std::move(intervals));
}

OutageHistory::Intervals OutageHistory::ListPartitions(
    RackId source, RackId destination,
    const std::function<Intervals(size_t link)>& list_intervals) const {
  std::vector<Intervals> outages;
  std::vector<Duration> times;
  for (size_t link = 0; link < topology_.links.size(); ++link) {
    for (const Interval& outage : outages.emplace_back(list_intervals(link))) {
      times.insert(times.end(), {outage.begin, outage.end});
    }
  }
  std::ranges::sort(times);
  Intervals partitions;
  for (size_t index = 1; index < times.size(); ++index) {
    const Duration time = times[index - 1];
    const Distances distances =
        ComputeDistances(topology_, source, [&](SwitchId id, PortIndex port) {
          return std::ranges::none_of(
              outages[topology_.switches[id].links[port]],
              [&](const Interval& outage) { return outage.begin <= time && time < outage.end; });
        });
    if (!distances[destination]) partitions.push_back({time, times[index]});
  }
  return MergeIntervals(std::move(partitions));
}

void OutageHistory::CheckSessions() const {
  for (size_t index = 0; index < topology_.links.size(); ++index) {
    const TopologyLink& link = topology_.links[index];
    uint64_t cause_count = 0;
    // Hellos can start a session within a silence, which then times out in turn.
    for (const Interval& silence : ListSilences(index)) {
      cause_count += (silence.end - silence.begin) / topology_.settings.hold_timeout;
    }
    for (const SwitchId id : link.switches) {
      cause_count += fabric_.switches()[id].shared_state().counters().start_count.Get() - 1;
    }
    for (const SwitchId id : link.switches) {
      const uint64_t reset_count = fabric_.switches()[id]
                                       .shared_state()
                                       .counters()
                                       .links[link.GetPort(id)]
                                       .session_reset_count.Get();
      Require(reset_count <= cause_count,
              "session reset: {} ended {} sessions on port {}, after {} restarts and silences",
              topology_.switches[id].name, reset_count, link.GetPort(id), cause_count);
    }
  }
}

Duration OutageHistory::GetNewsTime(Duration time, const Intervals& interruptions) const {
  Duration news_time = GetRecoveryTime(time);
  for (const Interval& interruption : interruptions) {
    if (interruption.begin > news_time) break;
    news_time = std::max(news_time, GetRecoveryTime(interruption.end));
  }
  return news_time;
}

std::vector<Exemption> OutageHistory::ListCrashExemptions(RackId source, RackId destination,
                                                          const Intervals& interruptions) const {
  std::vector<Exemption> exemptions;
  for (const Fault& fault : scenario_.faults) {
    if (fault.action != FaultAction::kWipe) continue;
    const auto get_last_time = [&](const std::vector<TimePoint>& times) {
      return GetLastTimeBefore(times, time_zero_ + fault.time) - time_zero_;
    };
    if (fault.target == source) {
      // A start that is killed leaves the counting to the next.
      const Duration start_time =
          *std::ranges::lower_bound(batch_times_[source], time_zero_ + fault.time) - time_zero_;
      exemptions.push_back({LossReason::kIngressCrash, fault.time, start_time});
    }
    if (fault.target != destination || destination == source) continue;
    const Duration death_time = std::max(get_last_time(batch_times_[destination]),
                                         get_last_time(killed_batch_times_[destination]));
    exemptions.push_back(
        {LossReason::kEgressRestart, fault.time, Duration::max(),
         std::min(death_time + kNewsPeriods * fabric_.probe_period() + GetExcessDelay(scenario_),
                  GetNewsTime(fault.time, interruptions))});
  }
  return exemptions;
}

std::vector<Exemption> OutageHistory::ListTimeoutExemptions(RackId source, HostIndex destination,
                                                            const Intervals& interruptions) const {
  const Duration hold_timeout = topology_.settings.hold_timeout;
  std::vector<Exemption> exemptions;
  Intervals outages = ListPartitions(source, GetHostLocation(topology_, destination).rack,
                                     std::bind_front(&OutageHistory::ListLinkOutages, this));
  for (const Interval& partition : outages) {
    if (partition.end - partition.begin < hold_timeout) continue;
    exemptions.push_back({LossReason::kHoldTimeout, partition.begin + hold_timeout,
                          GetNewsTime(partition.end, interruptions)});
  }
  const Intervals host_outages = ListHostOutages(destination);
  // A host takes nothing during a partition either. A report of its outage can arrive at any time,
  // but says nothing about the packets that follow its return.
  std::ranges::copy(host_outages, std::back_inserter(outages));
  for (const Interval& merged : MergeIntervals(std::move(outages))) {
    const Duration expiry_time = merged.begin + hold_timeout;
    for (const Interval& outage : host_outages) {
      if (outage.end < expiry_time || outage.end > merged.end) continue;
      exemptions.push_back({LossReason::kHoldTimeout, expiry_time, Duration::max(), outage.end});
    }
  }
  return exemptions;
}

std::vector<Exemption> OutageHistory::ListGoneExemptions(RackId source, HostIndex destination,
                                                         const Intervals& interruptions) const {
  const Duration hold_timeout = topology_.settings.hold_timeout;
  const RackId rack = GetHostLocation(topology_, destination).rack;
  std::vector<Exemption> exemptions;
  const auto list_closures = [&](size_t link) { return ListLinkClosures(link, interruptions); };
  for (const Interval& partition : ListPartitions(source, rack, list_closures)) {
    exemptions.push_back({LossReason::kHoldTimeout, partition.begin, partition.end});
  }
  Intervals absences;
  for (const HostOutage& outage : scenario_.outages) {
    if (outage.host == destination && outage.is_disconnected)
      absences.push_back({outage.begin, outage.end});
  }
  for (const Interval& absence : MergeIntervals(std::move(absences))) {
    if (absence.end - absence.begin < hold_timeout) continue;
    exemptions.push_back({LossReason::kHostDisconnected, absence.begin + hold_timeout,
                          Duration::max(), absence.end});
  }
  return exemptions;
}

Duration OutageHistory::GetFirstWriteDelay(Interval connection,
                                           const Intervals& interruptions) const {
  // The ingress ToR asks for a report before it resends.
  Duration delay =
      GetRecoveryTime(connection.begin) - connection.begin + kNewsPeriods * fabric_.probe_period();
  for (const Interval& interruption : interruptions) {
    delay += std::max(std::min(GetRecoveryTime(interruption.end), connection.end) -
                          std::max(interruption.begin, connection.begin),
                      Duration::zero());
  }
  return delay;
}

std::vector<Exemption> OutageHistory::ListAbsenceExemptions(
    HostIndex destination, std::span<const TimePoint> receipt_times,
    const Intervals& interruptions) const {
  const Duration hold_timeout = topology_.settings.hold_timeout;
  std::vector<Exemption> exemptions;
  std::optional<Interval> absence;
  for (const Interval& outage : MergeIntervals(ListHostOutages(destination))) {
    const auto is_in_gap = [&](TimePoint time) {
      return absence->end <= time - time_zero_ && time - time_zero_ <= outage.begin;
    };
    if (!absence || std::ranges::any_of(receipt_times, is_in_gap)) {
      absence = outage;
    } else if (const Duration delay =
                   GetFirstWriteDelay({absence->end, outage.begin}, interruptions);
               outage.begin - absence->end > delay) {
      absence->begin = outage.begin - delay;
    }
    absence->end = outage.end;
    if (absence->end - absence->begin < hold_timeout) continue;
    exemptions.push_back({LossReason::kHostDisconnected, absence->begin + hold_timeout,
                          Duration::max(), absence->end - hold_timeout});
  }
  return exemptions;
}

std::vector<Exemption> OutageHistory::ListExemptions(
    RackId source, HostIndex destination, std::span<const TimePoint> receipt_times) const {
  const RackId rack = GetHostLocation(topology_, destination).rack;
  const Intervals interruptions =
      rack == source ? ListSwitchOutages(rack)
                     : ListPartitions(source, rack,
                                      std::bind_front(&OutageHistory::ListLinkInterruptions, this));
  Intervals disconnections;
  for (const HostOutage& outage : scenario_.outages) {
    if (outage.host != destination || !outage.is_disconnected) continue;
    disconnections.push_back({outage.begin, GetNewsTime(outage.end, interruptions)});
  }
  std::vector<Exemption> exemptions =
      ListAbsenceExemptions(destination, receipt_times, interruptions);
  for (const Exemption& exemption : ListTimeoutExemptions(source, destination, interruptions)) {
    exemptions.push_back(exemption);
    // A disconnection alone exempts nothing. It only changes the reason of a timeout.
    for (const Interval& interval : disconnections) {
      exemptions.push_back({LossReason::kHostDisconnected,
                            std::max(exemption.begin, interval.begin), exemption.end,
                            std::min(exemption.last_send_time, interval.end)});
    }
  }
  const Duration extra_time = (kRetentionHoldTimeouts - 1) * topology_.settings.hold_timeout;
  for (Exemption exemption : std::exchange(exemptions, {})) {
    exemptions.push_back(exemption);
    exemptions.back().needs_full_buffer = true;
    exemption.begin += extra_time;
    // The end of a host's outage limits only the packets.
    if (exemption.begin - topology_.settings.hold_timeout <= exemption.last_send_time)
      exemptions.push_back(exemption);
  }
  std::ranges::copy(ListCrashExemptions(source, rack, interruptions),
                    std::back_inserter(exemptions));
  std::ranges::copy(ListGoneExemptions(source, destination, interruptions),
                    std::back_inserter(exemptions));
  return exemptions;
}

}  // namespace suvi
