// The memory that a switch shares with tools: its counters, the settings of its wires, and what
// crossed those wires. Real switches map it from a file, so it outlasts the process.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "base/switch_counters.h"
#include "base/system_time.h"
#include "core/config/switch_config.h"
#include "core/runtime/wait_sample.h"
#include "core/wire/flow_hash.h"
#include "emulation/fault.h"
#include "emulation/process_commits.h"

namespace suvi {

// A command leases a drain until it commits or ends, so the drain of a killed command expires.
class Drain {
 public:
  [[nodiscard]] bool Get(TimePoint now = GetMonotonicTime()) const {
    return is_committed_.Get() || now < lease_end_.Get();
  }
  void Set(bool is_committed) { is_committed_.Set(is_committed); }
  void SetLeaseEnd(TimePoint time) { lease_end_.Set(time); }

 private:
  SharedValue<TimePoint> lease_end_;
  SharedValue<bool> is_committed_;
};

// One end of a link. Tools write it; the switch reads it in every batch.
struct WireControl {
  SharedValue<double> rate_bps;       // Of the outgoing direction.
  SharedValue<double> loss_fraction;  // Of outgoing datagrams.
  SharedValue<int64_t> delay_ns;      // Of the incoming direction.
  SharedValue<bool> is_outgoing_cut;
  SharedValue<bool> is_incoming_cut;
  Drain is_drained;  // The switch neither advertises nor uses routes on this link.
};

// What the switch put on one wire, whether or not a cut or loss then destroyed it, and what came
// back. A time is zero while there is none.
struct WireCounters {
  Counter tx_bytes;  // UDP payload: headers, probes and acknowledgments included.
  Counter tx_datagrams;
  Counter tx_data_packets;
  Counter rx_datagrams;
  SharedValue<TimePoint> last_arrival_time;
  // Of a heartbeat in the link's session, while the batches of either end were late.
  SharedValue<TimePoint> last_heartbeat_time;
  // The latest time in which echoes of heartbeats kept arriving, each within the dead interval.
  SharedValue<TimePoint> heartbeat_echo_begin;
  SharedValue<TimePoint> heartbeat_echo_end;
  SharedValue<TimePoint> last_echo_time;
  // Echoes, and the sum of what their round trips took beyond the link's delay and both switches.
  Counter echo_count;
  Counter underlay_delay_ns;
};

struct WireWait {
  TimePoint begin;
  TimePoint end;
  // Of the echo that arrived at `end`.
  PortIndex port = 0;
  Duration round_trip{};
  // During the gap, the switch sent heartbeats; or during the round trip, their echoes were timely.
  bool has_heartbeats = false;
};

// When the switch served its wires. The rings hold the waits of over two probe periods.
struct WireService {
  [[nodiscard]] TimePoint GetGapBegin(Duration probe_period) const {
    return std::max(last_time.Get(), due_time.Get() - probe_period);
  }
  // A switch that sends heartbeats is late, but not paused.
  [[nodiscard]] TimePoint GetPauseBegin(Duration probe_period) const {
    return std::max(GetGapBegin(probe_period), heartbeat_time.Get());
  }
  // Calls `visit` with the gap until `now`: with its late part and then its pause, if it has them.
  template <typename Visitor>
  void VisitGap(TimePoint now, Duration probe_period, Visitor visit) const {
    const TimePoint begin = GetGapBegin(probe_period);
    if (begin == TimePoint() || begin >= now) return;
    TimePoint pause_begin = GetPauseBegin(probe_period);
    if (pause_begin > begin) {
      if (now - pause_begin < kDeadIntervalPeriods * probe_period) pause_begin = now;
      visit(WireWait{.begin = begin, .end = pause_begin, .has_heartbeats = true});
    }
    if (pause_begin < now) visit(WireWait{pause_begin, now});
  }

  SharedValue<TimePoint> last_time;
  // When the next batch is due. A switch that probes less often sleeps longer, which is no stall.
  SharedValue<TimePoint> due_time;
  // When the switch last sent heartbeats because its batches were late.
  SharedValue<TimePoint> heartbeat_time;
  // From GetGapBegin until a batch.
  SharedRing<WireWait, 256> gaps;
  // Between two echoes. An echo with a round trip of over one period is here after any wait.
  SharedRing<WireWait, 1024> late_echoes;
};

// When a wire last carried a data record toward one destination rack; zero if it never has.
using RackSendTime = SharedValue<TimePoint>;

// The header of a data record as it entered a wire. Sampling depends only on flow_hash and
// sequence, so a sampled copy is recorded on every wire that it crosses.
struct HeaderSample {
  static constexpr size_t kMaxVisitedCount = 31;

  // Only for the ingress ToR, whose sample has room for the flow behind visited[0].
  void SetFlow(const FlowKey& flow) {
    static_assert(sizeof flow + sizeof visited[0] <= sizeof visited);
    std::memcpy(&visited[1], &flow, sizeof flow);
  }
  [[nodiscard]] FlowKey GetFlow() const {
    std::array<uint8_t, sizeof(FlowKey)> bytes;
    std::memcpy(bytes.data(), &visited[1], bytes.size());
    return std::bit_cast<FlowKey>(bytes);
  }

  TimePoint time;
  // A copy is identified by visited[0], destination_rack, destination_port, traffic_class,
  // ingress_incarnation, sequence and transmit_timestamp.
  uint64_t sequence;
  // The parts of a run are copies too, so the highest byte has RunPart::index.
  uint64_t transmit_timestamp;
  Incarnation ingress_incarnation;
  uint32_t flow_hash;
  RackId destination_rack;
  HostPortIndex destination_port;
  PortIndex port;  // The wire.
  // Set if the sending switch chose `port` by stable hashing.
  std::optional<FallbackReason> fallback;
  // The switches that follow visited[0] in the header, and for which `visited` has no room.
  uint16_t omitted_count;
  // PortSet::bits of the ports that the sending switch considered usable for this copy.
  uint64_t usable_ports;
  // The switches that the header lists, from the ingress ToR to the sending switch.
  uint8_t visited_count;
  TrafficClass traffic_class;
  // Of the record's IP packets.
  uint32_t byte_count;
  std::array<SwitchLabel, kMaxVisitedCount> visited;
};

// A view; the caller keeps the memory alive.
class SharedState {
 public:
  using SampleRing = SharedRing<HeaderSample, 2048>;
  using WaitRing = SharedRing<WaitSample, 2048>;

  // The port in events of a link that Reconfigure has removed.
  static constexpr PortIndex kRemovedPort = UINT8_MAX;

  static size_t GetSize(const SwitchConfig& config);
  static size_t GetMaxSize() { return GetSize(kMaxLinksPerSwitch, kMaxRackCount); }
  // Lays out GetSize(config) bytes of zeroed, 8-byte aligned `memory` with the configured wires.
  static SharedState Initialize(MutableBytes memory, const SwitchConfig& config);
  // Views initialized memory. Throws OperationError if it has another layout version or size.
  explicit SharedState(MutableBytes memory);

  // The size that the memory needs before Reconfigure(config). It never decreases, so a tool with
  // an earlier topology stays within it.
  [[nodiscard]] size_t GetRequiredSize(const SwitchConfig& config) const;
  // Moves each link's counters, faults and drain to its port in `config`. A rate or delay that a
  // fault has set stays. A link that `config` lacks moves to an unused port, from which a later
  // call restores it. The switch must not run meanwhile.
  void Reconfigure(const SwitchConfig& config) const;
  // As Reconfigure for a `config` with the same links, while the switch runs.
  void UpdateLinks(const SwitchConfig& config) const;
  // Makes each link that Reconfigure has removed a new one if it returns.
  void ForgetRemovedLinks() const;
  // Calls `access` again if a Reconfigure has changed the ports meanwhile.
  void AccessPorts(const std::function<void()>& access) const;

  // Returns what the commands that inspect a switch read, for another machine: a few dozen bytes
  // for each link and host port. Drains are as at `now`.
  [[nodiscard]] std::vector<uint8_t> FormatSnapshot(TimePoint now, bool has_events) const;
  // The inverse, into GetSnapshotMemorySize() bytes of zeroed, 8-byte aligned `memory`. The result
  // has no RackTraffic. Throws OperationError if `snapshot` is malformed or of another layout.
  static SharedState ParseSnapshot(Bytes snapshot, MutableBytes memory);
  static size_t GetSnapshotMemorySize() { return sizeof(Header); }

  // The port of the link to `neighbor`. While a change of topology is being applied, it can differ
  // from the one in the stored topology.
  [[nodiscard]] std::optional<PortIndex> FindPort(SwitchLabel neighbor) const;
  [[nodiscard]] std::optional<SwitchLabel> FindNeighbor(size_t port) const;
  [[nodiscard]] size_t port_count() const { return header_->port_count; }
  [[nodiscard]] SwitchCounters& counters() const { return header_->counters; }
  [[nodiscard]] ProcessCommits& process_commits() const { return header_->process_commits; }
  [[nodiscard]] SampleRing& samples() const { return header_->samples; }
  [[nodiscard]] WaitRing& waits() const { return header_->waits; }
  [[nodiscard]] WireService& service() const { return header_->service; }
  // While set, the switch advertises no rack but its own, and forwards what still arrives.
  [[nodiscard]] Drain& is_drained() const { return header_->is_drained; }
  [[nodiscard]] WireControl& GetWireControl(PortIndex port) const {
    return header_->wire_controls[port];
  }
  [[nodiscard]] WireCounters& GetWireCounters(PortIndex port) const {
    return header_->wire_counters[port];
  }
  // Indexed by RackId.
  [[nodiscard]] std::span<RackSendTime> GetSendTimes(PortIndex port) const {
    return {reinterpret_cast<RackSendTime*>(header_ + 1) + size_t{port} * header_->rack_count,
            header_->rack_count};
  }

 private:
  struct ConfiguredLink {
    SharedValue<bool> is_valid;
    SwitchLabel neighbor_label;
    Rate rate;
    Duration delay;
  };
  struct PortState;
  static constexpr uint64_t kLayoutVersion = 0x09'69'76'75'73;  // "suvi", then 9.

  struct Header {
    uint64_t layout_version;
    uint32_t port_count;
    // The largest counts that the switch has had.
    uint32_t max_port_count;
    uint32_t rack_count;
    // Odd while Reconfigure changes the ports.
    Counter port_generation;
    std::array<ConfiguredLink, kMaxLinksPerSwitch> links;
    Drain is_drained;
    std::array<WireControl, kMaxLinksPerSwitch> wire_controls;
    std::array<WireCounters, kMaxLinksPerSwitch> wire_counters;
    WireService service;
    SwitchCounters counters;
    ProcessCommits process_commits;
    SampleRing samples;
    WaitRing waits;
  };

  static size_t GetSize(size_t port_count, size_t rack_count);

  // Passes the fields of a snapshot to a SnapshotWriter or a SnapshotReader.
  template <typename Archive>
  void TransferSnapshot(Archive& archive) const;
  // Searches the ports below `end`.
  [[nodiscard]] std::optional<PortIndex> FindLink(SwitchLabel neighbor, size_t end) const;
  [[nodiscard]] bool HasPorts(const SwitchConfig& config) const;
  [[nodiscard]] std::vector<PortState> CopyRemovedLinks(const SwitchConfig& config) const;
  [[nodiscard]] PortState CopyPort(PortIndex port) const;
  void WritePort(PortIndex port, const PortConfig& link, const PortState& previous) const;

  Header* header_;
  size_t size_;
};

// Applies a link fault to one end of its link. `is_target_end` is true at end A of A:B.
void ApplyLinkFault(const Fault& fault, bool is_target_end, WireControl& control);

}  // namespace suvi
