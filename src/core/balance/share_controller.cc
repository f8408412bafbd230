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

float ComputePathCost(float utilization, float weighted_queue) {
  return 1 - kUtilizationWeight * (1 - std::max(utilization, kUtilizationFloor)) + weighted_queue;
}

void UpdateMultipliers(HopShare* hops, PortSet next_hops, const Congestion& congestion,
                       ShareInterval interval, float gain) {
  const float queue_weight =
      kIntegralQueueWeight *
      std::min(static_cast<float>(interval.flowlet_count) / kFullGainFlowletCount, 1.0F);
  // The multiplier integrates a queue that is itself an integral, so its gain falls twice.
  const float queue_gain = congestion.gain_factor * congestion.gain_factor;
  const float min_utilization = congestion.highest_load >= kFullUtilization ? kFullUtilization : 0;
  std::array<float, kMaxLinksPerSwitch> costs;
  float total_cost = 0;
  float total_utilization = 0;
  float total_share = 0;
  for (const PortIndex port : next_hops) {
    const bool is_queue_counted = congestion.utilizations[port] >= min_utilization;
    const float queue =
        queue_gain * (is_queue_counted ? congestion.queues[port] : congestion.shortest_queue);
    costs[port] = ComputePathCost(congestion.utilizations[port],
                                  queue_weight * std::min(queue, kMaxIntegralQueue));
    total_cost += hops[port].share * costs[port];
    total_utilization += hops[port].share * congestion.utilizations[port];
    total_share += hops[port].share;
  }
  if (total_share == 0) return;

  const auto interval_count = static_cast<float>(interval.load_interval_count);
  const float weight = kImbalanceWeight * std::min(interval_count, kMaxIntervalCount);
  const float leak = std::min(kMultiplierLeak * interval_count, 1.0F);
  const float mean_cost = total_cost / total_share;
  const float mean_utilization_cost = ComputePathCost(total_utilization / total_share, 0);
  for (const PortIndex port : next_hops) {
    const float difference =
        std::clamp(mean_cost - costs[port], -kMaxCostDifference, kMaxCostDifference);
    const float imbalance =
        mean_utilization_cost - ComputePathCost(congestion.utilizations[port], 0);
    const float step = gain * (difference + weight * imbalance * imbalance * imbalance);
    float& multiplier = hops[port].multiplier;
    multiplier += leak * (1 - multiplier);
    multiplier += std::clamp(step, -1.0F, 1.0F) * (std::max(multiplier, 0.0F) + kMultiplierOffset);
  }
}

}  // namespace

PortSet UpdateShares(HopShare* hops, PortSet next_hops, const Congestion& congestion,
                     ShareInterval interval, float gain) {
  UpdateMultipliers(hops, next_hops, congestion, interval, gain);
  float highest = -1;
  for (const PortIndex port : next_hops) highest = std::max(highest, hops[port].multiplier);

  PortSet used_hops;
  float total = 0;
  for (const PortIndex port : next_hops) {
    HopShare& hop = hops[port];
    // No multiplier is positive once the only hops in use have left the route.
    hop.multiplier = highest > 0 ? std::max(hop.multiplier / highest, -kMultiplierOffset) : 1;
    const float cost = ComputePathCost(
        congestion.utilizations[port],
        kProportionalQueueWeight * congestion.queues[port] * congestion.gain_factor);
    hop.share = hop.capacity_bps * std::max(hop.multiplier, 0.0F) / std::max(cost, kMinCost);
    if (hop.share > 0) used_hops.Insert(port);
    total += hop.share;
  }
  for (const PortIndex port : used_hops) hops[port].share /= total;
  return used_hops;
}

}  // namespace suvi
