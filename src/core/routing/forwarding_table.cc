#include "core/routing/forwarding_table.h"

namespace suvi {

void ForwardingTable::EnterRack(RackId rack) {
  if (std::exchange(version_, routes_.hop_version()) != routes_.hop_version()) {
    std::ranges::fill(entries_, kUnknown);
    groups_.clear();
  }
  entries_[rack] = FindOrAddGroup(rack);
}

uint8_t ForwardingTable::FindOrAddGroup(RackId rack) {
  const PortSet hops = routes_.GetUnimpairedHops(rack);
  if (hops.empty()) return kImpaired;
  const HopGroup group{hops, hops.bits(), routes_.GetRoute(rack).distance,
                       static_cast<uint8_t>(hops.size()), hops.front()};
  if (hops.has_several()) {
    const float capacity_bps = routes_.GetPathCapacity(rack, group.first_hop);
    for (const PortIndex port : hops) {
      if (routes_.GetPathCapacity(rack, port) != capacity_bps) return kImpaired;
    }
  }
  const size_t index = std::ranges::find(groups_, group) - groups_.begin();
  if (index == groups_.size() && index < kImpaired) groups_.push_back(group);
  return index;
}

}  // namespace suvi
