#pragma once

#include "core/link/neighbor_scales.h"
#include "core/link/probe_pacer.h"
#include "core/link/socket_overflows.h"
#include "core/switch/edge.h"
#include "core/switch/query_relay.h"

namespace suvi {

// One switch, without I/O or a clock. Its caller runs batches: BeginBatch, the input that is
// waiting, FinishBatch. Output can go to the ports during any of these calls.
class SwitchCore : private LinkListener, private QueryLinks {
 public:
  SwitchCore(const SwitchConfig& config, SwitchCounters& counters, LinkPorts& ports,
             HostLinks& host_links, HeartbeatState& heartbeats, uint64_t seed, TimePoint now,
             const InheritedState& inherited_state = {});

  // The scheduler allowed no batch before `earliest_time`.
  void BeginBatch(TimePoint now, TimePoint earliest_time);
  // A datagram that is received into it costs no copy. HandleDatagram then changes its bytes.
  [[nodiscard]] ReceiveArena& arena() { return context_.pool.arena(); }
  // The wire delivered the datagram `wait` before the batch began.
  void HandleDatagram(PortIndex port, Bytes datagram, Duration wait);
  // Takes back a record that LinkPorts::HoldRecord has held. Returns false if it is malformed.
  bool RouteRecord(RoutedRecord record, TimePoint ready_time);
  // Takes back the records that HostLinks::DeferRecord has held until their ready_time.
  void HandleDeferredRecords(PacketQueue packets);
  // Only for a ToR. The frame has crossed its host link at `ready_time`, which may be in the
  // future.
  void HandleFrame(HostPortIndex port, Bytes frame, TimePoint ready_time, size_t packet_count = 1);
  // Optional: frees the buffers of what has arrived for the hosts, while they are in the cache.
  void DeliverFrames() {
    if (edge_) edge_->DeliverFrames();
  }
  void HandleNeighborExit(PortIndex port) { links_[port].HandleNeighborExit(); }
  // While set, the operator wants no traffic through this switch.
  void SetTransitDrained(bool is_drained) { is_transit_drained_ = is_drained; }
  // Both are as in LongCycleControl. The probes carry the request.
  void SetLongCycle(bool is_long, bool has_request) {
    context_.overload.SetLongCycle(is_long);
    requests_long_cycle_ = has_request;
  }
  // The ports whose link is up, and whose neighbor's newest probe had a request.
  [[nodiscard]] PortSet GetLongCycleRequests() const { return long_cycle_ports_; }
  // Applies to the packets that the switch accepts from now on. Each flow stays in order.
  void SetClassPlan(ClassPlan plan) { context_.classes = std::move(plan); }
  [[nodiscard]] const ClassPlan& class_plan() const { return context_.classes; }
  // Returns the next deadline.
  TimePoint FinishBatch();
  // Call it once the batch's datagrams have left. After a period's first batch, it tells the
  // HeartbeatAgent when to run, unless the next period's comes first.
  void ScheduleHeartbeats();
  // Between batches; see EmulatedSwitch::Reconfigure.
  [[nodiscard]] bool CanReconfigure(const SwitchConfig& config) const;
  void Reconfigure(const SwitchConfig& config);

  // Only for a ToR.
  [[nodiscard]] HostPort& GetHostPort(HostPortIndex port) { return edge_->GetHostPort(port); }
  [[nodiscard]] std::set<HostLocation> ListFormerOwners() const {
    return edge_ ? edge_->ingress().ListFormerOwners() : std::set<HostLocation>();
  }
  [[nodiscard]] RackEcho& echo() { return edge_->echo(); }

  [[nodiscard]] std::vector<HostConnectionState> ListConnections() const {
    return edge_ ? edge_->ListConnections() : std::vector<HostConnectionState>();
  }
  [[nodiscard]] std::string discard_reason() const {
    return edge_ ? context_.custody->discard_reason() : "";
  }

  [[nodiscard]] const RouteTable& routes() const { return routes_; }
  [[nodiscard]] QueryRelay& queries() { return queries_; }
  [[nodiscard]] WaitReporter& waits() { return context_.waits; }
  bool FloodDrainsByProxy(const ProxyDrains& drains) { return routes_.FloodDrainsByProxy(drains); }
  [[nodiscard]] bool IsIdle() const;
  [[nodiscard]] const SwitchLimits& limits() const { return context_.limits; }
  [[nodiscard]] SwitchView Inspect() const;
  [[nodiscard]] HopExplanation ExplainHop(uint32_t flow_hash, RackId destination) const;

 private:
  std::vector<Link> CreateLinks();
  void HandleSessionChange(PortIndex port) override;
  void PrefetchRecordState(Bytes record) override;
  bool HandleRecord(PortIndex port, Bytes record) override;
  [[gnu::noinline]] bool HandleProbe(PortIndex port, Bytes record);
  // For a record to this rack.
  [[gnu::noinline]] bool DeliverRecord(RoutedRecord record, TimePoint ready_time);
  [[nodiscard]] bool IsFromReplacedTor(RoutedRecord record) const;
  // Returns true, as for a record that is well-formed.
  bool DiscardFencedRecord(RoutedRecord record);
  [[nodiscard]] bool IsValidRecord(RoutedRecord record) const;
  // The batch began `duration` more than a probe period after it was due.
  void HandleStall(Duration duration);
  void PrefetchBatchState();
  void ReadHeartbeats();
  [[nodiscard]] bool AreEchoesAtRisk() const;
  // Heartbeats keep up the links of a neighbor that gets no core, which must not block other paths.
  void AvoidStalledNeighbors();
  [[nodiscard]] bool IsTransitPort(PortIndex port) const;
  void UpdateRoutes();
  void MeasureLoads();
  void ReleaseUnusedMemory();
  void EndPeriod();
  // Transmits unless batching holds the link back, and returns when it needs the next batch.
  TimePoint TransmitIfDue(PortIndex port, bool has_demand);
  // Returns the probe to send on `port` now, valid until the next call, or nothing.
  Bytes PollProbe(PortIndex port, bool is_period_start);
  [[nodiscard]] RouteView InspectRoute(RackId rack) const;
  // Also a drained link does.
  [[nodiscard]] bool CarriesQueries(PortIndex port) const;
  bool SendQueryRecord(SwitchLabel neighbor, Bytes record) override;
  [[nodiscard]] std::vector<SwitchLabel> ListDownNeighbors() const override;

  SwitchContext context_;
  LinkPorts& ports_;
  HostLinks& host_links_;
  HeartbeatState& heartbeats_;
  uint64_t heartbeat_update_count_ = 0;
  std::vector<Link> links_;
  SocketOverflows overflows_{context_.counters.ignored_datagrams[IgnoreReason::kSocketOverflow],
                             context_.config.settings.udp_offload};
  ProbePacer pacer_;
  NeighborScales neighbor_scales_;
  RouteTable routes_;
  DatagramWriter writer_;
  Forwarder forwarder_;
  std::vector<uint8_t> probe_buffer_;
  std::unique_ptr<Edge> edge_;
  // The ports that have not sent since the probe period began.
  PortSet ports_due_to_probe_;
  // Those that can take data again since the current batch.
  PortSet returned_ports_;
  PortSet long_cycle_ports_;
  bool requests_long_cycle_ = false;
  bool is_transit_drained_ = false;
  // In the latest FinishBatch.
  bool has_period_started_ = false;
  // In the current datagram so far.
  bool has_routed_record_ = false;
  // Routed records that this batch has received.
  size_t record_count_ = 0;
  // Since the last kOverload event.
  Duration overload_time_{};

  // The longest recent time between two batches, which decays.
  Duration longest_gap_{};
  // Of this batch.
  Duration lateness_{};

  // As FinishBatch last returned it.
  TimePoint deadline_;
  // How much longer than batch_interval the scheduler slept before this batch.
  Duration extra_sleep_{};
  // When the wire delivered the current datagram.
  TimePoint datagram_time_;
  TimePoint load_interval_start_;
  TimePoint period_end_;
  TimePoint memory_release_time_;
  QueryRelay queries_{context_.config.label, *this};
};

}  // namespace suvi
