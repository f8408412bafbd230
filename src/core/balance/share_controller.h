#pragma once

#include "core/balance/congestion_estimator.h"

namespace suvi {

// One next hop's part of the traffic to one rack.
struct HopShare {
  // At most 1. At zero or below, the hop gets nothing.
  float multiplier;
  float share;
  // How far the hop is below its share, in full-size packets.
  float credit;
  // A copy, which saves a cache miss in the probe vector for each hop of each update.
  float capacity_bps;
  // The time for one byte on its link, in full-size packets on the fastest hop's.
  float packets_per_byte;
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
// `hops` is indexed by port. Returns those of `next_hops` whose share is not zero.
PortSet UpdateShares(HopShare* hops, PortSet next_hops, const Congestion& congestion,
                     ShareInterval interval, float gain);

}  // namespace suvi
