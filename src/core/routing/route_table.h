#pragma once

#include <vector>

#include "core/routing/probe_exchange.h"
#include "core/routing/probe_vector.h"
#include "core/runtime/switch_context.h"

namespace suvi {

struct Route {
  // There is no path, or each one crosses a silent link.
  [[nodiscard]] bool is_suspect() const {
    return summary.distance == kUnreachable || summary.suspicion >= Suspicion::kSilent;
  }

  // The neighbors on the shortest of the most trusted paths; those of them whose paths are not
  // degraded, or all if all are; and those that take traffic now.
  PortSet shortest_hops;
  PortSet preferred_hops;
  PortSet next_hops;
  // Changes whenever the next hops or their capacities may have.
  uint32_t version = 0;
  // What this switch says about the rack, and to which neighbors.
  Advertisement summary;
  PortSet advertised_ports;
  // Former shortest hops, which hear only whether a detour is pending.
  PortSet withheld_ports;
  // Shortest hops of a suspect route, which hear that a detour is pending behind this switch.
  PortSet notified_ports;
};

struct RouteChanges {
  bool has_added_hop = false;
  bool has_removed_hop = false;
  // A rack became reachable or unreachable, or its ToR restarted.
  bool has_new_incarnation = false;
};

// Distance-vector routing over probes that also carry HULA's path load and a path capacity.
//
// Paths are ranked by suspicion, and then by distance. Each link makes a path's rank worse, so
// converged tables have no loop. While they converge, the visited list keeps packets out of loops.
//
// A switch advertises a rack as unreachable to all its own shortest-path neighbors for that rack.
// In a healthy Clos that gives HULA's up-and-down propagation, and after failures it gives detours.
class RouteTable {
 public:
  explicit RouteTable(SwitchContext& context);

  [[nodiscard]] const Route& GetRoute(RackId rack) const { return routes_[rack]; }
  // Whether a missing route to `rack` may only be waiting for the new sessions of a restarted
  // switch, which can be this one.
  [[nodiscard]] bool IsRestartPending(RackId rack) const;
  // For a record that cannot take a next hop: the best of the other ports whose path has at most
  // `max_distance` links, and is suspect only if the route is late or suspect. Empty if there is
  // none.
  [[nodiscard]] PortSet FindAlternateHop(RackId rack, PortSet excluded_ports,
                                         size_t max_distance) const;
  // The load that the neighbor at `port` reports for `rack`.
  [[nodiscard]] float GetAdvertisedLoad(RackId rack, PortIndex port) const {
    return kLoadLevels[ProbeLayout::ReadLoadLevel(exchanges_[port].received(), rack)];
  }
  // The worst link load on the best path to `rack` through `port`.
  [[nodiscard]] float GetPathLoad(RackId rack, PortIndex port) const {
    return std::max(link_loads_[port], GetAdvertisedLoad(rack, port));
  }
  [[nodiscard]] float GetPathCapacity(RackId rack, PortIndex port) const;
  // Prepare for GetAdvertisedLoad, and for GetRoute.
  void PrefetchLoad(RackId rack, PortIndex port) const {
    ProbeLayout::PrefetchLoadLevel(exchanges_[port].received(), rack);
  }
  void PrefetchRoutes() const { PrefetchBytes(routes_.data(), routes_.size() * sizeof(Route)); }
  // Round trips vary by over half a period, so routes change often without any failure.
  [[nodiscard]] bool has_jitter() const { return has_jitter_; }
  // Increases by one each probe period.
  [[nodiscard]] uint32_t period_index() const { return period_index_; }

  // Forgets both vectors of the link.
  void HandleSessionChange(PortIndex port);
  void HandleUpdate(PortIndex port, const VectorUpdate& update);
  void SetLinkState(PortIndex port, const LinkState& state);
  void SetLinkLoad(PortIndex port, float load) { link_loads_[port] = load; }
  // The widest range of recent round trips on any link.
  void SetJitter(Duration jitter);
  void SetTransitDrained(bool is_drained);

  // Recomputes the routes whose inputs changed.
  RouteChanges UpdateRoutes();
  // When UpdateRoutes is due without any input, on the driver's clock.
  [[nodiscard]] TimePoint deadline() const { return next_timer_time_; }
  // Advertises the current loads.
  void EndPeriod();

  // Whether a change for `port` should not wait for the period.
  [[nodiscard]] bool HasUrgentUpdate(PortIndex port) const {
    return exchanges_[port].CanSendUrgentChange();
  }
  // The result is valid until the next call.
  VectorUpdate BuildUpdate(PortIndex port);
  [[nodiscard]] size_t max_update_size() const { return entry_buffer_.size(); }

 private:
  // Times are on the driver's clock.
  struct RouteHistory {
    // When the withheld ports are offered the route.
    TimePoint detour_time = kNever;
    // Hops of a suspect route that carry no data before hold_end_time.
    PortSet held_ports;
    TimePoint hold_end_time = kNever;
    // Degraded hops are used beside the preferred ones for this many more periods.
    uint32_t overflow_periods = 0;
    Incarnation replaced_incarnation = 0;
    // Shortest hops whose session ended, and which have not offered the rack since.
    PortSet restarting_ports;
    // The route is not advertised as kPendingRestart after this time.
    TimePoint restart_end_time = TimePoint::min();
  };

  void MarkStale(size_t first_rack, size_t rack_count);
  void ExpireTimers();
  [[nodiscard]] PathRank GetRank(RackId rack, PortIndex port) const;
  [[nodiscard]] PortSet GetBlockedPorts() const;
  [[nodiscard]] Route ComputeRoute(RackId rack) const;
  [[nodiscard]] Incarnation ChooseIncarnation(RackId rack, const Route& route) const;
  void WithholdDetours(RackId rack, const Route& previous);
  [[nodiscard]] bool IsDetourPending(RackId rack) const;
  void HoldSuspectRoute(RackId rack, const Route& previous);
  void AwaitRestart(RackId rack, const Route& previous);
  void UpdateOverflow(RackId rack);
  void Advertise(RackId rack, const Route& previous);
  [[nodiscard]] float ScaleCapacity(const Advertisement& own, PortIndex port) const;
  void AdvertiseLoads();
  void AdvertiseLoadBlock(size_t block);

  SwitchContext& context_;
  ProbeLayout layout_;
  std::vector<Route> routes_;
  std::vector<RouteHistory> histories_;
  TimePoint next_timer_time_ = kNever;
  // How far apart news of one event can arrive over different paths, because of their jitter.
  Duration news_spread_{};
  bool has_jitter_ = false;
  std::vector<ProbeExchange> exchanges_;
  std::vector<LinkState> link_states_;
  std::vector<float> link_loads_;
  std::vector<uint8_t> link_load_levels_;
  std::vector<RackId> stale_racks_;
  std::vector<bool> is_stale_;
  std::vector<uint8_t> entry_buffer_;
  PortSet tor_ports_;
  PortSet usable_ports_;
  PortSet connecting_ports_;
  // Without a vector since this switch started. None is waited for after start_end_time_.
  PortSet starting_ports_;
  TimePoint start_end_time_;
  PortSet overdue_ports_;
  // Late or silent, and without a recent echo.
  PortSet unproven_ports_;
  // Some rack may need UpdateOverflow.
  bool has_degraded_hops_ = false;
  bool has_lost_port_ = false;
  bool is_transit_drained_ = false;
  bool are_loads_stale_ = false;
  uint32_t period_index_ = 0;
};

}  // namespace suvi
