#pragma once

#include <vector>

#include "core/link/link.h"
#include "core/routing/probe_exchange.h"
#include "core/routing/probe_vector.h"

namespace suvi {

struct Route {
  // The neighbors on shortest paths, and those of them that are used: all but the ones on degraded
  // paths, while others have room.
  PortSet shortest_hops;
  PortSet next_hops;
  // Changes whenever the next hops or their capacities may have.
  uint32_t version = 0;
  // What this switch says about the rack, and to which neighbors.
  Advertisement summary;
  PortSet advertised_ports;
};

struct RouteChanges {
  bool has_removed_hop = false;
  // A rack became reachable or unreachable, or its ToR restarted.
  bool has_new_incarnation = false;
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
  // The load that the neighbor at `port` reports for `rack`.
  [[nodiscard]] float GetAdvertisedLoad(RackId rack, PortIndex port) const {
    return kLoadLevels[ProbeLayout::ReadLoadLevel(exchanges_[port].received(), rack)];
  }
  // The worst link load on the best path to `rack` through `port`.
  [[nodiscard]] float GetPathLoad(RackId rack, PortIndex port) const {
    return std::max(links_[port].load(), GetAdvertisedLoad(rack, port));
  }
  [[nodiscard]] float GetPathCapacity(RackId rack, PortIndex port) const;
  // Prepare for GetAdvertisedLoad, and for GetRoute.
  void PrefetchLoad(RackId rack, PortIndex port) const {
    ProbeLayout::PrefetchLoadLevel(exchanges_[port].received(), rack);
  }
  void PrefetchRoutes() const { PrefetchBytes(routes_.data(), routes_.size() * sizeof(Route)); }
  [[nodiscard]] bool HasProbesFromLiveNeighbors() const;
  // Increases by one each probe period.
  [[nodiscard]] uint32_t period_index() const { return period_index_; }

  void HandleSessionChange(PortIndex port);
  // Returns false if a newer probe has arrived before this one.
  bool HandleProbe(PortIndex port, const Probe& probe);

  // Notices changes in the links' rates, quality and drain flags.
  void CheckLinks(bool is_transit_drained);
  // Recomputes the routes whose inputs changed.
  RouteChanges UpdateRoutes();
  // Advertises the current loads. Call it after the links' MeasureLoad.
  void EndPeriod();

  // Returns the probe to send on `port` now, valid until the next call, or nothing. Distance
  // changes do not wait for the period.
  Bytes PollProbe(PortIndex port, bool is_period_start);

 private:
  struct RouteHistory {
    // Degraded hops are used beside the healthy ones for this many more periods.
    uint32_t overflow_periods = 0;
  };

  void MarkStale(size_t first_rack, size_t rack_count);
  void MarkRoutesStale(PortIndex port);
  // Returns those of `hops` whose links are not failing, and whose paths are not degraded.
  [[nodiscard]] PortSet FindHealthyHops(RackId rack, PortSet hops) const;
  [[nodiscard]] Route ComputeRoute(RackId rack) const;
  void UpdateOverflow(RackId rack);
  void Advertise(RackId rack, const Route& previous);
  [[nodiscard]] float ScaleCapacity(const Advertisement& own, PortIndex port) const;
  void AdvertiseLoadBlock(size_t block);

  SwitchContext& context_;
  const std::vector<Link>& links_;
  ProbeLayout layout_;
  std::vector<Route> routes_;
  std::vector<RouteHistory> histories_;
  std::vector<ProbeExchange> exchanges_;
  std::vector<Rate> link_rates_;
  std::vector<uint8_t> link_load_levels_;
  std::vector<RackId> stale_racks_;
  std::vector<bool> is_stale_;
  std::vector<uint8_t> probe_buffer_;
  PortSet up_ports_;
  PortSet tor_ports_;
  PortSet drained_ports_;
  PortSet failing_ports_;
  PortSet overdue_ports_;
  // Some rack may need UpdateOverflow.
  bool has_avoided_hops_ = false;
  bool is_transit_drained_ = false;
  PortSet urgent_ports_;
  bool are_loads_stale_ = false;
  uint32_t period_index_ = 0;
};

}  // namespace suvi
