#pragma once

#include "core/balance/congestion_estimator.h"

namespace suvi {

// The parts of kLaneCount adjacent ports in the traffic to one rack.
struct alignas(kCacheLineSize) HopShareGroup {
  // At most 1. At zero or below, the hop gets nothing.
  std::array<float, kLaneCount> multipliers;
  std::array<float, kLaneCount> shares;
  // How far the hop is below its share, in full-size packets.
  std::array<float, kLaneCount> credits;
  // A copy, which saves a cache miss in the probe vector for each hop of each update.
  std::array<float, kLaneCount> capacities_bps;
};

// A view of the groups of all ports.
class HopShares {
 public:
  struct Hop {
    float& multiplier;
    float& share;
    float& credit;
    float& capacity_bps;
  };

  explicit HopShares(HopShareGroup* groups) : groups_(groups) {}

  [[nodiscard]] HopShareGroup& GetGroup(size_t port) const { return groups_[port / kLaneCount]; }
  Hop operator[](size_t port) const {
    HopShareGroup& group = GetGroup(port);
    const size_t lane = port % kLaneCount;
    return {group.multipliers[lane], group.shares[lane], group.credits[lane],
            group.capacities_bps[lane]};
  }

 private:
  HopShareGroup* groups_;
};

// The traffic to the rack since the previous update of its shares.
struct ShareInterval {
  uint32_t load_interval_count;
  uint32_t flowlet_count;
};

// A proportional-integral controller. A hop's share is its capacity, times its multiplier, divided
// by its path's cost, and each multiplier integrates how much cheaper its path is than the mean.
// Always taking the least loaded hop oscillates at any probe rate (Fischer and Vöcking, PODC 2005);
// bounded steps converge. See journal/share-controller.md.
//
// Returns those of `next_hops` whose share is not zero.
PortSet UpdateShares(HopShares hops, const PortSet& next_hops, const Congestion& congestion,
                     ShareInterval interval, float gain);

}  // namespace suvi
