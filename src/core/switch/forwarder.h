#pragma once

#include "core/balance/hop_selector.h"
#include "core/switch/neighbor_index.h"

namespace suvi {

// Puts routed records on link queues. It never picks a switch that the record has visited, nor one
// from which the record could not arrive within the hop limit.
//
// A record without such a hop is parked, for up to hold_timeout. It leaves as soon as it has one,
// so routes that are converging cost no retransmission.
class Forwarder {
 public:
  Forwarder(SwitchContext& context, const RouteTable& routes, std::vector<Link>& links,
            DatagramWriter& writer);

  [[nodiscard]] const RouteTable& routes() const { return routes_; }
  [[nodiscard]] HopSelector& selector() { return selector_; }
  [[nodiscard]] const HopSelector& selector() const { return selector_; }

  // Whether some next hop for `rack` could send another record in this batch, or has none queued.
  [[nodiscard]] bool HasQueueCapacity(RackId rack) const;

  // In a batch that follows a stall, nothing is sent before all its input has been read.
  void SetRoutesOutdated(bool are_outdated) { are_routes_outdated_ = are_outdated; }

  // Copies a record from a neighbor and sends it on.
  void Forward(RoutedRecord record, TimePoint ready_time);
  // These take a record that lists only this switch.
  void OriginateData(Packet* packet, PathTiming timing, bool is_retransmission);
  void OriginateControl(Packet* packet) { Route(packet); }

  // Moves the queued records whose hop is no longer usable, and the parked ones that have one.
  void HandleRouteChanges(const RouteChanges& changes);
  void EndPeriod();

 private:
  // `hop_count` is the number of links that the record has crossed.
  [[nodiscard]] PortSet GetCandidates(RoutedRecord record, size_t hop_count) const;
  [[nodiscard]] PortSet GetCandidates(const Packet& packet) const;
  void Route(Packet* packet);
  // Chooses among the packet's usable ports by the header of `record`. Returns nothing if it parks
  // the packet.
  std::optional<PortIndex> Enqueue(Packet* packet, RoutedRecord record);
  void TransmitIfFull(PortIndex port);
  void Park(Packet* packet);
  void DiscardOldestParked();

  SwitchContext& context_;
  const RouteTable& routes_;
  std::vector<Link>& links_;
  DatagramWriter& writer_;
  HopSelector selector_;
  PacketQueue parked_;
  NeighborIndex neighbors_;
  bool are_routes_outdated_ = false;
};

}  // namespace suvi
