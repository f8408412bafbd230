#include "core/routing/route_table.h"

namespace suvi {
namespace {

// A ToR's capacity to its own rack limits no path.
constexpr float kUnlimitedCapacity = 1e15F;
// Degraded hops take traffic once the best healthy path has the first load, which is below what the
// balance promise allows, and until it has been under the second for kOverflowPeriods.
constexpr float kOverflowStartLoad = 0.78F;
constexpr float kOverflowEndLoad = 0.6F;
constexpr uint32_t kOverflowPeriods = 64;

}  // namespace

RouteTable::RouteTable(SwitchContext& context, const std::vector<Link>& links)
    : context_(context),
      links_(links),
      layout_(context.config.addresses.rack_count()),
      routes_(context.config.addresses.rack_count()),
      histories_(routes_.size()),
      exchanges_(links.size(), ProbeExchange(layout_.size())),
      link_rates_(links.size()),
      link_load_levels_(links.size()),
      is_stale_(routes_.size()),
      probe_buffer_(ProbeExchange::GetMaxProbeSize(layout_.size())) {
  for (size_t port = 0; port < links.size(); ++port) {
    if (context.config.ports[port].neighbor < routes_.size()) tor_ports_.Insert(port);
  }
  stale_racks_.reserve(routes_.size());
  context.counters.reachable_rack_count.Set(0);
  MarkStale(0, routes_.size());
  UpdateRoutes();
}

float RouteTable::GetPathCapacity(RackId rack, PortIndex port) const {
  return std::min(static_cast<float>(links_[port].status().rate.bits_per_second()),
                  layout_.Read(exchanges_[port].received(), rack).capacity_bps);
}

bool RouteTable::HasProbesFromLiveNeighbors() const {
  for (const PortIndex port : up_ports_) {
    if (!exchanges_[port].has_received_probe()) return false;
  }
  return true;
}

void RouteTable::HandleSessionChange(PortIndex port) {
  exchanges_[port].Reset();
  if (links_[port].is_up()) {
    up_ports_.Insert(port);
    urgent_ports_.Insert(port);
    MarkStale(0, routes_.size());
  } else {
    up_ports_.Erase(port);
    for (Route& route : routes_) route.advertised_ports.Erase(port);
    MarkRoutesStale(port);
  }
}

bool RouteTable::HandleProbe(PortIndex port, const Probe& probe) {
  return exchanges_[port].HandleProbe(probe, [&](size_t block) {
    if (block < layout_.load_block_count()) {
      are_loads_stale_ = true;
    } else {
      const auto [first_rack, rack_count] = layout_.GetRacksOfBlock(block);
      MarkStale(first_rack, rack_count);
    }
  });
}

void RouteTable::CheckLinks(bool is_transit_drained) {
  PortSet drained_ports;
  const PortSet were_failing = std::exchange(failing_ports_, {});
  const PortSet were_overdue = std::exchange(overdue_ports_, {});
  for (size_t port = 0; port < links_.size(); ++port) {
    const Link& link = links_[port];
    if (link.status().is_drained) drained_ports.Insert(port);
    if (link.is_failing()) failing_ports_.Insert(port);
    if (link.is_overdue()) overdue_ports_.Insert(port);
    if (std::exchange(link_rates_[port], link.status().rate) != link.status().rate ||
        link.is_failing() != were_failing.contains(port) ||
        link.is_overdue() != were_overdue.contains(port)) {
      MarkRoutesStale(port);
    }
  }
  if (drained_ports == drained_ports_ && is_transit_drained == is_transit_drained_) return;
  drained_ports_ = drained_ports;
  is_transit_drained_ = is_transit_drained;
  MarkStale(0, routes_.size());
}

void RouteTable::MarkRoutesStale(PortIndex port) {
  for (size_t rack = 0; rack < routes_.size(); ++rack) {
    if (routes_[rack].shortest_hops.contains(port)) MarkStale(rack, 1);
  }
}

void RouteTable::MarkStale(size_t first_rack, size_t rack_count) {
  if (stale_racks_.size() == routes_.size()) return;
  for (size_t rack = first_rack; rack < std::min(first_rack + rack_count, routes_.size()); ++rack) {
    if (!is_stale_[rack]) stale_racks_.push_back(rack);
    is_stale_[rack] = true;
  }
}

RouteChanges RouteTable::UpdateRoutes() {
  RouteChanges changes;
  for (const RackId rack : stale_racks_) {
    is_stale_[rack] = false;
    const Route previous = std::exchange(routes_[rack], ComputeRoute(rack));
    Route& route = routes_[rack];
    route.version = previous.version + 1;
    has_avoided_hops_ |= route.next_hops != route.shortest_hops;
    changes.has_removed_hop |= !(previous.next_hops - route.next_hops).empty();
    changes.has_new_incarnation |= previous.summary.incarnation != route.summary.incarnation;
    const bool is_reachable = route.summary.distance != kUnreachable;
    if (is_reachable != (previous.summary.distance != kUnreachable)) {
      context_.counters.reachable_rack_count.Add(is_reachable ? 1 : -1);
    }
    Advertise(rack, previous);
    are_loads_stale_ = true;
  }
  stale_racks_.clear();
  return changes;
}

PortSet RouteTable::FindHealthyHops(RackId rack, PortSet hops) const {
  PortSet healthy_hops;
  for (const PortIndex port : hops - failing_ports_) {
    if (!layout_.IsDegraded(exchanges_[port].received(), rack)) healthy_hops.Insert(port);
  }
  return healthy_hops;
}

Route RouteTable::ComputeRoute(RackId rack) const {
  const PortSet usable_ports = up_ports_ - drained_ports_;
  if (rack == context_.config.id) {
    return {.summary = {0, false, kUnlimitedCapacity, context_.incarnation},
            .advertised_ports = usable_ports};
  }
  Route route;
  Advertisement& summary = route.summary;
  for (const PortIndex port : usable_ports) {
    const uint8_t distance = layout_.ReadDistance(exchanges_[port].received(), rack) + 1;
    if (distance > summary.distance || distance >= kUnreachable) continue;
    if (distance < summary.distance) route.shortest_hops = {};
    summary.distance = distance;
    route.shortest_hops.Insert(port);
  }
  if (route.shortest_hops.empty()) return route;

  const PortSet healthy_hops = FindHealthyHops(rack, route.shortest_hops);
  summary.is_degraded = (healthy_hops - overdue_ports_).empty();
  const bool uses_all = healthy_hops.empty() || histories_[rack].overflow_periods > 0;
  const PortSet used_hops = uses_all ? route.shortest_hops : healthy_hops;
  // An overdue neighbor still counts toward the capacity, so that a short stall is not advertised.
  for (const PortIndex port : used_hops) summary.capacity_bps += GetPathCapacity(rack, port);
  route.next_hops = summary.is_degraded ? route.shortest_hops : used_hops - overdue_ports_;
  summary.incarnation =
      layout_.Read(exchanges_[route.next_hops.front()].received(), rack).incarnation;
  if (!is_transit_drained_) route.advertised_ports = usable_ports - route.shortest_hops;
  return route;
}

void RouteTable::Advertise(RackId rack, const Route& previous) {
  const Route& route = routes_[rack];
  const PortSet kept_ports = route.advertised_ports & previous.advertised_ports;
  const PortSet all_ports = route.advertised_ports | previous.advertised_ports;
  // A capacity can wait for the period, as a load does.
  Advertisement urgent_fields = route.summary;
  urgent_fields.capacity_bps = previous.summary.capacity_bps;
  urgent_ports_ =
      urgent_ports_ | (urgent_fields == previous.summary ? all_ports - kept_ports : all_ports);

  for (const PortIndex port :
       route.summary == previous.summary ? all_ports - kept_ports : all_ports) {
    Advertisement advertisement;
    if (route.advertised_ports.contains(port)) {
      advertisement = route.summary;
      advertisement.capacity_bps = ScaleCapacity(route.summary, port);
    }
    layout_.Write(rack, advertisement,
                  [&](size_t offset, Bytes bytes) { exchanges_[port].Advertise(offset, bytes); });
  }
}

// Upper links are shared by all racks of a pod, and capacities are only comparable in one unit. So
// an aggregation switch converts: going up, a rack's link counts as if every rack of the pod had
// one like it, spread over the uplinks; going down, each ToR gets its share of the total.
float RouteTable::ScaleCapacity(const Advertisement& own, PortIndex port) const {
  if (tor_ports_.empty() || own.distance == 0) return own.capacity_bps;
  const auto tor_count = static_cast<float>(tor_ports_.size());
  if (tor_ports_.contains(port)) {
    return own.distance == 1 ? own.capacity_bps : own.capacity_bps / tor_count;
  }
  const auto uplink_count = static_cast<float>(links_.size() - tor_ports_.size());
  return own.distance == 1 ? own.capacity_bps * tor_count / uplink_count : own.capacity_bps;
}

void RouteTable::UpdateOverflow(RackId rack) {
  const Route& route = routes_[rack];
  uint32_t& periods = histories_[rack].overflow_periods;
  if (periods == 0 && route.next_hops == route.shortest_hops) return;
  has_avoided_hops_ = true;
  const bool was_overflowing = periods > 0;
  const PortSet healthy_hops = FindHealthyHops(rack, route.shortest_hops);
  const float limit = was_overflowing ? kOverflowEndLoad : kOverflowStartLoad;
  bool is_full = !healthy_hops.empty() && healthy_hops != route.shortest_hops;
  for (const PortIndex port : healthy_hops) is_full &= GetPathLoad(rack, port) >= limit;
  if (is_full) {
    periods = kOverflowPeriods;
  } else if (was_overflowing) {
    --periods;
  }
  if (was_overflowing != (periods > 0)) MarkStale(rack, 1);
}

void RouteTable::EndPeriod() {
  ++period_index_;
  if (std::exchange(has_avoided_hops_, false)) {
    for (size_t rack = 0; rack < routes_.size(); ++rack) UpdateOverflow(rack);
  }
  for (size_t port = 0; port < links_.size(); ++port) {
    const uint8_t level = QuantizeLoad(links_[port].load());
    if (level != link_load_levels_[port]) are_loads_stale_ = true;
    link_load_levels_[port] = level;
  }
  if (!std::exchange(are_loads_stale_, false)) return;
  for (size_t block = 0; block < layout_.load_block_count(); ++block) AdvertiseLoadBlock(block);
}

void RouteTable::AdvertiseLoadBlock(size_t block) {
  std::array<uint8_t, kProbeBlockSize> levels{};
  PortSet ports;
  const size_t first_rack = block * ProbeLayout::kRacksPerLoadBlock;
  const size_t end_rack = std::min(first_rack + ProbeLayout::kRacksPerLoadBlock, routes_.size());
  for (size_t rack = first_rack; rack < end_rack; ++rack) {
    const Route& route = routes_[rack];
    ports = ports | route.advertised_ports;
    if (route.advertised_ports.empty() || route.next_hops.empty()) continue;
    uint8_t best = kLoadLevels.size() - 1;
    for (const PortIndex port : route.next_hops) {
      const uint8_t received_level = ProbeLayout::ReadLoadLevel(exchanges_[port].received(), rack);
      best = std::min(best, std::max(link_load_levels_[port], received_level));
    }
    levels[(rack - first_rack) / 2] |= best << (rack % 2 * 4);
  }
  for (const PortIndex port : ports) exchanges_[port].Advertise(block * kProbeBlockSize, levels);
}

Bytes RouteTable::PollProbe(PortIndex port, bool is_period_start) {
  if (!up_ports_.contains(port) || !(is_period_start || urgent_ports_.contains(port))) return {};
  urgent_ports_.Erase(port);
  const Link& link = links_[port];
  return exchanges_[port].BuildProbe(link.GetTimestamp(), link.lost_datagram_count(),
                                     probe_buffer_.data());
}

}  // namespace suvi
