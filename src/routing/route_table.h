#pragma once

#include <vector>

#include "link/link.h"
#include "routing/probe_exchange.h"
#include "routing/probe_vector.h"

namespace suvi {

struct Route {
  // The neighbors on shortest paths, without those on degraded paths while there are others.
  PortSet next_hops;
  // The neighbors to which the route is advertised.
  PortSet advertised_ports;
  Incarnation incarnation = 0;
  uint8_t distance = kUnreachable;
};

// Distance-vector routing over probes that also carry HULA's path load and a path capacity.
//
// A switch advertises a rack as unreachable to all its own shortest-path neighbors for that rack.
// In a healthy Clos that gives HULA's up-and-down propagation, and after failures it gives detours.
// Loops during convergence are possible here; the visited list keeps packets out of them.
class RouteTable {
 public:
  RouteTable(SwitchContext& context, const std::vector<Link>& links);

  [[nodiscard]] const Route& GetRoute(RackId rack) const { return routes_[rack]; }
  // The worst link load on the best path to `rack` through `port`.
  [[nodiscard]] float GetPathLoad(RackId rack, PortIndex port) const {
    const uint8_t level = ProbeLayout::ReadLoadLevel(exchanges_[port].received(), rack);
    return std::max(links_[port].load(), kLoadLevels[level]);
  }
  [[nodiscard]] float GetPathCapacity(RackId rack, PortIndex port) const;
  [[nodiscard]] bool HasProbesFromLiveNeighbors() const;
  // Increases by one each probe period.
  [[nodiscard]] uint32_t period_index() const { return period_index_; }

  void HandleSessionChange(PortIndex port);
  // Returns false if a newer probe has arrived before this one.
  bool HandleProbe(PortIndex port, const Probe& probe);

  // Notices changes in the links' rates, quality and drain flags.
  void CheckLinks();
  // Recomputes the routes whose inputs changed. Returns whether any next hop or incarnation did.
  bool UpdateRoutes();
  // Advertises the current loads. Call it after the links' EndPeriod.
  void EndPeriod();

  // Returns the probe to send on `port` now, valid until the next call, or nothing. Distance
  // changes do not wait for the period.
  Bytes PollProbe(PortIndex port, bool is_period_start);

 private:
  struct LinkInputs {
    bool operator==(const LinkInputs&) const = default;

    Rate rate;
    bool is_degraded = false;
    bool is_drained = false;
    bool is_transit_drained = false;
  };

  void MarkStale(size_t first_rack, size_t rack_count);
  bool UpdateRoute(RackId rack);
  void Advertise(RackId rack, const Advertisement& own);
  [[nodiscard]] float ScaleCapacity(const Advertisement& own, PortIndex port) const;
  void AdvertiseLoadBlock(size_t block);

  SwitchContext& context_;
  const std::vector<Link>& links_;
  ProbeLayout layout_;
  std::vector<Route> routes_;
  std::vector<ProbeExchange> exchanges_;
  std::vector<LinkInputs> link_inputs_;
  std::vector<uint8_t> link_load_levels_;
  std::vector<RackId> stale_racks_;
  std::vector<bool> is_stale_;
  std::vector<uint8_t> probe_buffer_;
  PortSet up_ports_;
  PortSet tor_ports_;
  PortSet urgent_ports_;
  bool are_loads_stale_ = false;
  uint32_t period_index_ = 0;
};

}  // namespace suvi
