#include "emulation/emulated_heartbeat.h"

#include <utility>

namespace suvi {

EmulatedHeartbeat::EmulatedHeartbeat(const SwitchConfig& config, SharedState shared_state,
                                     HeartbeatOutput& output, uint64_t seed, TimePoint now)
    : shared_state_(shared_state),
      output_(output),
      random_(seed),
      state_(config),
      agent_(config, state_, *this, random_(), now),
      lookahead_(config.probe_period() / kLookaheadsPerProbePeriod),
      dead_interval_(kDeadIntervalPeriods * config.probe_period()) {}

void EmulatedHeartbeat::BeginRun(TimePoint now) {
  now_ = now;
  agent_.BeginRun(now);
  datagrams_.PopDue(now + lookahead_, [this](PortIndex port, Bytes datagram, TimePoint due_time) {
    agent_.HandleDatagram(port, datagram, due_time);
  });
}

void EmulatedHeartbeat::HandleDatagram(PortIndex port, Bytes datagram, TimePoint arrival_time) {
  const WireControl& control = shared_state_.GetWireControl(port);
  if (control.is_incoming_cut.Get()) return;
  const TimePoint due_time = arrival_time + Duration(control.delay_ns.Get());
  if (due_time <= now_ + lookahead_) {
    agent_.HandleDatagram(port, datagram, due_time);
  } else if (!datagrams_.Push(port, datagram, due_time)) {
    state_.ignored_datagrams[IgnoreReason::kWireOverflow].Add();
  }
}

TimePoint EmulatedHeartbeat::FinishRun() {
  const TimePoint deadline = agent_.FinishRun();
  if (state_.alive_time.Get() == now_) shared_state_.service().heartbeat_time.Set(now_);
  for (size_t port = 0; port < state_.links.size(); ++port) RecordArrivals(port);
  if (deadline != kNever || datagrams_.empty()) return deadline;
  // New input on other wires must not wait for a long delay.
  return std::min(datagrams_.deadline() - lookahead_, now_ + state_.probe_period.Get());
}

void EmulatedHeartbeat::RecordArrivals(PortIndex port) {
  const LinkHeartbeatState& link = state_.links[port];
  WireCounters& counters = shared_state_.GetWireCounters(port);
  const TimePoint time = link.late_arrival_time.Get();
  if (time <= counters.last_heartbeat_time.Get()) return;
  counters.last_heartbeat_time.Set(time);
  if (time - link.proof_time.Get() >= dead_interval_) return;
  if (time - counters.heartbeat_echo_end.Get() >= dead_interval_)
    counters.heartbeat_echo_begin.Set(time);
  counters.heartbeat_echo_end.Set(time);
}

Rate EmulatedHeartbeat::GetLinkRate(PortIndex port) const {
  return Rate::FromBitsPerSecond(shared_state_.GetWireControl(port).rate_bps.Get());
}

void EmulatedHeartbeat::SendHeartbeat(PortIndex port, const HeartbeatBytes& bytes,
                                      size_t copy_count) {
  const WireControl& control = shared_state_.GetWireControl(port);
  if (control.is_outgoing_cut.Get()) return;
  std::array<uint8_t, DatagramBatch::kMaxDatagramCount * kHeartbeatSize> buffer;
  size_t size = 0;
  for (size_t index = 1; index <= copy_count; ++index) {
    if (random_.DrawFraction() >= control.loss_fraction.Get()) {
      std::ranges::copy(bytes, &buffer[size]);
      size += kHeartbeatSize;
    }
    if (size == buffer.size() || (size > 0 && index == copy_count)) {
      output_.SendHeartbeats(port, Bytes(buffer).first(std::exchange(size, 0)));
    }
  }
}

}  // namespace suvi
