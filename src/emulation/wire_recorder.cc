#include "emulation/wire_recorder.h"

#include <algorithm>

#include "core/wire/probe_record.h"

namespace suvi {

WireRecorder::WireRecorder(const SwitchConfig& config, SharedState state)
    : probe_period_(config.probe_period()), state_(state), last_probes_(config.ports.size()) {}

void WireRecorder::BeginBatch(TimePoint now) {
  now_ = now;
  // The previous time can be that of an earlier process.
  WireService& service = state_.service();
  if (now - service.GetGapBegin(probe_period_) > probe_period_ * 2) {
    service.VisitGap(now, probe_period_, [&](const WireWait& gap) { service.gaps.Append(gap); });
  }
  service.last_time.Set(now);
}

void WireRecorder::RecordEcho(PortIndex port, uint64_t timestamp, Duration hold_time) {
  const SentProbe& last_probe = last_probes_[port];
  if (timestamp == 0 || timestamp > last_probe.timestamp) return;
  const TimePoint send_time = last_probe.time - ProbeTicks(last_probe.timestamp - timestamp);
  WireCounters& counters = state_.GetWireCounters(port);
  const TimePoint arrival_time = std::min(counters.last_arrival_time.Get(), now_);
  const Duration wire_time = arrival_time - send_time - hold_time;
  const Duration excess = wire_time - 2 * Duration(state_.GetWireControl(port).delay_ns.Get());
  counters.echo_count.Add();
  counters.underlay_delay_ns.Add(std::max(excess, Duration::zero()).count());

  // The echo's wait in the socket counts from when this batch was due.
  const Duration round_trip =
      wire_time + (now_ - std::clamp(state_.service().due_time.Get(), arrival_time, now_));
  const TimePoint previous = counters.last_echo_time.Get();
  if (round_trip > probe_period_ || now_ - previous > probe_period_ * 2) {
    const Duration dead_interval = kDeadIntervalPeriods * probe_period_;
    const bool has_heartbeats =
        counters.heartbeat_echo_end.Get() + dead_interval > now_ &&
        counters.heartbeat_echo_begin.Get() < now_ - round_trip + dead_interval;
    state_.service().late_echoes.Append({previous, now_, port, round_trip, has_heartbeats});
  }
  counters.last_echo_time.Set(now_);
}

}  // namespace suvi
