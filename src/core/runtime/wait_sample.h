// Where a packet waited. Samples never go on the wire; see emulation/wait_recorder.h.
#pragma once

#include "base/counter.h"
#include "base/ids.h"
#include "base/traffic_class.h"
#include "base/units.h"

namespace suvi {

// In the order of a packet's path.
enum class WaitKind : uint8_t {
  // The ToR read no frame from the host. It concerns all flows of one class of the host port.
  kPortPause,
  kSourceLink,
  // Before the first transmission, for the channel's window or for a route.
  kIngress,
  // From the sending of a copy to that of the next.
  kRetransmission,
  // In the socket of a switch that did not run.
  kSwitch,
  kNoRoute,
  kLinkQueue,
  // What the link's delay exceeds its configured one by.
  kLinkDelay,
  // Half of what the network between two machines adds to the link's round trip.
  kUnderlay,
  // These two are no waits, but date a copy that may have been lost. The link dropped a datagram
  // or stopped answering; or its queue discarded the copy.
  kLinkLoss,
  kQueueDiscard,
  kResequencing,
  kDestinationLink,
};
template <>
inline constexpr auto kEnumNames<WaitKind> = std::to_array<std::string_view>(
    {"port_pause", "source_link", "ingress", "retransmission", "switch", "no_route", "link_queue",
     "link_delay", "underlay", "link_loss", "queue_discard", "resequencing", "destination_link"});

constexpr bool IsLinkWait(WaitKind kind) {
  return kind >= WaitKind::kLinkQueue && kind <= WaitKind::kQueueDiscard;
}

struct WaitSample {
  TimePoint begin;
  TimePoint end;
  // Only for kPortPause: the part of the interval in which the port was paused.
  Duration paused_time{};
  uint32_t flow_hash = 0;
  // These three are zero for kLinkLoss.
  RackId source_rack = 0;
  RackId destination_rack = 0;
  HostPortIndex destination_port = 0;
  WaitKind kind = WaitKind::kPortPause;
  // Up to kRetransmission, the source's host port. If IsLinkWait, the link's port in the core, and
  // its neighbor's label in the shared state.
  uint16_t port = 0;
  // Beyond the ingress ToR, the class in which the packet is scheduled. Unset for kLinkLoss.
  TrafficClass traffic_class = kDefaultClass;
};

}  // namespace suvi
