#include "core/routing/route_table.h"

namespace suvi {
namespace {

// A ToR's capacity to its own rack limits no path.
constexpr float kUnlimitedCapacity = 1e15F;
// Degraded hops take traffic once the preferred paths average the first load, which is below what
// the balance promise allows, and until they have been under the second for kOverflowPeriods.
constexpr float kOverflowStartLoad = 0.78F;
constexpr float kOverflowEndLoad = 0.6F;
constexpr uint32_t kOverflowPeriods = 64;
// What the dead interval leaves of the failover promise, less a period for the last batch.
constexpr int kPropagationPeriods = 4;

}  // namespace

RouteTable::RouteTable(SwitchContext& context)
    : context_(context),
      layout_(context.config.addresses.rack_count()),
      routes_(context.config.addresses.rack_count()),
      histories_(routes_.size()),
      exchanges_(context.config.ports.size(), ProbeExchange(layout_.size())),
      link_states_(exchanges_.size()),
      link_loads_(exchanges_.size()),
      link_load_levels_(exchanges_.size()),
      is_stale_(routes_.size()),
      entry_buffer_(ProbeExchange::GetMaxEntriesSize(layout_.size())),
      start_end_time_(context.driver_time + context.limits.restart_timeout) {
  for (size_t port = 0; port < exchanges_.size(); ++port) {
    starting_ports_.Insert(port);
    if (context.config.ports[port].neighbor < routes_.size()) tor_ports_.Insert(port);
  }
  stale_racks_.reserve(routes_.size());
  context.counters.reachable_rack_count.Set(0);
  MarkStale(0, routes_.size());
  UpdateRoutes();
}

float RouteTable::GetPathCapacity(RackId rack, PortIndex port) const {
  return std::min(static_cast<float>(link_states_[port].rate.bits_per_second()),
                  layout_.Read(exchanges_[port].received(), rack).capacity_bps);
}

bool RouteTable::IsRestartPending(RackId rack) const {
  return routes_[rack].summary.rank() == kPendingRestart ||
         (context_.driver_time < start_end_time_ &&
          !(starting_ports_ & (usable_ports_ | connecting_ports_)).empty());
}

PathRank RouteTable::GetRank(RackId rack, PortIndex port) const {
  const PathRank rank = layout_.ReadRank(exchanges_[port].received(), rack);
  return {static_cast<uint8_t>(rank.distance + 1),
          std::max(rank.suspicion, link_states_[port].suspicion)};
}

// Under jitter a detour can be heard of at any time, or look silent itself for a moment.
PortSet RouteTable::GetBlockedPorts() const { return has_jitter_ ? unproven_ports_ : PortSet(); }

PortSet RouteTable::FindAlternateHop(RackId rack, PortSet excluded_ports,
                                     size_t max_distance) const {
  PortSet hop;
  // A late route is no path that the failover promise would prefer to a silent one.
  const bool is_late =
      routes_[rack].is_suspect() || routes_[rack].summary.suspicion == Suspicion::kLate;
  PathRank best = is_late ? PathRank() : PathRank{0, Suspicion::kSilent};
  for (const PortIndex port : usable_ports_ - excluded_ports - GetBlockedPorts()) {
    const PathRank rank = GetRank(rack, port);
    if (rank.distance > max_distance || rank.GetCost() >= best.GetCost()) continue;
    best = rank;
    hop = {};
    hop.Insert(port);
  }
  return hop;
}

void RouteTable::HandleSessionChange(PortIndex port) {
  SetLinkState(port, {});
  exchanges_[port].Reset();
  for (size_t rack = 0; rack < routes_.size(); ++rack) {
    routes_[rack].advertised_ports.Erase(port);
    if (!routes_[rack].shortest_hops.contains(port)) continue;
    histories_[rack].restarting_ports.Insert(port);
    histories_[rack].restart_end_time = context_.driver_time + context_.limits.restart_timeout;
  }
}

void RouteTable::HandleUpdate(PortIndex port, const VectorUpdate& update) {
  exchanges_[port].HandleUpdate(
      update,
      [&](size_t block) {
        if (block < layout_.load_block_count()) {
          are_loads_stale_ = true;
        } else {
          const auto [first_rack, rack_count] = layout_.GetRacksOfBlock(block);
          MarkStale(first_rack, rack_count);
        }
      },
      [&](size_t index) { return layout_.DecodeBlockIndex(index); });
  if (exchanges_[port].has_received_update()) starting_ports_.Erase(port);
}

VectorUpdate RouteTable::BuildUpdate(PortIndex port) {
  const VectorUpdate update = exchanges_[port].BuildUpdate(entry_buffer_.data());
  layout_.EncodeBlockIndexes(MutableBytes(entry_buffer_).first(update.entries.size()));
  return update;
}

void RouteTable::SetLinkState(PortIndex port, const LinkState& state) {
  if (state == link_states_[port]) return;
  const LinkState previous = std::exchange(link_states_[port], state);
  usable_ports_.Assign(port, state.is_usable);
  connecting_ports_.Assign(port, state.is_connecting);
  overdue_ports_.Assign(port, state.is_overdue);
  unproven_ports_.Assign(port, state.is_overdue && state.suspicion >= Suspicion::kLate);
  // Records on an alternate hop are queued for a port that no route lists.
  has_lost_port_ |= !state.is_usable || state.suspicion > previous.suspicion;
  if (state.is_usable && !previous.is_usable) exchanges_[port].RequestUpdate();
  if (state.is_usable != previous.is_usable || state.is_connecting != previous.is_connecting) {
    return MarkStale(0, routes_.size());
  }
  const bool has_improved = state.suspicion < previous.suspicion;
  for (size_t rack = 0; rack < routes_.size(); ++rack) {
    if (routes_[rack].shortest_hops.contains(port) || routes_[rack].is_suspect() ||
        (has_improved && GetRank(rack, port).distance < kUnreachable)) {
      MarkStale(rack, 1);
    }
  }
}

void RouteTable::SetJitter(Duration jitter) {
  news_spread_ = 2 * std::min(jitter, context_.limits.dead_interval);
  const bool has_jitter = news_spread_ > context_.limits.probe_period;
  if (std::exchange(has_jitter_, has_jitter) == has_jitter) return;
  for (size_t rack = 0; rack < routes_.size(); ++rack) {
    if (routes_[rack].summary.suspicion >= Suspicion::kLate) MarkStale(rack, 1);
  }
}

void RouteTable::SetTransitDrained(bool is_drained) {
  if (std::exchange(is_transit_drained_, is_drained) != is_drained) MarkStale(0, routes_.size());
}

void RouteTable::MarkStale(size_t first_rack, size_t rack_count) {
  if (stale_racks_.size() == routes_.size()) return;
  for (size_t rack = first_rack; rack < std::min(first_rack + rack_count, routes_.size()); ++rack) {
    if (!is_stale_[rack]) stale_racks_.push_back(rack);
    is_stale_[rack] = true;
  }
}

void RouteTable::ExpireTimers() {
  next_timer_time_ = kNever;
  for (size_t rack = 0; rack < routes_.size(); ++rack) {
    const RouteHistory& history = histories_[rack];
    const bool is_restart_pending = routes_[rack].summary.rank() == kPendingRestart;
    const TimePoint time = std::min({history.detour_time, history.hold_end_time,
                                     is_restart_pending ? history.restart_end_time : kNever});
    if (time <= context_.driver_time) {
      MarkStale(rack, 1);
    } else {
      next_timer_time_ = std::min(next_timer_time_, time);
    }
  }
}

RouteChanges RouteTable::UpdateRoutes() {
  if (context_.driver_time >= next_timer_time_) ExpireTimers();
  RouteChanges changes{.has_removed_hop = std::exchange(has_lost_port_, false)};
  for (const RackId rack : stale_racks_) {
    is_stale_[rack] = false;
    const Route previous = std::exchange(routes_[rack], ComputeRoute(rack));
    WithholdDetours(rack, previous);
    HoldSuspectRoute(rack, previous);
    AwaitRestart(rack, previous);
    Route& route = routes_[rack];
    route.version = previous.version + 1;
    has_degraded_hops_ |= route.preferred_hops != route.shortest_hops;
    // A shorter route over the same hops may be new to a record that has few hops left.
    changes.has_added_hop |= !(route.next_hops - previous.next_hops).empty() ||
                             route.summary.distance < previous.summary.distance;
    changes.has_removed_hop |= !(previous.next_hops - route.next_hops).empty();
    if (previous.summary.incarnation != route.summary.incarnation) {
      changes.has_new_incarnation = true;
      histories_[rack].replaced_incarnation = previous.summary.incarnation;
    }
    if (route.is_suspect() != previous.is_suspect()) {
      context_.counters.reachable_rack_count.Add(route.is_suspect() ? -1 : 1);
    }
    Advertise(rack, previous);
    are_loads_stale_ = true;
  }
  stale_racks_.clear();
  return changes;
}

Route RouteTable::ComputeRoute(RackId rack) const {
  if (rack == context_.config.id) {
    return {.summary = {0, Suspicion::kNone, kUnlimitedCapacity, context_.incarnation},
            .advertised_ports = usable_ports_};
  }
  std::array<PathRank, kMaxLinksPerSwitch> ranks;
  PathRank best;
  for (const PortIndex port : usable_ports_) {
    ranks[port] = GetRank(rack, port);
    if (ranks[port].GetCost() < best.GetCost()) best = ranks[port];
  }
  if (best.distance == kUnreachable) return {};

  Route route{.summary = {best.distance, best.suspicion}};
  for (const PortIndex port : usable_ports_) {
    if (ranks[port].distance != best.distance) continue;
    const Suspicion suspicion = ranks[port].suspicion;
    if (suspicion == best.suspicion) route.preferred_hops.Insert(port);
    if (suspicion <= std::max(best.suspicion, Suspicion::kDegraded))
      route.shortest_hops.Insert(port);
  }
  // An overdue neighbor still counts toward the capacity, so that a short stall is not advertised
  // while there are others.
  const PortSet used_hops =
      histories_[rack].overflow_periods > 0 ? route.shortest_hops : route.preferred_hops;
  for (const PortIndex port : used_hops) route.summary.capacity_bps += GetPathCapacity(rack, port);
  if ((route.preferred_hops - overdue_ports_).empty()) {
    route.summary.suspicion = std::max(best.suspicion, Suspicion::kDegraded);
  }
  route.next_hops = used_hops - overdue_ports_;
  if (route.next_hops.empty()) route.next_hops = route.shortest_hops - overdue_ports_;
  if (route.next_hops.empty()) route.next_hops = route.shortest_hops;
  route.summary.incarnation = ChooseIncarnation(rack, route);
  if (!is_transit_drained_) route.advertised_ports = usable_ports_ - route.shortest_hops;
  return route;
}

// A path with a silent link may report an incarnation that a restart has replaced since. It must
// not undo what a better path reported, because packets for that incarnation would be given up.
Incarnation RouteTable::ChooseIncarnation(RackId rack, const Route& route) const {
  const Bytes vector = exchanges_[route.next_hops.front()].received();
  const Incarnation reported = layout_.Read(vector, rack).incarnation;
  const bool is_replaced = route.is_suspect() && reported == histories_[rack].replaced_incarnation;
  const Incarnation current = routes_[rack].summary.incarnation;
  return is_replaced && current != 0 ? current : reported;
}

// A former shortest hop is not offered a detour at once. The remaining hops may be about to report
// the same failure, and the offer would then circulate until its distance reached kUnreachable. Or
// the hop may be about to recover, and the copies on the detour could not return through it. A
// route that has become shorter is no detour, and a jittery path may last for less than the delay.
void RouteTable::WithholdDetours(RackId rack, const Route& previous) {
  Route& route = routes_[rack];
  RouteHistory& history = histories_[rack];
  const TimePoint now = context_.driver_time;
  const bool is_shorter = route.summary.distance < previous.summary.distance;
  if (is_shorter || now >= history.detour_time) history.detour_time = kNever;
  if (is_shorter) return;
  if (history.detour_time != kNever) route.withheld_ports = previous.withheld_ports;
  // On a quiet fabric, a path that is about to fail is already overdue.
  const bool is_in_doubt = route.summary.suspicion != Suspicion::kNone &&
                           route.summary.rank().GetCost() >= previous.summary.rank().GetCost();
  const Duration delay =
      news_spread_ + (is_in_doubt ? context_.config.probe_round_trip / 2 : Duration());
  const PortSet lost_hops = previous.shortest_hops - route.shortest_hops;
  if (!lost_hops.empty() && delay > context_.limits.batch_interval) {
    route.withheld_ports = route.withheld_ports | lost_hops;
    history.detour_time = now + delay;
  }
  next_timer_time_ = std::min(next_timer_time_, history.detour_time);
}

bool RouteTable::IsDetourPending(RackId rack) const {
  for (const PortIndex port : usable_ports_) {
    const PathRank rank = layout_.ReadRank(exchanges_[port].received(), rack);
    if (rank == kPendingDetour && link_states_[port].suspicion < Suspicion::kSilent) return true;
  }
  return false;
}

// The failover promise forbids a dead hop even while a better path is not known yet. A detour or a
// restarted neighbor can take a round trip to be heard of. So a suspect route holds its new hops,
// which may be long dead, for that time, and all hops if the promise leaves less. After a stall of
// this switch the news is already in its sockets.
void RouteTable::HoldSuspectRoute(RackId rack, const Route& previous) {
  Route& route = routes_[rack];
  RouteHistory& history = histories_[rack];
  const SwitchLimits& limits = context_.limits;
  const TimePoint now = context_.driver_time;
  const bool can_hold =
      route.is_suspect() && now - context_.previous_driver_time <= limits.dead_interval;
  const PortSet new_hops = route.shortest_hops - previous.shortest_hops;
  if (!can_hold || now >= history.hold_end_time) {
    history.held_ports = {};
  } else if (!previous.is_suspect() || new_hops == route.shortest_hops) {
    const bool is_promise_tight = limits.round_trip > kPropagationPeriods * limits.probe_period;
    history.held_ports = history.held_ports | (is_promise_tight ? usable_ports_ : new_hops);
  }
  const TimePoint end_time = now + std::max(limits.round_trip, limits.dead_interval);
  history.hold_end_time =
      history.held_ports.empty() ? kNever : std::min(history.hold_end_time, end_time);
  next_timer_time_ = std::min(next_timer_time_, history.hold_end_time);

  for (const PortIndex port : history.held_ports) {
    // The promise still allows a hop that was in order when its link last worked, if that is
    // recent.
    if (link_states_[port].has_recent_proof &&
        layout_.ReadRank(exchanges_[port].received(), rack).suspicion < Suspicion::kLate)
      continue;
    route.next_hops.Erase(port);
  }
  route.next_hops = route.next_hops - GetBlockedPorts();
  if (can_hold && IsDetourPending(rack)) {
    route.next_hops = {};
    route.notified_ports = route.shortest_hops;
  }
}

// A new session withdraws the routes of the old one, which is no evidence against their racks. The
// withdrawal therefore says so, until the restarted neighbor offers the rack again. Neighbors pass
// that on, and restart_timeout ends it where they only repeat each other.
void RouteTable::AwaitRestart(RackId rack, const Route& previous) {
  Route& route = routes_[rack];
  RouteHistory& history = histories_[rack];
  const TimePoint now = context_.driver_time;
  PortSet& ports = history.restarting_ports;
  ports = now < history.restart_end_time ? ports & (usable_ports_ | connecting_ports_) : PortSet();
  for (const PortIndex port : ports& usable_ports_) {
    if (GetRank(rack, port).distance < kUnreachable) ports.Erase(port);
  }
  if (route.summary.distance < kUnreachable) return;
  if (previous.summary.distance < kUnreachable) {
    history.restart_end_time = now + context_.limits.restart_timeout;
  }
  if (now >= history.restart_end_time) return;
  bool is_pending = !ports.empty();
  for (const PortIndex port : usable_ports_) {
    is_pending |= layout_.ReadRank(exchanges_[port].received(), rack) == kPendingRestart;
  }
  if (!is_pending) return;
  route.summary.suspicion = kPendingRestart.suspicion;
  route.advertised_ports = usable_ports_;
  next_timer_time_ = std::min(next_timer_time_, history.restart_end_time);
}

void RouteTable::UpdateOverflow(RackId rack) {
  const Route& route = routes_[rack];
  uint32_t& periods = histories_[rack].overflow_periods;
  bool is_full = route.preferred_hops != route.shortest_hops;
  if (periods == 0 && !is_full) return;
  has_degraded_hops_ = true;
  const bool was_overflowing = periods > 0;
  const float limit = was_overflowing ? kOverflowEndLoad : kOverflowStartLoad;
  // An overdue hop takes nothing, whatever its load.
  float excess_load = 0;
  for (const PortIndex port : route.preferred_hops - overdue_ports_) {
    excess_load += GetPathLoad(rack, port) - limit;
  }
  is_full &= excess_load > 0;
  if (is_full) {
    periods = kOverflowPeriods;
  } else if (was_overflowing) {
    --periods;
  }
  if (was_overflowing != (periods > 0)) MarkStale(rack, 1);
}

void RouteTable::EndPeriod() {
  ++period_index_;
  if (std::exchange(has_degraded_hops_, false)) {
    for (size_t rack = 0; rack < routes_.size(); ++rack) UpdateOverflow(rack);
  }
  AdvertiseLoads();
}

}  // namespace suvi
