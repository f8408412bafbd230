// What a switch reports about itself. Counters are cumulative across restarts; fields commented as
// gauges describe the running process.
#pragma once

#include "base/counter.h"
#include "base/custody_status.h"
#include "base/fragment_state.h"
#include "base/ids.h"
#include "base/source_permits.h"
#include "base/topology_revision.h"
#include "base/traffic_class.h"
#include "base/units.h"

namespace suvi {

// Why an accepted packet was given up: `dropped` if never transmitted, otherwise `unconfirmed`.
enum class LossReason : uint8_t {
  kNoSuchHost,
  kTooBig,
  kHostTtl,  // The host sent it with a TTL below 2, and the fabric counts as one IP hop.
  kHostDisconnected,
  kHoldTimeout,
  kEgressRestart,
  kIngressCrash,
};
template <>
inline constexpr auto kEnumNames<LossReason> =
    std::to_array<std::string_view>({"no_such_host", "too_big", "host_ttl", "host_disconnected",
                                     "hold_timeout", "egress_restart", "ingress_crash"});

// Why a host's frame was not accepted.
enum class RefusalReason : uint8_t {
  kMalformed,
  kUnsupportedType,
  kTapOverflow,
  kTapKernelDrop,
  kInvalidSource,  // The port does not own the source address.
  kInputLost,      // A process read it, and the next one could not recover it.
};
template <>
inline constexpr auto kEnumNames<RefusalReason> =
    std::to_array<std::string_view>({"malformed", "unsupported_type", "tap_overflow",
                                     "tap_kernel_drop", "invalid_source", "input_lost"});

// Why a copy of a packet was discarded. The ingress ToR still holds the packet.
enum class DiscardReason : uint8_t {
  kNoNextHop,
  kQueueFull,
  kStall,         // Only stored results have it; it remains a field of the JSON output.
  kAckNoNextHop,  // An acknowledgment or a request for one, not a copy.
  kEgressFull,
  kHostDisconnected,
  kDuplicate,
  kWrongIncarnation,
  kAbandoned,     // Its ingress ToR gave it up, restarted or fell silent.
  kGatewayFrame,  // No copy, but an ARP or ICMP frame whose host reads too slowly or has left.
};
template <>
inline constexpr auto kEnumNames<DiscardReason> = std::to_array<std::string_view>(
    {"no_next_hop", "queue_full", "stall", "ack_no_next_hop", "egress_full", "host_disconnected",
     "duplicate", "wrong_incarnation", "abandoned", "gateway_frame"});

// Why a datagram, or a part of one, was discarded.
enum class IgnoreReason : uint8_t {
  kMalformed,
  kVersion,
  kSource,
  kAuthentication,  // Damaged or forged on a sealed link, or a hello under another key.
  kSession,
  kWireOverflow,      // The emulated wire held too many bytes in flight.
  kChecksum,          // Damaged: a hello, or a datagram between machines without a key.
  kReplay,            // Received before, or older than the replay window.
  kMismatch,          // A hello with other terms.
  kIncompleteRecord,  // A piece of a split record whose other pieces were lost.
  kSendRefused,       // By this machine's kernel.
  kSocketOverflow,    // Dropped by the kernel at this switch's socket; a GRO batch counts once.
};
template <>
inline constexpr auto kEnumNames<IgnoreReason> = std::to_array<std::string_view>(
    {"malformed", "wire_version", "source", "authentication", "session", "wire_overflow",
     "checksum", "replay", "mismatch", "incomplete_record", "send_refused", "socket_overflow"});

// Why a packet's next hop came from stable hashing rather than from the policy.
enum class FallbackReason : uint8_t { kTableFull, kRestart };
template <>
inline constexpr auto kEnumNames<FallbackReason> = std::to_array<std::string_view>({"table_full",
                                                                                    "restart"});

// Whether a ToR has the state of its previous process, and also that process's host connections.
enum class StartKind : uint8_t { kEmpty, kHandover, kRecovery };

enum class EventKind : uint8_t {
  kStarted,           // subject: StartKind
  kLinkUp,            // subject: PortIndex
  kLinkDown,          // subject: PortIndex
  kLinkDegraded,      // subject: PortIndex
  kLinkRecovered,     // subject: PortIndex
  kStall,             // No batch ran for `duration`, and one was over a probe period late.
  kFallbackEnded,     // The stable hashing that follows a start has ended.
  kHostConnected,     // subject: HostPortIndex
  kHostDisconnected,  // subject: HostPortIndex
  kHoldTimeout,       // subject: the destination's HostIndex
  kOverload,          // Traffic was throttled for `duration`, for lack of CPU time.
  kLinkMismatch,      // subject: the index in SwitchCounters::mismatches
  kLinkMtu,           // subject: PortIndex + (LinkCounters::underlay_mtu << 8)
  kFenced,            // subject: the address of the machine to which the switch has moved
  kReconfigured,      // The running process took another configuration.
};
template <>
inline constexpr auto kEnumNames<EventKind> = std::to_array<std::string_view>(
    {"started", "link_up", "link_down", "link_degraded", "link_recovered", "stall",
     "fallback_ended", "host_connected", "host_disconnected", "hold_timeout", "overload",
     "link_mismatch", "link_mtu", "fenced", "reconfigured"});

struct Event {
  TimePoint time;
  Duration duration;
  uint32_t subject;
  EventKind kind;
};

// A term on which the two ends of a link disagree. The strings end with a zero byte.
struct LinkMismatch {
  bool operator==(const LinkMismatch&) const = default;

  PortIndex port;
  std::array<char, 23> setting;
  std::array<char, 68> local_value;
  std::array<char, 68> neighbor_value;
};

// A reachable switch whose topology file has other numbers of racks or hosts. All zero if none has.
struct alignas(uint64_t) TopologyMismatch {
  // As rack_count: the ToR `label` runs on two machines.
  static constexpr uint16_t kDuplicateTor = UINT16_MAX;
  // As rack_count: the ToR `label` runs elsewhere than on the running machine that the file names.
  static constexpr uint16_t kMisplacedTor = UINT16_MAX - 1;

  SwitchLabel label;
  uint16_t rack_count;
  uint32_t host_count;
};

// Counts durations in buckets whose upper bounds start at 1 us and grow by a factor of sqrt(2).
struct DurationHistogram {
  static constexpr size_t kBucketCount = 48;
  static Duration GetUpperBound(size_t bucket);

  void Record(Duration duration);
  // Returns the upper bound of the bucket that holds the quantile `fraction`; zero if empty.
  [[nodiscard]] Duration GetQuantile(double fraction) const;

  std::array<Counter, kBucketCount> buckets;
};

// The part of LinkCounters for the records that a link schedules in one class.
struct LinkClassCounters {
  Counter queue_bytes;  // Gauge, without acknowledgments.
  Counter tx_bytes;     // Of data records and requests.
  Counter marked_packets;
  Counter queue_full_packets;
};

// One direction of a link, kept by the switch that sends on it.
struct LinkCounters {
  Counter is_up;           // Gauge.
  Counter is_degraded;     // Gauge: lossy, late or flapping, so avoided while others exist.
  Counter queue_bytes;     // Gauge.
  Counter tx_probe_bytes;  // Probe records and handshakes.
  Counter tx_retransmitted_packets;
  Counter marked_packets;  // Waited longer than queue_target.
  Counter queue_full_packets;
  Counter lost_datagrams;  // Sent on this link and reported missing by the neighbor.
  Counter down_count;
  // Gauge: the largest IP packet that the link uses on the underlay; 0 if none of 576 bytes passes.
  Counter underlay_mtu;
  // Gauge: 1 + the index in SwitchCounters::mismatches of what the ends disagree on, or 0.
  Counter mismatch_number;
  Counter suspicion_count;      // Times that an echo was overdue.
  Counter session_reset_count;  // Sessions that ended.
  // Gauge: smoothed, and without the time that probes wait at either end.
  SharedValue<Duration> round_trip;
  // Gauges that the next process continues from; see LinkExpiry.
  SharedValue<Duration> silence;
  Counter unanswered_period_count;
  // The periods that the link has yet to be up after a drain; see RouteTable.
  Counter drain_memory_periods;
  // Gauge: the far end was drained when the link was last up; see RouteTable::RecordFarDrains.
  Counter has_far_drain;
  PerClass<LinkClassCounters> classes;
};

// One host port of a ToR. Bytes are those of Ethernet frames.
struct HostPortCounters {
  [[nodiscard]] uint64_t GetInCustody() const {
    const uint64_t released = confirmed.Get() + given_up.Get();
    return accepted.Get() - released;
  }
  // The frames that the core has taken, each with the length prefix of a stream port.
  [[nodiscard]] uint64_t GetReadSize() const {
    return rx_bytes.Get() + sizeof(uint32_t) * rx_frames.Get();
  }

  Counter rx_frames;  // From the host to the core, including those that the core refused.
  Counter rx_bytes;
  // Read from the host, but refused by the port itself. Only an overflow has a known size.
  Counter port_refused_frames;
  Counter port_refused_bytes;
  Counter tx_frames;
  Counter tx_bytes;
  Counter blocked_writes;  // Writes that the host did not take whole, because it reads too slowly.
  Counter connection_count;  // Of all processes. A connection that is handed over counts again.
  // The port's parts of the SwitchCounters with these names. `refused` excludes
  // port_refused_frames, and `given_up` is of both `dropped` and `unconfirmed`.
  Counter refused;
  Counter accepted;
  Counter confirmed;
  Counter given_up;
  Counter delivered;
};

// One class of a host port. Bytes are those of IP packets.
struct HostClassCounters {
  struct Direction {
    Counter packets;
    Counter bytes;
  };

  // Taken into custody, and written to the host.
  Direction sent;
  Direction received;
};

// The part of a ToR's custody that lies outside its memory; see core/custody/transaction.h.
struct CommitLog {
  struct CounterUpdate {
    // In SwitchCounters.
    uint64_t offset;
    uint64_t value;
  };
  struct Entry {
    uint64_t digest;
    uint64_t update_count;
    std::array<CounterUpdate, 15> updates;
  };

  [[nodiscard]] const Entry& GetLastEntry() const { return entries[count.Get() % 2]; }

  Counter count;
  // When the latest batch began, or a long recovery was last running.
  SharedValue<TimePoint> batch_time;
  // Of the last commit and the next.
  std::array<Entry, 2> entries{};
};

// The latest write to a host, so that a start without the custody file can still count it.
struct HostWriteSummary {
  struct Frame {
    uint16_t size;
    uint8_t packet_count;
    uint8_t traffic_class;
  };

  // The commit that began the write, and the port's tx_frames plus in_doubt at that time.
  uint64_t commit_count = 0;
  uint64_t counted_frame_count = 0;
  uint32_t port = 0;
  uint32_t frame_count = 0;
  std::array<Frame, 1024> frames{};
};

// Packets are counted by the low bits of their UDP source port, so that a loss in one flow cannot
// be offset by an unconfirmed arrival in another.
inline constexpr size_t kCounterBucketCount = 1024;
inline constexpr size_t kFlowBucketOffset = 20;

// Reads two bytes at kFlowBucketOffset. The result has no meaning for other packets than UDP or TCP
// without IP options.
inline size_t GetFlowBucket(const uint8_t* ip_packet) {
  return (ip_packet[kFlowBucketOffset] << 8 | ip_packet[kFlowBucketOffset + 1]) %
         kCounterBucketCount;
}

struct SwitchCounters {
  // Completes the counter updates of the last commit. Only for the process that owns the switch.
  void RedoLastCommit() {
    const CommitLog::Entry& entry = commits.GetLastEntry();
    for (const auto& [offset, value] : std::span(entry.updates).first(entry.update_count)) {
      auto& counter = *reinterpret_cast<Counter*>(reinterpret_cast<uint8_t*>(this) + offset);
      counter.Set(std::max(counter.Get(), value));
    }
  }

  // For a start without stored state, while no process runs.
  void ResetLinkSilences() {
    for (LinkCounters& link : links) {
      link.silence.Set({});
      link.unanswered_period_count.Set(0);
    }
  }

  // Packets that were accepted and are neither confirmed nor given up. Derived, so that a crash
  // between two updates cannot unbalance the account.
  [[nodiscard]] uint64_t GetInCustody() const {
    const uint64_t released = confirmed.Get() + dropped.GetTotal() + unconfirmed.GetTotal();
    return accepted.Get() - released;
  }

  CommitLog commits;

  // As an ingress ToR.
  Counter accepted;
  Counter accepted_bytes;
  Counter confirmed;
  ReasonCounters<LossReason> dropped;
  ReasonCounters<LossReason> unconfirmed;
  ReasonCounters<RefusalReason> refused;
  Counter retransmitted;
  Counter retransmitted_bytes;
  Counter split_flowlets;  // Flowlets that reached elephant_threshold.
  // Data records that the flowlet table placed, the bytes of those in split flowlets from their
  // first packet on, and how many of the records got a new choice of hop.
  Counter flowlet_packets;
  Counter flowlet_bytes;
  Counter split_flowlet_bytes;
  Counter first_hop_choices;

  // As an egress ToR.
  Counter delivered;
  // Packets of a TAP write that a kill interrupted. They are confirmed, and not written again.
  Counter in_doubt;
  // Delivered packets that the host may not have taken; see UnreadPacketLog and TapLossAccount.
  Counter unread;
  Counter resequenced;
  Counter channel_takeovers;  // By another start of an ingress ToR.
  DurationHistogram resequencing_wait;

  Counter flowlets;
  ReasonCounters<FallbackReason> hashed_packets;
  Counter peak_flowlet_entries;
  Counter flowlet_entries;  // Gauge: at flowlet_sample_time.
  SharedValue<TimePoint> flowlet_sample_time;
  ReasonCounters<DiscardReason> discarded;
  ReasonCounters<IgnoreReason> ignored_datagrams;
  DurationHistogram lateness;  // One sample for each wake-up.
  Counter start_count;
  Counter version_number;          // Gauge: GetVersionNumber of the process.
  Counter reachable_rack_count;    // Gauge; a ToR counts its own rack.
  Counter is_in_restart_fallback;  // Gauge.
  // Gauge.
  SharedValue<TopologyMismatch> topology_mismatch;
  SharedRevision topology_revision;
  // The newest move of this switch that it has heard of. It is fenced while that has another
  // address than its own, also after a restart.
  SharedValue<Placement> placement;

  std::array<SharedValue<bool>, kMaxHostsPerRack> is_host_connected;    // Gauges.
  std::array<SharedValue<bool>, kMaxHostsPerRack> is_host_port_failed;  // Gauges.
  std::array<LinkCounters, kMaxLinksPerSwitch> links;
  std::array<HostPortCounters, kMaxHostsPerRack> host_ports;
  std::array<PerClass<HostClassCounters>, kMaxHostsPerRack> host_classes;
  // `confirmed` by GetFlowBucket, as sums of GetPacketWeight. A crash can leave out one commit.
  std::array<Counter, kCounterBucketCount> bucket_confirmations;
  CustodyStatus custody_status;
  SharedRing<Event, 1024> events;
  SharedRing<LinkMismatch, kMaxLinksPerSwitch + 1> mismatches;
  HostWriteSummary last_host_write;
  std::array<ReplyRanges, kMaxHostsPerRack> reply_ranges;
  SourcePermits source_permits;
  FragmentState fragments;
  // One bit for each rack; see transport/ingress_quiescence.cc.
  std::array<Counter, kMaxRackCount / 64> quiesced_racks;
};

}  // namespace suvi
