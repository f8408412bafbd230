#pragma once

#include "core/config/switch_config.h"

namespace suvi {

// Batch intervals this long are chosen only when many switches share a core.
inline constexpr Duration kColdCacheGap = std::chrono::milliseconds(3);

// Packets for a destination that may only be slow wait this many times hold_timeout: by default a
// minute. See journal/expiry-permits-a-drop.md.
inline constexpr int kRetentionHoldTimeouts = 12;

// The timeouts and bounds of one switch, with every "auto" setting resolved.
struct SwitchLimits {
  explicit SwitchLimits(const SwitchConfig& config);

  // Multiplies the configured probe_period and batch_interval, and updates the timers that derive
  // from them. Buffers, and the times after which packets are given up, do not change.
  void SetScales(const SwitchConfig& config, int probe_scale, int batch_scale);
  // Follows a change of the links' rates and delays. Buffers keep their sizes.
  void UpdateTimers(const SwitchConfig& config);
  // Whether each buffer has at least half the size that a start with `config` would give it.
  [[nodiscard]] bool HasBuffersFor(const SwitchConfig& config) const;

  [[nodiscard]] Duration GetQueueTarget(PortIndex port) const { return link_queue_targets[port]; }
  [[nodiscard]] size_t GetMaxPortMemorySize() const {
    return custody_memory_size + (kTrafficClassCount - 1) * class_memory_reserve;
  }
  // The RAM of all packets that a ToR accepts.
  [[nodiscard]] size_t GetMaxMemorySize(size_t port_count) const;

  int period_scale = 1;
  Duration probe_period;
  Duration batch_interval;
  Duration dead_interval;
  // Of the fabric's longest path. It sizes buffers and the waits before packets are held or given
  // up, and controls no flow.
  Duration max_round_trip;
  // Of a path across the fabric whose links are like the fastest of this switch. It is the estimate
  // for each rack until that has answered.
  Duration round_trip;
  // The same for each of its links.
  std::vector<Duration> link_round_trips;
  // The unit of the queue delay that each link writes into its records: by default half of the
  // above. All channels behind one queue therefore get one rate.
  std::vector<Duration> link_queue_targets;
  // The shortest of them.
  Duration queue_target;
  // A copy that has waited this long for one link is discarded.
  Duration queue_timeout;
  // The setting reorder_window.
  std::optional<Duration> min_reorder_window;
  // The longest that an egress ToR delays an acknowledgment to combine it with later ones.
  Duration ack_delay;
  // A channel without progress for this long moves its packets to the hold buffer: the first
  // applies if its rack has no trusted route, and the second otherwise.
  Duration silence_timeout;
  Duration stall_timeout;
  // A channel whose destination is unreachable or takes nothing for this long may give its packets
  // up. Unless the destination is known to be gone, only the second timeout makes it do so.
  Duration give_up_timeout;
  Duration retention_timeout;
  // The longest that a restarted switch can take to have its sessions and routes again.
  Duration restart_timeout;
  // How long a path between machines can stay unusable after it has healed.
  Duration arp_retry_interval;

  // A switch measures its links' loads and updates its shares this often: with each probe, and in
  // between where probes are much slower than the round trip.
  Duration load_interval;
  // A queue weighs as much as a full link when it takes this long to drain.
  Duration load_horizon;

  // The buffers let a host keep sending for this long, while a failure is detected and repaired.
  Duration repair_time;

  // A ToR forwards nothing during its recovery, so it accepts only what takes this long.
  Duration max_recovery_time{};
  // See journal/bugs/recovery-outlasts-hold-timeout.md.
  static constexpr size_t kRecoveredBytesPerNs = 2;

  // Of the fastest host link.
  Rate host_rate;

  // Bytes.
  size_t host_mtu;
  size_t max_record_size;
  // For each host port: its two buffers, and the RAM of the packets in both.
  size_t ingress_buffer_size = 0;
  size_t hold_buffer_size = 0;
  size_t custody_memory_size = 0;
  // The RAM that a class may take even if its port has reached custody_memory_size.
  size_t class_memory_reserve = 0;
  // The hold buffer for stalled destinations, which includes hold_buffer_size.
  size_t stalled_hold_buffer_size = 0;
  // The least that a packet counts in those buffers.
  size_t min_charge = 0;

  // Packets.
  uint32_t elephant_flowlet_packets = 1;
  // The most that a channel's unresolved sequences span, up to kSequenceWindow.
  uint32_t sequence_window = 4096;
  // For each host port and class.
  size_t egress_buffer = 0;
  // What the channels of one class into one host port may have unresolved together.
  size_t egress_grant = 0;
  // How far egress_grant may grow for a path that is longer than configured. A grant times this is
  // the channel's share of egress_buffer.
  double max_grant_scale = 1;
  size_t transit_buffer;
  size_t ack_buffer;
  // For the records without a next hop, which all links' queues may hand over at once.
  size_t unrouted_buffer;
  // Replies of the gateway that can wait for one host.
  static constexpr size_t kGatewayBuffer = 64;
  // Records that have reached a ToR before their ready time.
  static constexpr size_t kDeferredBuffer = 1 << 16;
  // The sum of all buffers but those in custody_memory_size.
  size_t packet_pool_capacity;
};

// The size of CustodyMemory::bytes() with which only the buffers of `config` limit what it holds.
size_t GetMaxCustodySize(const SwitchConfig& config);

}  // namespace suvi
