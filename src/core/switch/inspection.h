// A switch's live state, for operators' commands.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/traffic_class.h"
#include "base/units.h"

namespace suvi {

struct NeighborView {
  PortIndex port;
  SwitchId neighbor;
  bool is_up;
  bool is_degraded;
  bool is_drained;
  Rate rate;
  double load;  // Transmit rate plus queue, relative to the link rate.
  size_t queue_packets;
  size_t queue_bytes;
  Duration round_trip;
};

struct NextHopView {
  PortIndex port;
  double load;  // The worst link load on the best path through this hop.
  Rate capacity;
  double share;  // The fraction of new traffic that the policy gives this hop.
};

struct RouteView {
  RackId rack;
  std::optional<int> distance;  // In links; empty if the rack is unreachable.
  std::vector<NextHopView> next_hops;
  // The ports that get the rack's traffic, also while it counts as unreachable over silent links.
  std::vector<PortIndex> forwarding_ports;
};

struct HostPortView {
  HostPortIndex port;
  bool is_connected;
  size_t ingress_packets;  // Accepted from this host and still in custody.
  size_t egress_packets;   // Waiting for this host, or for their predecessors.
};

// A channel that has packets in custody.
struct ChannelView {
  HostIndex destination;
  TrafficClass traffic_class;
  size_t queued_packets;
  size_t unresolved_packets;
  double window_bytes;
  Duration round_trip;
  bool is_stalled;
};

struct SwitchView {
  std::vector<NeighborView> neighbors;
  std::vector<RouteView> routes;
  std::vector<HostPortView> host_ports;
  std::vector<ChannelView> channels;
};

// The hop that a flow's next packet would take.
struct HopExplanation {
  std::optional<PortIndex> port;  // Empty if there is no route, or the rack is local.
  std::string_view reason;
  RouteView route;
  // On a detour, the switches from the next hop to the last before the rack.
  std::vector<SwitchLabel> source_route;
};

}  // namespace suvi
