#include "routing/route_table.h"

namespace suvi {
namespace {

// A ToR's capacity to its own rack limits no path.
constexpr float kUnlimitedCapacity = 1e15F;

}  // namespace

RouteTable::RouteTable(SwitchContext& context, const std::vector<Link>& links)
    : context_(context),
      links_(links),
      layout_(context.config.addresses.rack_count()),
      routes_(context.config.addresses.rack_count()),
      exchanges_(links.size(), ProbeExchange(layout_.size())),
      link_inputs_(links.size()),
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
  } else {
    up_ports_.Erase(port);
  }
  MarkStale(0, routes_.size());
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

void RouteTable::CheckLinks() {
  for (size_t port = 0; port < links_.size(); ++port) {
    const Link& link = links_[port];
    const LinkInputs inputs{link.status().rate, link.is_degraded(), link.status().is_drained,
                            link.status().is_transit_drained};
    if (inputs == link_inputs_[port]) continue;
    link_inputs_[port] = inputs;
    MarkStale(0, routes_.size());
  }
}

void RouteTable::MarkStale(size_t first_rack, size_t rack_count) {
  if (stale_racks_.size() == routes_.size()) return;
  for (size_t rack = first_rack; rack < std::min(first_rack + rack_count, routes_.size()); ++rack) {
    if (!is_stale_[rack]) stale_racks_.push_back(rack);
    is_stale_[rack] = true;
  }
}

bool RouteTable::UpdateRoutes() {
  bool has_changed = false;
  for (const RackId rack : stale_racks_) {
    is_stale_[rack] = false;
    has_changed |= UpdateRoute(rack);
    are_loads_stale_ = true;
  }
  stale_racks_.clear();
  return has_changed;
}

bool RouteTable::UpdateRoute(RackId rack) {
  Advertisement own;
  PortSet shortest;
  PortSet degraded;
  if (rack == context_.config.id) own = {0, false, kUnlimitedCapacity, context_.incarnation};
  for (const PortIndex port : up_ports_) {
    const Advertisement heard = layout_.Read(exchanges_[port].received(), rack);
    const uint8_t distance = heard.distance + 1;
    if (distance > own.distance || distance >= kUnreachable) continue;
    if (link_inputs_[port].is_drained) continue;
    if (distance < own.distance) shortest = {};
    own.distance = distance;
    shortest.Insert(port);
    if (heard.is_degraded || link_inputs_[port].is_degraded) degraded.Insert(port);
  }
  own.is_degraded = !shortest.empty() && (shortest - degraded).empty();
  const PortSet next_hops = own.is_degraded ? shortest : shortest - degraded;
  for (const PortIndex port : next_hops) own.capacity_bps += GetPathCapacity(rack, port);
  if (!next_hops.empty()) {
    own.incarnation = layout_.Read(exchanges_[next_hops.front()].received(), rack).incarnation;
  }

  Route& route = routes_[rack];
  const bool has_changed = route.next_hops != next_hops || route.incarnation != own.incarnation;
  const bool is_reachable = own.distance != kUnreachable;
  if (is_reachable != (route.distance != kUnreachable)) {
    context_.counters.reachable_rack_count.Add(is_reachable ? 1 : -1);
  }
  route = {next_hops, is_reachable ? up_ports_ - shortest : PortSet(), own.incarnation,
           own.distance};
  Advertise(rack, own);
  return has_changed;
}

void RouteTable::Advertise(RackId rack, const Advertisement& own) {
  PortSet& advertised_ports = routes_[rack].advertised_ports;
  for (const PortIndex port : up_ports_) {
    const PortStatus& status = links_[port].status();
    const bool is_withheld = status.is_drained || (status.is_transit_drained && own.distance > 0);
    if (is_withheld) advertised_ports.Erase(port);
    Advertisement advertisement;
    if (advertised_ports.contains(port)) {
      advertisement = own;
      advertisement.capacity_bps = ScaleCapacity(own, port);
    }
    layout_.Write(rack, advertisement, [&](size_t offset, Bytes bytes) {
      if (exchanges_[port].Advertise(offset, bytes)) urgent_ports_.Insert(port);
    });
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

void RouteTable::EndPeriod() {
  ++period_index_;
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
      const uint8_t heard = ProbeLayout::ReadLoadLevel(exchanges_[port].received(), rack);
      best = std::min(best, std::max(link_load_levels_[port], heard));
    }
    levels[(rack - first_rack) / 2] |= best << (rack % 2 * 4);
  }
  for (const PortIndex port : ports) exchanges_[port].Advertise(block * kProbeBlockSize, levels);
}

Bytes RouteTable::PollProbe(PortIndex port, bool is_period_start) {
  if (!up_ports_.contains(port) || !(is_period_start || urgent_ports_.contains(port))) return {};
  urgent_ports_.Erase(port);
  return exchanges_[port].BuildProbe(links_[port].lost_datagram_count(), probe_buffer_.data());
}

}  // namespace suvi
