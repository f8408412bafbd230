#include "lab/campaign/outage_history.h"

#include <algorithm>

#include "lab/campaign/distances.h"
#include "lab/campaign/violation.h"

namespace suvi {
namespace {

bool IsCrash(const Fault& fault) { return fault.action <= FaultAction::kWipe; }

bool IsWipe(const Fault& fault) { return fault.action == FaultAction::kWipe; }

// Returns Duration::min() if the switch `id` has no fault for which `is_counted` is true.
Duration GetLastCrashTime(const Scenario& scenario, SwitchId id,
                          bool (*is_counted)(const Fault&) = IsCrash) {
  Duration time = Duration::min();
  for (const Fault& fault : scenario.faults) {
    if (is_counted(fault) && fault.target == id) time = fault.time;
  }
  return time;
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
      arrival_times_(topology_.links.size()),
      last_due_times_(topology_.links.size()) {
  for (auto& ends : arrival_times_) ends = {{{fabric.now()}, {fabric.now()}}};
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
  if (reception.proves_liveness) arrival_times_[link][end].push_back(due_time);
}

Duration OutageHistory::GetRecoveryTime(Duration time) const {
  // A handshake waits for its next hello, and then probes and a report cross the fabric.
  const Duration hop_time = GetLongestLinkDelay(topology_) + fabric_.probe_period();
  if (CanDelayRecovery(scenario_)) {
    time = std::max(time, scenario_.duration + GetLongestLateness(scenario_.model));
  }
  return time + 10 * fabric_.probe_period() + 2 * topology_.switches.size() * hop_time;
}

OutageHistory::Intervals OutageHistory::ListSilences(size_t link) const {
  Intervals silences;
  for (const std::vector<TimePoint>& times : arrival_times_[link]) {
    for (size_t index = 1; index < times.size(); ++index) {
      if (times[index] - times[index - 1] <= topology_.settings.hold_timeout) continue;
      silences.push_back({times[index - 1] - time_zero_, times[index] - time_zero_});
    }
  }
  return silences;
}

OutageHistory::Intervals OutageHistory::ListSwitchOutages(SwitchId id) const {
  Intervals outages;
  std::optional<Duration> begin;
  bool is_dead = false;
  for (const Fault& fault : scenario_.faults) {
    if (fault.is_link_fault() || fault.target != id || (is_dead && !IsCrash(fault))) continue;
    is_dead = fault.action == FaultAction::kKill;
    begin = begin.value_or(fault.time);
    if (is_dead || fault.action == FaultAction::kPause) continue;
    outages.push_back({*begin, IsCrash(fault) ? GetRecoveryTime(fault.time) : fault.time});
    begin.reset();
  }
  return outages;
}

OutageHistory::Intervals OutageHistory::ListCrashOutages(SwitchId id) const {
  Intervals outages = ListSwitchOutages(id);
  std::erase_if(outages, [&](const Interval& outage) {
    return std::ranges::none_of(scenario_.faults, [&](const Fault& fault) {
      return IsCrash(fault) && fault.target == id && outage.begin <= fault.time &&
             fault.time <= outage.end;
    });
  });
  return outages;
}

OutageHistory::Intervals OutageHistory::ListLinkOutages(size_t link) const {
  const std::array<SwitchId, 2> ends = topology_.links[link].switches;
  Intervals outages = ListSilences(link);
  for (Interval& silence : outages) silence.end = GetRecoveryTime(silence.end);
  for (const SwitchId id : ends) {
    std::ranges::copy(ListSwitchOutages(id), std::back_inserter(outages));
  }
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

OutageHistory::Intervals OutageHistory::ListPartitions(RackId source, RackId destination) const {
  std::vector<Intervals> outages;
  std::vector<Duration> times;
  for (size_t link = 0; link < topology_.links.size(); ++link) {
    for (const Interval& outage : outages.emplace_back(ListLinkOutages(link))) {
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
  return partitions;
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

Duration OutageHistory::GetLastWipeTime(RackId source) const {
  return GetLastCrashTime(scenario_, source, IsWipe);
}

Duration OutageHistory::GetNewsTime(Duration time) const {
  if (time == Duration::min()) return time;
  Intervals outages;
  for (size_t link = 0; link < topology_.links.size(); ++link) {
    std::ranges::copy(ListLinkOutages(link), std::back_inserter(outages));
  }
  std::ranges::sort(outages, {}, &Interval::begin);
  Duration news_time = GetRecoveryTime(time);
  for (const Interval& outage : outages) {
    if (outage.begin > news_time) break;
    news_time = std::max(news_time, GetRecoveryTime(outage.end));
  }
  return news_time;
}

Duration OutageHistory::GetLastEgressRestartTime(RackId destination) const {
  return GetNewsTime(GetLastWipeTime(destination));
}

Duration OutageHistory::GetLastDisconnectionTime(RackId source, HostIndex destination) const {
  Duration time = GetLastCrashTime(scenario_, GetHostLocation(topology_, destination).rack);
  for (const HostOutage& outage : scenario_.outages) {
    if (outage.host == destination && outage.is_disconnected) time = std::max(time, outage.end);
  }
  // A disconnection alone excuses nothing: an outage must have lasted for hold_timeout.
  return std::min(GetNewsTime(time), GetLastTimeoutTime(source, destination));
}

Duration OutageHistory::GetLastTimeoutTime(RackId source, HostIndex destination) const {
  const RackId rack = GetHostLocation(topology_, destination).rack;
  // No partition separates a rack from itself, but a ToR that was dead gives all its packets up.
  Intervals outages = rack == source ? ListCrashOutages(rack) : ListPartitions(source, rack);
  for (const HostOutage& outage : scenario_.outages) {
    if (outage.host == destination) outages.push_back({outage.begin, outage.end});
  }
  std::ranges::sort(outages, {}, &Interval::begin);
  Duration time = Duration::min();
  Interval merged{Duration::min(), Duration::min()};
  for (const Interval& outage : outages) {
    if (outage.begin > merged.end) merged = outage;
    merged.end = std::max(merged.end, outage.end);
    if (merged.end - merged.begin >= topology_.settings.hold_timeout) time = merged.end;
  }
  return GetNewsTime(time);
}

}  // namespace suvi
