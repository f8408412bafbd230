#include "emulation/emulated_switch.h"

#include "core/config/live_fields.h"
#include "core/switch/switch_core.h"
#include "emulation/delay_line.h"
#include "emulation/emulated_wires.h"
#include "emulation/heartbeat_account.h"

namespace suvi {
namespace {

// Without rules it validates nothing, since the result affects only the frame's time.
TrafficClass PeekClass(const ClassPlan& plan, Bytes frame) {
  constexpr size_t kDscpOffset = kEthernetHeaderSize + 1;
  return plan.rules.empty() && frame.size() > kDscpOffset
             ? plan.dscp_classes[frame[kDscpOffset] >> 2]
             : plan.ClassifyFrame(frame);
}

}  // namespace

struct EmulatedSwitch::Parts {
  Parts(SwitchConfig switch_config, SharedState shared_state, SwitchOutput& switch_output,
        uint64_t seed, TimePoint start_time, const InheritedState& inherited_state,
        HeartbeatState* agent_state)
      : config(std::move(switch_config)),
        state(shared_state),
        output(switch_output),
        scheduler(config),
        wires(config, state, output, scheduler, ~seed),
        heartbeats(agent_state != nullptr ? *agent_state : unused_heartbeats.emplace(config)),
        core(config, state.counters(), wires, wires, heartbeats, seed, start_time, inherited_state),
        last_due_times(config.ports.size()),
        host_input_sizes(config.host_ports.size()),
        lookahead(config.is_driver_ideal ? Duration()
                                         : config.probe_period() / kLookaheadsPerProbePeriod),
        now(start_time) {
    wires.waits().Attach(core.waits());
  }

  SwitchConfig config;
  SharedState state;
  SwitchOutput& output;
  SwitchScheduler scheduler;
  EmulatedWires wires;
  std::optional<HeartbeatState> unused_heartbeats;
  HeartbeatState& heartbeats;
  HeartbeatAccount heartbeat_account{heartbeats};
  SwitchCore core;
  // The incoming direction of the wires.
  DelayLine datagrams;
  // By port. A wire keeps its order when its delay shrinks.
  std::vector<TimePoint> last_due_times;
  // By host port, in this batch.
  std::vector<size_t> host_input_sizes;
  Duration lookahead;
  TimePoint now;
  // Of the next batch.
  TimePoint earliest_time;
};

EmulatedSwitch::EmulatedSwitch(const SwitchConfig& config, SharedState state, SwitchOutput& output,
                               uint64_t seed, TimePoint now, const InheritedState& inherited_state,
                               HeartbeatState* heartbeats)
    : parts_(
          std::make_unique<Parts>(config, state, output, seed, now, inherited_state, heartbeats)) {}

EmulatedSwitch::~EmulatedSwitch() = default;

BatchScheduler& EmulatedSwitch::scheduler() { return parts_->scheduler.batches(); }

void EmulatedSwitch::BeginBatch(TimePoint now, std::optional<Duration> wake_delay) {
  Parts& parts = *parts_;
  const Duration elapsed = now - std::exchange(parts.now, now);
  const SwitchLimits& limits = parts.core.limits();
  parts.scheduler.BeginBatch(now, limits.batch_interval, wake_delay,
                             parts.core.GetLongCycleRequests());
  const LongCycleControl& long_cycle = parts.scheduler.long_cycle_control();
  parts.core.SetLongCycle(long_cycle.is_long(), long_cycle.has_request());
  parts.wires.timing().SetLongCycle(long_cycle.is_long());
  parts.wires.BeginBatch(now, elapsed, limits);
  parts.heartbeat_account.Update(parts.state, parts.wires.timing());
  parts.core.BeginBatch(now, parts.earliest_time);
  parts.core.HandleDeferredRecords(parts.wires.deferred_records().TakeDuePackets(now));
  parts.wires.timing().ReleaseRecords([&](Bytes record, TimePoint ready_time) {
    if (!parts.core.RouteRecord(RoutedRecord(record), ready_time)) {
      parts.state.counters().ignored_datagrams[IgnoreReason::kMalformed].Add();
    }
  });
  parts.datagrams.PopDue(now + parts.lookahead,
                         [&](PortIndex port, Bytes datagram, TimePoint due_time) {
                           parts.core.HandleDatagram(port, datagram, now - due_time);
                         });
}

ReceiveArena& EmulatedSwitch::arena() { return parts_->core.arena(); }

void EmulatedSwitch::HandleDatagram(PortIndex port, Bytes datagram, TimePoint arrival_time) {
  Parts& parts = *parts_;
  parts.scheduler.RecordTransfer(datagram.size());
  const WireControl& control = parts.state.GetWireControl(port);
  if (control.is_incoming_cut.Get()) return;
  TimePoint& due_time = parts.last_due_times[port];
  const TimePoint own_due_time = arrival_time + Duration(control.delay_ns.Get());
  const bool is_wire_empty = due_time <= parts.now + parts.lookahead;
  due_time = is_wire_empty ? own_due_time : std::max(due_time, own_due_time);
  parts.wires.recorder().RecordArrival(port, due_time);
  if (due_time <= parts.now + parts.lookahead) {
    parts.core.HandleDatagram(port, datagram, parts.now - due_time);
  } else if (!parts.datagrams.Push(port, datagram, due_time)) {
    parts.state.counters().ignored_datagrams[IgnoreReason::kWireOverflow].Add();
  }
}

void EmulatedSwitch::HandleNeighborExit(PortIndex port) { parts_->core.HandleNeighborExit(port); }

void EmulatedSwitch::DeliverFrames() { parts_->core.DeliverFrames(); }

void EmulatedSwitch::SetHostCoalescing(HostPortIndex port, bool is_coalescing) {
  parts_->core.GetHostPort(port).SetCoalescing(is_coalescing);
  parts_->wires.timing().SetHostTap(port, is_coalescing);
}

void EmulatedSwitch::SetHostConnected(HostPortIndex port, bool is_connected) {
  parts_->core.GetHostPort(port).SetConnected(is_connected);
}

void EmulatedSwitch::RecordHostProgress(HostPortIndex port) {
  parts_->core.GetHostPort(port).RecordProgress();
}

void EmulatedSwitch::RequestSpace(HostPortIndex port) {
  parts_->core.GetHostPort(port).RequestSpace();
}

void EmulatedSwitch::LearnMacAddress(HostPortIndex port, Bytes frame) {
  parts_->core.GetHostPort(port).LearnMacAddress(frame);
}

bool EmulatedSwitch::CanReadFrame(HostPortIndex port) const {
  return parts_->wires.timing().GetHostInputTime(port) <= parts_->now &&
         parts_->core.GetHostPort(port).CanAcceptFrame();
}

ClassSet EmulatedSwitch::GetReadableClasses(HostPortIndex port) const {
  if (parts_->wires.timing().GetHostInputTime(port) > parts_->now) return 0;
  return parts_->core.GetHostPort(port).GetAcceptedClasses();
}

bool EmulatedSwitch::CanReadFrameFor(HostPortIndex port, IpAddress destination,
                                     TrafficClass traffic_class) const {
  return parts_->core.GetHostPort(port).CanAcceptFrameFor(destination, traffic_class);
}

void EmulatedSwitch::SetClassPlan(ClassPlan plan) { parts_->core.SetClassPlan(std::move(plan)); }

const ClassPlan& EmulatedSwitch::class_plan() const { return parts_->core.class_plan(); }

void EmulatedSwitch::HandleFrame(HostPortIndex port, Bytes frame, TimePoint read_time,
                                 bool is_stale, size_t packet_count) {
  parts_->core.GetHostPort(port).SetInputStale(is_stale);
  const size_t size =
      std::max(frame.size(), kEthernetHeaderSize) + (packet_count - 1) * kEthernetHeaderSize;
  parts_->host_input_sizes[port] += size;
  const TimePoint ready_time = parts_->wires.timing().ScheduleHostInput(
      port, size, read_time, PeekClass(class_plan(), frame));
  parts_->wires.waits().RecordHostInput(port, ready_time);
  parts_->core.HandleFrame(port, frame, ready_time, packet_count);
}

size_t EmulatedSwitch::GetMaxRunPacketCount(HostPortIndex port, IpAddress destination,
                                            TrafficClass traffic_class) {
  return parts_->core.GetHostPort(port).GetMaxRunPacketCount(destination, traffic_class);
}

bool EmulatedSwitch::ReserveRunSlot() { return parts_->core.GetHostPort(0).ReserveRunSlot(); }

TimePoint EmulatedSwitch::FinishBatch() {
  Parts& parts = *parts_;
  parts.core.SetTransitDrained(parts.state.is_drained().Get(parts.now));
  for (size_t port = 0; port < parts.config.host_ports.size(); ++port) {
    HostPort& host_port = parts.core.GetHostPort(port);
    const ClassSet paused_classes = kAllClasses & ~host_port.GetAcceptedClasses();
    parts.wires.waits().RecordHostState(port, paused_classes);
    if (paused_classes != 0 || parts.wires.timing().GetHostInputTime(port) > parts.now)
      host_port.RecordInputWait();
  }
  TimePoint deadline = parts.core.FinishBatch();
  parts.output.FlushDatagrams();
  parts.core.ScheduleHeartbeats();
  deadline = std::min(
      {deadline, parts.wires.deferred_records().deadline(), parts.wires.timing().GetReleaseTime()});
  if (!parts.datagrams.empty()) {
    deadline = std::min(deadline, parts.datagrams.deadline() - parts.lookahead);
  }
  for (size_t port = 0; port < parts.config.host_ports.size(); ++port) {
    if (const size_t size = std::exchange(parts.host_input_sizes[port], 0)) {
      parts.scheduler.RecordTransfer(size);
    }
    const TimePoint input_time = parts.wires.timing().GetHostInputTime(port);
    if (input_time > parts.now) deadline = std::min(deadline, input_time);
  }
  parts.earliest_time = scheduler().GetEarliestTime();
  parts.wires.recorder().FinishBatch(std::max(deadline, parts.earliest_time));
  return deadline;
}

bool EmulatedSwitch::CanReconfigure(const SwitchConfig& config) const {
  return parts_->core.CanReconfigure(config);
}

void EmulatedSwitch::Reconfigure(const SwitchConfig& config) {
  Parts& parts = *parts_;
  CopyLiveFields(config, parts.config);
  parts.state.UpdateLinks(config);
  parts.scheduler.UpdateRates(config);
  parts.wires.waits().UpdateLinks();
  parts.core.Reconfigure(config);
}

void EmulatedSwitch::CheckInheritedState(const SwitchConfig& config,
                                         const InheritedState& inherited_state) {
  Custody::CheckHandover(config, inherited_state);
}

std::string EmulatedSwitch::discard_reason() const { return parts_->core.discard_reason(); }

std::vector<HostConnectionState> EmulatedSwitch::ListConnections() const {
  return parts_->core.ListConnections();
}

bool EmulatedSwitch::IsIdle() const {
  return parts_->core.IsIdle() && parts_->wires.deferred_records().empty();
}

SwitchView EmulatedSwitch::Inspect() const { return parts_->core.Inspect(); }

const RouteTable& EmulatedSwitch::routes() const { return parts_->core.routes(); }

bool EmulatedSwitch::FloodDrainsByProxy(const ProxyDrains& drains) {
  return parts_->core.FloodDrainsByProxy(drains);
}

std::optional<Duration> EmulatedSwitch::ExchangeEcho(EchoTarget target, TimePoint start_time) {
  return parts_->core.echo().Exchange(target, start_time);
}

std::set<HostLocation> EmulatedSwitch::ListFormerOwners() const {
  return parts_->core.ListFormerOwners();
}

QueryRelay& EmulatedSwitch::queries() { return parts_->core.queries(); }

HopExplanation EmulatedSwitch::ExplainHop(uint32_t flow_hash, RackId destination) const {
  return parts_->core.ExplainHop(flow_hash, destination);
}

}  // namespace suvi
