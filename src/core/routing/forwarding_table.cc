#include "core/routing/forwarding_table.h"

namespace suvi {
namespace {

constexpr size_t kRoutesPerCacheMiss = 64;

}  // namespace

void ForwardingTable::EnterRack(RackId rack) {
  if (std::exchange(version_, routes_.hop_version()) != routes_.hop_version()) {
    std::ranges::fill(entries_, kUnknown);
    // Most of them will be needed again.
    if (groups_.size() > kImpaired / 2) groups_.clear();
    recent_groups_.fill({});
  }
  // Once the single routes' cache misses have cost as much, all are loaded together.
  if (++entered_count_ == entries_.size() / kRoutesPerCacheMiss) routes_.LoadRoutes();
  entries_[rack] = FindOrAddGroup(rack);
}

uint8_t ForwardingTable::FindOrAddGroup(RackId rack) {
  const PortSet hops = routes_.GetUnimpairedHops(rack);
  if (hops.empty()) return kImpaired;
  const Route& route = routes_.GetRoute(rack);
  RecentGroup& recent =
      recent_groups_[(route.capacity_hash + hops.front()) % recent_groups_.size()];
  // A collision of the hashes only takes the rack to the slower path.
  if (recent.index == kImpaired && recent.capacity_hash == route.capacity_hash) return kImpaired;
  const auto is_match = [&](const HopGroup& group) {
    return group.hops == hops && group.distance == route.distance;
  };
  if (recent.index < kImpaired && recent.capacity_hash == route.capacity_hash &&
      is_match(groups_[recent.index])) {
    return recent.index;
  }
  recent = {route.capacity_hash, kImpaired};
  if (hops.has_several()) {
    const float capacity_bps = routes_.GetPathCapacity(rack, hops.front());
    for (const PortIndex port : hops) {
      if (routes_.GetPathCapacity(rack, port) != capacity_bps) return kImpaired;
    }
  }
  const size_t index = std::ranges::find_if(groups_, is_match) - groups_.begin();
  if (index == groups_.size() && index < kImpaired)
    groups_.push_back(CreateGroup(hops, route.distance));
  return recent.index = index;
}

HopGroup ForwardingTable::CreateGroup(const PortSet& hops, uint16_t distance) const {
  HopGroup group{hops, hops.bits(), distance, static_cast<uint8_t>(hops.size()), hops.front()};
  for (const PortIndex port : hops) {
    group.min_label = std::min(group.min_label, config_.ports[port].neighbor_label);
    group.max_label = std::max(group.max_label, config_.ports[port].neighbor_label);
  }
  return group;
}

}  // namespace suvi
