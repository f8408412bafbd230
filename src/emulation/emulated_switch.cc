#include "emulation/emulated_switch.h"

#include "core/switch/switch_core.h"
#include "emulation/delay_line.h"
#include "emulation/emulated_wires.h"

namespace suvi {

struct EmulatedSwitch::Parts {
  Parts(SwitchConfig switch_config, SharedState shared_state, SwitchOutput& output, uint64_t seed,
        TimePoint start_time)
      : config(std::move(switch_config)),
        state(shared_state),
        wires(config, state, output, ~seed),
        core(config, state.counters(), wires, seed, start_time),
        delay_lines(config.ports.size()),
        host_shapers(config.host_ports.size()),
        now(start_time) {}

  const SwitchConfig config;
  SharedState state;
  EmulatedWires wires;
  SwitchCore core;
  // The incoming direction of the wires and of the host links.
  std::vector<DelayLine> delay_lines;
  std::vector<Shaper> host_shapers;
  TimePoint now;
};

EmulatedSwitch::EmulatedSwitch(const SwitchConfig& config, SharedState state, SwitchOutput& output,
                               uint64_t seed, TimePoint now)
    : parts_(std::make_unique<Parts>(config, state, output, seed, now)) {}

EmulatedSwitch::~EmulatedSwitch() = default;

void EmulatedSwitch::BeginBatch(TimePoint now) {
  Parts& parts = *parts_;
  const Duration elapsed = now - std::exchange(parts.now, now);
  parts.wires.BeginBatch(now, elapsed);
  for (size_t port = 0; port < parts.host_shapers.size(); ++port) {
    parts.host_shapers[port].Refill(parts.config.host_ports[port].rate, elapsed, parts.config);
  }
  parts.core.BeginBatch(now);
  for (size_t port = 0; port < parts.delay_lines.size(); ++port) {
    parts.delay_lines[port].PopDue(now, [&](Bytes datagram, Duration wait) {
      parts.core.HandleDatagram(port, datagram, wait);
    });
  }
}

void EmulatedSwitch::HandleDatagram(PortIndex port, Bytes datagram, TimePoint arrival_time) {
  const WireControl& control = parts_->state.GetWireControl(port);
  if (control.is_incoming_cut.Get()) return;
  const TimePoint due_time = arrival_time + Duration(control.delay_ns.Get());
  DelayLine& line = parts_->delay_lines[port];
  if (due_time <= parts_->now && line.empty()) {
    parts_->core.HandleDatagram(port, datagram, parts_->now - due_time);
  } else if (!line.Push(datagram, due_time)) {
    parts_->state.counters().ignored_datagrams[IgnoreReason::kWireOverflow].Add();
  }
}

void EmulatedSwitch::DeliverFrames() { parts_->core.DeliverFrames(); }

void EmulatedSwitch::SetHostIsTap(HostPortIndex port, bool is_tap) {
  parts_->core.GetHostPort(port).SetIsTap(is_tap);
}

void EmulatedSwitch::SetHostConnected(HostPortIndex port, bool is_connected) {
  parts_->core.GetHostPort(port).SetConnected(is_connected);
}

bool EmulatedSwitch::CanReadFrame(HostPortIndex port) const {
  return parts_->host_shapers[port].budget() > 0 && parts_->core.GetHostPort(port).CanAcceptFrame();
}

void EmulatedSwitch::HandleFrame(HostPortIndex port, Bytes frame) {
  Shaper& shaper = parts_->host_shapers[port];
  shaper.Consume(std::max(frame.size(), kEthernetHeaderSize));
  shaper.MarkInUse();
  parts_->core.GetHostPort(port).HandleFrame(frame);
}

TimePoint EmulatedSwitch::FinishBatch() {
  Parts& parts = *parts_;
  TimePoint deadline = parts.core.FinishBatch();
  for (const DelayLine& line : parts.delay_lines) deadline = std::min(deadline, line.deadline());
  for (size_t port = 0; port < parts.host_shapers.size(); ++port) {
    const double budget = parts.host_shapers[port].budget();
    if (budget > 0) continue;
    deadline =
        std::min(deadline, GetNextSendTime(parts.now, parts.config.host_ports[port].rate, budget));
  }
  return deadline;
}

bool EmulatedSwitch::IsIdle() const { return parts_->core.IsIdle(); }

SwitchView EmulatedSwitch::Inspect() const { return parts_->core.Inspect(); }

HopExplanation EmulatedSwitch::ExplainHop(uint32_t flow_hash, RackId destination) const {
  return parts_->core.ExplainHop(flow_hash, destination);
}

}  // namespace suvi
