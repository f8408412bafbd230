#include "core/routing/forwarding_table.h"

namespace suvi {

void ForwardingTable::EnterRack(RackId rack) {
  if (std::exchange(version_, routes_.hop_version()) != routes_.hop_version()) {
    std::ranges::fill(entries_, kUnknown);
    groups_.clear();
    recent_groups_.fill({});
  }
  entries_[rack] = FindOrAddGroup(rack);
}

uint8_t ForwardingTable::FindOrAddGroup(RackId rack) {
  const PortSet hops = routes_.GetUnimpairedHops(rack);
  if (hops.empty()) return kImpaired;
  const Route& route = routes_.GetRoute(rack);
  RecentGroup& recent = recent_groups_[hops.front()];
  if (recent.index < kImpaired && recent.capacity_hash == route.capacity_hash &&
      groups_[recent.index].hops == hops && groups_[recent.index].distance == route.distance) {
    return recent.index;
  }
  HopGroup group{hops, hops.bits(), route.distance, static_cast<uint8_t>(hops.size()),
                 hops.front()};
  if (hops.has_several()) {
    const float capacity_bps = routes_.GetPathCapacity(rack, group.first_hop);
    for (const PortIndex port : hops) {
      if (routes_.GetPathCapacity(rack, port) != capacity_bps) return kImpaired;
    }
  }
  for (const PortIndex port : hops) {
    group.min_label = std::min(group.min_label, config_.ports[port].neighbor_label);
    group.max_label = std::max(group.max_label, config_.ports[port].neighbor_label);
  }
  const size_t index = std::ranges::find(groups_, group) - groups_.begin();
  if (index == groups_.size() && index < kImpaired) groups_.push_back(group);
  recent = {route.capacity_hash, static_cast<uint8_t>(index)};
  return index;
}

}  // namespace suvi
