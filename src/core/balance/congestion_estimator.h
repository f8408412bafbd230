#pragma once

#include "base/memory_map.h"
#include "core/balance/port_lanes.h"
#include "core/link/link.h"
#include "core/routing/route_table.h"

namespace suvi {

// The congestion of the paths to one rack, by next hop. A path's load is its two parts' sum.
struct Congestion {
  // Up to 1.
  PortValues utilizations;
  // Queue delay in units of load_horizon. Only the differences between hops have a meaning.
  PortValues queues;
  // In (0, 1]. Below 1 where queues delay the feedback itself, so that gains must be lower.
  float gain_factor;
  float shortest_queue = 0;
  // Of the hops' loads, as the probes give them.
  float lowest_load = 0;
  float highest_load = 0;
  // False if lower classes take so much of the links that the probes' loads are mostly theirs.
  bool uses_probes = true;
};

// Combines the probes' loads with the round trips that an ingress ToR measures through each hop.
//
// A probe gives the worst link of a neighbor's best path, in 16 levels, some periods ago. The round
// trips give the sum of the queues on the paths that packets really took, exactly, one round trip
// ago. They exist only for racks with traffic, so they refine the probes rather than replace them.
//
// It serves one traffic class, which does not wait for lower ones. Where those are a large part of
// the load, they alone follow the probes, and this class follows its own queues and round trips.
class CongestionEstimator {
 public:
  CongestionEstimator(const SwitchContext& context, const RouteTable& routes,
                      const std::vector<Link>& links, TrafficClass traffic_class);

  void PrefetchState(RackId rack) const {
    if (!first_intervals_.empty()) PrefetchLine(&first_intervals_[rack]);
  }
  void RecordRoundTrip(RackId rack, PortIndex port, Duration round_trip);
  // Uses up the round trips of `rack`.
  Congestion Estimate(RackId rack, const PortSet& next_hops);

 private:
  // Of kLaneCount adjacent ports.
  struct RoundTripSums {
    // In units of load_horizon.
    std::array<float, kLaneCount> totals;
    std::array<float, kLaneCount> counts;
  };

  [[nodiscard]] std::span<RoundTripSums> GetSums(RackId rack) const {
    return {reinterpret_cast<RoundTripSums*>(sum_memory_.bytes().data()) + rack * group_count_,
            group_count_};
  }
  [[nodiscard]] bool HasRecentRoundTrips(RackId rack) const;
  [[nodiscard]] bool IsBesideLowerClasses(const PortSet& next_hops) const;
  // Returns the mean round trip, or nothing if no hop of `next_hops` has one.
  std::optional<float> RefineQueues(RackId rack, const PortSet& next_hops,
                                    Congestion& congestion) const;

  const SwitchContext& context_;
  const RouteTable& routes_;
  const std::vector<Link>& links_;
  float horizons_per_ns_;
  // For each rack.
  size_t group_count_;
  TrafficClass traffic_class_;
  // For each rack, the load interval of the first round trip in its sums; empty if they are unused.
  // Only a ToR measures round trips, and has these.
  std::vector<std::optional<uint32_t>> first_intervals_;
  MemoryMap sum_memory_;
};

}  // namespace suvi
