// The part of RouteTable that writes routes and loads into the vectors for its neighbors.
#include "core/routing/route_table.h"

namespace suvi {
namespace {

// The part of a link's rate that changes of its vector may take. With the probes' headers and the
// reserve for urgent changes, that is under 2%.
constexpr double kUpdateRateFraction = 0.012;

}  // namespace

void RouteTable::Advertise(RackId rack, const Route& previous) {
  const Route& route = routes_[rack];
  const PortSet kept_ports = (route.advertised_ports & previous.advertised_ports) -
                             (route.withheld_ports | previous.withheld_ports);
  const PortSet all_ports = route.advertised_ports | previous.advertised_ports |
                            route.notified_ports | previous.notified_ports;

  for (const PortIndex port :
       route.summary == previous.summary ? all_ports - kept_ports : all_ports) {
    Advertisement advertisement;
    if (route.notified_ports.contains(port)) {
      advertisement.suspicion = kPendingDetour.suspicion;
    } else if ((route.advertised_ports & route.withheld_ports).contains(port)) {
      if (!route.is_suspect()) advertisement.suspicion = kPendingDetour.suspicion;
    } else if (route.advertised_ports.contains(port)) {
      advertisement = route.summary;
      advertisement.capacity_bps = ScaleCapacity(route.summary, port);
    }
    layout_.Write(rack, advertisement, [&](size_t offset, Bytes bytes) {
      // A change of capacity can be deferred, as a load is.
      const bool is_urgent = !layout_.IsCapacityOffset(offset) || !kept_ports.contains(port);
      exchanges_[port].Advertise(offset, bytes, is_urgent);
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
  const auto uplink_count = static_cast<float>(exchanges_.size() - tor_ports_.size());
  return own.distance == 1 ? own.capacity_bps * tor_count / uplink_count : own.capacity_bps;
}

void RouteTable::AdvertiseLoads() {
  for (size_t port = 0; port < exchanges_.size(); ++port) {
    exchanges_[port].AddBudget(kUpdateRateFraction *
                               link_states_[port].rate.GetBytesIn(context_.limits.probe_period));
    const uint8_t level = QuantizeLoad(link_loads_[port]);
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
  for (const PortIndex port : ports) {
    exchanges_[port].Advertise(block * kProbeBlockSize, levels, /*is_urgent=*/false);
  }
}

}  // namespace suvi
