#pragma once

#include "core/balance/hop_selector.h"

namespace suvi {

// Puts routed records on link queues. It never picks a switch that the record has visited, nor one
// from which the record could not arrive within the hop limit.
class Forwarder {
 public:
  Forwarder(SwitchContext& context, const RouteTable& routes, std::vector<Link>& links);

  [[nodiscard]] const RouteTable& routes() const { return routes_; }
  [[nodiscard]] HopSelector& selector() { return selector_; }
  [[nodiscard]] const HopSelector& selector() const { return selector_; }

  // Whether some next hop for `rack` could send another record in this batch, or has none queued.
  [[nodiscard]] bool HasRoom(RackId rack) const;

  // Copies a record from a neighbor and sends it on.
  void Forward(RoutedRecord record, TimePoint ready_time);
  // These take a record that lists only this switch.
  void OriginateData(Packet* packet, PathTiming timing, bool is_retransmission);
  void OriginateControl(Packet* packet) { Route(packet); }

  // Moves the queued records whose hop is no longer usable.
  void RerouteQueuedRecords();
  void DiscardQueuedRecords();

 private:
  // `hop_count` is the number of links that the record has crossed.
  [[nodiscard]] PortSet GetCandidates(RoutedRecord record, size_t hop_count) const;
  [[nodiscard]] PortSet GetCandidates(const Packet& packet) const;
  void Route(Packet* packet);
  // Chooses among the packet's usable ports by the header of `record`.
  void Enqueue(Packet* packet, RoutedRecord record);

  SwitchContext& context_;
  const RouteTable& routes_;
  std::vector<Link>& links_;
  HopSelector selector_;
  // Indexed by SwitchId: the port that leads to the switch, plus one, or zero.
  std::vector<uint8_t> port_numbers_;
};

}  // namespace suvi
