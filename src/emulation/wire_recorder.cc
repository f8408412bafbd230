#include "emulation/wire_recorder.h"

#include <algorithm>

namespace suvi {

WireRecorder::WireRecorder(const SwitchConfig& config, SharedState state)
    : probe_period_(config.probe_period()), state_(state), logs_(config.ports.size()) {}

void WireRecorder::BeginBatch(TimePoint now) {
  if (now_ == kNever) {
    // A link has no round trip until its first echo.
    for (size_t port = 0; port < logs_.size(); ++port) {
      state_.GetWireCounters(port).unanswered_since.Set(now);
    }
  }
  now_ = now;
  // The previous time can be that of an earlier process.
  WireService& service = state_.service();
  const TimePoint previous = service.last_time.Get();
  if (previous != TimePoint() && now - previous > probe_period_ * 2) {
    service.gaps.Append({previous, now});
  }
  service.last_time.Set(now);
}

void WireRecorder::RecordProbe(PortIndex port, uint64_t timestamp) {
  ProbeLog& log = logs_[port];
  if (log.end_index - log.first_index == log.probes.size()) ++log.first_index;
  log.GetProbe(log.end_index++) = {timestamp, now_};
  SharedValue<TimePoint>& since = state_.GetWireCounters(port).unanswered_since;
  if (since.Get() == TimePoint()) since.Set(now_);
}

void WireRecorder::RecordEcho(PortIndex port, uint64_t timestamp, Duration hold_time) {
  ProbeLog& log = logs_[port];
  uint64_t index = log.end_index;
  while (index > log.first_index && log.GetProbe(index - 1).timestamp != timestamp) --index;
  if (index == log.first_index) return;
  // If the echo names a later probe than the oldest, that one may have been held for a period.
  const Duration oldest_hold_time =
      index == log.first_index + 1 ? std::min(hold_time, probe_period_) : probe_period_;
  log.first_index = index;

  WireCounters& counters = state_.GetWireCounters(port);
  const Duration round_trip =
      std::min(counters.last_arrival_time.Get(), now_) - log.GetProbe(index - 1).time - hold_time;
  const Duration excess = round_trip - 2 * Duration(state_.GetWireControl(port).delay_ns.Get());
  counters.echo_count.Add();
  counters.underlay_delay_ns.Add(std::max(excess, Duration::zero()).count());

  SharedValue<TimePoint>& since = counters.unanswered_since;
  if (now_ - since.Get() > probe_period_ * 2) {
    state_.service().late_echoes.Append({since.Get(), now_, port, oldest_hold_time});
  }
  since.Set(index == log.end_index ? TimePoint() : log.GetProbe(index).time);
}

}  // namespace suvi
