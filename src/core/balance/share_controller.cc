#include "core/balance/share_controller.h"

namespace suvi {
namespace {

// Paths below this utilization count as equally good.
constexpr float kUtilizationFloor = 0.5F;
// A path below this one has no standing queue. Its round trips can still be long, as when a later
// switch sends its overflow over a slow link, and must then not push traffic onto a full path.
// It lies above the nearest load level, and below what the balance promise allows.
constexpr float kFullUtilization = 0.885F;
// Utilization is largely the noise of whole flowlets, and a queue is real overload, so it weighs
// more: both in the cost that divides a share, and in the one that moves the multiplier.
constexpr float kUtilizationWeight = 0.5F;
constexpr float kProportionalQueueWeight = 2;
constexpr float kIntegralQueueWeight = 1.25F;
// Traffic follows the shares only as fast as new flowlets start. With fewer than this many in a
// load interval, a queue moves the multiplier proportionally less, or the lag would make it
// oscillate.
constexpr float kFullGainFlowletCount = 16;
constexpr float kMinCost = 0.25F;
// A long queue lowers a share at once, but moves the multiplier no faster than this one does.
constexpr float kMaxIntegralQueue = 0.75F;
constexpr float kMaxCostDifference = 0.5F;
// The weight of the cube of a difference in utilization. It leaves small differences to the damped
// linear term, and ends a full path beside a half-empty one well within the balance promise's time.
constexpr float kImbalanceWeight = 60;
// Sparse traffic has few updates and cannot cause an oscillation, so that term counts once for each
// load interval since the last update, up to this many.
constexpr float kMaxIntervalCount = 32;
// A step is proportional to the multiplier plus this offset, so it can reach zero, and leave it. It
// goes on to minus the offset, so that a short gap in other racks' traffic does not bring it back.
constexpr float kMultiplierOffset = 0.15F;
// The part of its distance from 1 that a multiplier loses in each load interval.
constexpr float kMultiplierLeak = 0.001F;

Lanes ComputePathCosts(Lanes utilizations, Lanes weighted_queues = Lanes{}) {
  return 1 - kUtilizationWeight * (1 - GetMax(utilizations, kUtilizationFloor)) + weighted_queues;
}

void UpdateMultipliers(HopShares hops, const PortSet& next_hops, const Congestion& congestion,
                       ShareInterval interval, float gain) {
  const float queue_weight =
      kIntegralQueueWeight *
      std::min(static_cast<float>(interval.flowlet_count) / kFullGainFlowletCount, 1.0F);
  // The multiplier integrates a queue that is itself an integral, so its gain falls twice.
  const float queue_gain = congestion.gain_factor * congestion.gain_factor;
  const float min_utilization = congestion.highest_load >= kFullUtilization ? kFullUtilization : 0;
  PortValues costs;
  float total_cost = 0;
  float total_utilization = 0;
  float total_share = 0;
  ForEachLaneGroup(next_hops, [&](size_t port, LaneMask mask) {
    const Lanes utilizations = LoadLanes(&congestion.utilizations[port], mask);
    const Lanes queues =
        queue_gain * (utilizations >= min_utilization ? LoadLanes(&congestion.queues[port], mask)
                                                      : FillLanes(congestion.shortest_queue));
    const Lanes path_costs =
        ComputePathCosts(utilizations, queue_weight * GetMin(queues, kMaxIntegralQueue));
    StoreLanes(&costs[port], path_costs);
    const Lanes shares = LoadLanes(hops.GetGroup(port).shares.data(), mask);
    AddLanes(total_cost, shares * path_costs);
    AddLanes(total_utilization, shares * utilizations);
    AddLanes(total_share, shares);
  });
  if (total_share == 0) return;

  const auto interval_count = static_cast<float>(interval.load_interval_count);
  const float weight = kImbalanceWeight * std::min(interval_count, kMaxIntervalCount);
  const float leak = std::min(kMultiplierLeak * interval_count, 1.0F);
  const float mean_cost = total_cost / total_share;
  const Lanes mean_utilization_cost = ComputePathCosts(FillLanes(total_utilization / total_share));
  ForEachLaneGroup(next_hops, [&](size_t port, LaneMask mask) {
    const Lanes differences =
        ClampMagnitude(mean_cost - LoadLanes(&costs[port]), kMaxCostDifference);
    const Lanes imbalances =
        mean_utilization_cost - ComputePathCosts(LoadLanes(&congestion.utilizations[port], mask));
    const Lanes steps = gain * (differences + weight * imbalances * imbalances * imbalances);
    Lanes multipliers = LoadLanes(hops.GetGroup(port).multipliers.data());
    multipliers += leak * (1 - multipliers);
    multipliers += ClampMagnitude(steps, 1) * (GetMax(multipliers, 0) + kMultiplierOffset);
    StoreLanes(hops.GetGroup(port).multipliers.data(), multipliers, mask);
  });
}

}  // namespace

PortSet UpdateShares(HopShares hops, const PortSet& next_hops, const Congestion& congestion,
                     ShareInterval interval, float gain) {
  UpdateMultipliers(hops, next_hops, congestion, interval, gain);
  float highest = 0;
  ForEachLaneGroup(next_hops, [&](size_t port, LaneMask mask) {
    highest = ReduceMax(LoadLanes(hops.GetGroup(port).multipliers.data()), mask, highest);
  });

  PortSet used_hops = next_hops;
  float total = 0;
  ForEachLaneGroup(next_hops, [&](size_t port, LaneMask mask) {
    HopShareGroup& group = hops.GetGroup(port);
    // No multiplier is positive once the only hops in use have left the route.
    const Lanes multipliers =
        highest > 0 ? GetMax(LoadLanes(group.multipliers.data()) / highest, -kMultiplierOffset)
                    : FillLanes(1);
    const Lanes costs =
        ComputePathCosts(LoadLanes(&congestion.utilizations[port], mask),
                         kProportionalQueueWeight * LoadLanes(&congestion.queues[port], mask) *
                             congestion.gain_factor);
    const Lanes shares = LoadLanes(group.capacities_bps.data(), mask) * GetMax(multipliers, 0) /
                         GetMax(costs, kMinCost);
    StoreLanes(group.multipliers.data(), multipliers, mask);
    StoreLanes(group.shares.data(), shares, mask);
    AddLanes(total, shares);
    const LaneMask is_unused = mask & (shares == 0);
    if (!HasAnyLane(is_unused)) return;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      if (is_unused[lane] != 0) used_hops.Erase(port + lane);
    }
  });
  ForEachLaneGroup(used_hops, [&](size_t port, LaneMask mask) {
    float* shares = hops.GetGroup(port).shares.data();
    StoreLanes(shares, LoadLanes(shares) / total, mask);
  });
  return used_hops;
}

}  // namespace suvi
