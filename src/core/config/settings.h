// Fabric-wide settings, from the topology file and from --set.
#pragma once

#include <limits>
#include <optional>

#include "base/counter.h"
#include "base/units.h"

namespace suvi {

enum class PolicyKind : uint8_t { kSuvi, kEcmp, kLetflow, kHula, kSpray };
template <>
inline constexpr auto kEnumNames<PolicyKind> =
    std::to_array<std::string_view>({"suvi", "ecmp", "letflow", "hula", "spray"});

enum class CongestionControl : uint8_t { kDelay, kDctcp };
template <>
inline constexpr auto kEnumNames<CongestionControl> = std::to_array<std::string_view>({"delay",
                                                                                       "dctcp"});

// A neighbor that is silent for this many probe periods is down.
inline constexpr int kDeadIntervalPeriods = 5;
// The value of elephant_threshold that is written "inf".
inline constexpr uint64_t kInfiniteBytes = std::numeric_limits<uint64_t>::max();

// An empty optional is written "auto". The launcher resolves the two probe periods, batch_interval
// and underlay_mtu before a switch starts; the switch resolves the others.
struct Settings {
  PolicyKind policy = PolicyKind::kSuvi;
  std::optional<Duration> probe_period;
  // The probe period grows up to this while most of a switch's probes are 10 periods late.
  std::optional<Duration> max_probe_period;
  std::optional<Duration> batch_interval;
  // The groups of planes that take turns to send under load: 1, 2 or 4. A plane is a connected
  // component of the fabric without its ToRs. Several groups save 8 to 18% of the CPU time, but
  // lengthen the tail at full load, so use them only where CPU time matters more. See
  // journal/send-groups.md.
  uint32_t send_groups = 1;
  Duration hold_timeout = std::chrono::seconds(5);
  // A switch leaves a neighbor of its run directory as soon as that process exits. Turn it off to
  // measure failover by probes and answers alone, as between machines and in the simulator.
  bool watch_neighbors = true;

  std::optional<Duration> flowlet_gap;
  uint32_t flowlet_table_size = 32768;
  // Bytes; auto is learned under `suvi`, and infinite under `hula` and `letflow`.
  std::optional<uint64_t> elephant_threshold;
  std::optional<uint32_t> elephant_flowlet_packets;
  std::optional<uint32_t> max_run_packets;
  // Step size of each update of next hops' shares, in (0, 1].
  double share_gain = 0.25;

  uint32_t host_mtu = 1500;
  // IP MTU between switches; the largest datagram is 28 bytes shorter.
  std::optional<uint32_t> underlay_mtu;
  // UDP GSO and GRO.
  bool udp_offload = true;

  // Buffer sizes, in packets.
  std::optional<uint32_t> ingress_buffer;  // For each host port.
  std::optional<uint32_t> egress_buffer;   // For each host port.
  std::optional<uint32_t> hold_buffer;     // For each ToR.
  std::optional<uint32_t> transit_buffer;  // For each link.

  // `dctcp` keeps queues shorter when many channels share a link, but shares bottlenecks less
  // fairly, which lengthens training steps. Choose it where queue delay matters more than the
  // slowest flow; see journal/window-control.md.
  CongestionControl congestion_control = CongestionControl::kDelay;
  // Scale of the window law's queue delays. At a quarter of it, a channel sends at its line rate.
  std::optional<Duration> queue_target;
  // Least time that a packet may lag behind later ones before it is resent.
  std::optional<Duration> reorder_window;

  // The emulated wires record the headers of one data packet in this many; a power of two.
  uint32_t wire_sample_interval = 64;
  // Delivers packets in arrival order. It exists only to prove that the order check can fail.
  bool unsafe_disable_ordering = false;
};

}  // namespace suvi
