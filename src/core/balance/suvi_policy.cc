#include "core/balance/suvi_policy.h"

#include <limits>

namespace suvi {
namespace {

// Paths below this utilization count as equally good.
constexpr float kUtilizationFloor = 0.5F;
// Utilization is largely the noise of whole flowlets, and a queue is real overload, so it weighs
// more: both in the cost that divides a share at once, and in the load that moves the multiplier.
constexpr float kUtilizationWeight = 0.5F;
constexpr float kQueueCostWeight = 2;
constexpr float kQueueLoadWeight = 1.25F;
// Traffic follows the shares only as fast as new flowlets start. With fewer than this many in a
// load interval, a queue moves the multiplier proportionally less, or the lag would make it
// oscillate.
constexpr float kFullGainChoiceCount = 16;
constexpr float kMinCost = 0.25F;
// A long queue lowers a share at once, but moves the multiplier no faster than this one does.
constexpr float kQueueCeiling = 0.75F;
constexpr float kMaxLoadDifference = 0.5F;
// Bounds the time that a multiplier needs to recover.
constexpr float kMinMultiplier = 1.0F / 64;
// The part of its distance from 1 that a multiplier loses each load interval.
constexpr float kMultiplierRecovery = 0.001F;
// Multipliers that were learned for other capacities mislead, and would herd onto a returning
// spine. A change of the capacity to a rack by one part in this many resets them.
constexpr float kRecoveryPerCapacityChange = 8;
// Under the first utilization, while the rack's traffic sees the second on average, a multiplier
// grows by this factor each step up to kMaxBoostedMultiplier. The usual steps would leave the hop
// nearly idle for half a window of the balance promise.
constexpr float kColdUtilization = 0.55F;
constexpr float kHotUtilization = 0.8F;
constexpr float kColdBoostFactor = 1.5F;
constexpr float kMaxBoostedMultiplier = 0.5F;
// A hop can be excluded once its multiplier has fallen to this without effect; any sooner, the
// shares would oscillate. A rack whose packets are this many load intervals apart cannot cause
// that.
constexpr float kMaxExcludedMultiplier = 0.5F;
constexpr uint32_t kSparseIntervalCount = 4;
// Small enough to earn no credit. A share of zero would mark the hop as new.
constexpr float kExcludedShareFactor = 0.001F;
// Bounds how long a hop is favored or avoided for past traffic, in packets.
constexpr float kMaxCredit = 64;
// Each packet in a local queue counts against its hop like spent credit, up to this many. Credit
// makes up for it later, so it spreads simultaneous flowlets without changing the shares.
constexpr float kMaxQueuePackets = 4;
// A whole flowlet reserves this many packets of its port. The limit keeps flowlets that turn out to
// be shorter from adding up to more than credit can make up for.
constexpr float kReservedPackets = 6;
constexpr float kMaxReservedPackets = 32;

// The part of a path's cost and load that does not depend on its queue.
float GetBaseLoad(float utilization) {
  return 1 - kUtilizationWeight * (1 - std::max(utilization, kUtilizationFloor));
}

}  // namespace

SuviPolicy::SuviPolicy(SwitchContext& context, const RouteTable& routes,
                       const std::vector<Link>& links)
    : context_(context),
      routes_(routes),
      links_(links),
      estimator_(context, routes, links),
      packets_per_byte_(1.0F / static_cast<float>(context.limits.host_mtu)),
      racks_(context.config.addresses.rack_count()),
      hop_memory_(
          MemoryMap::CreateAnonymous((racks_.size() * links.size() + 1) * sizeof(HopState))) {}

SuviPolicy::HopState* SuviPolicy::RefreshHops(RackId rack) {
  RackState& state = racks_[rack];
  HopState* hops = GetHops(rack);
  if (state.route_version != routes_.GetRoute(rack).version) {
    FollowRoute(rack, hops);
  } else if (state.load_interval_index == context_.load_interval_index) {
    return hops;
  }
  const uint32_t interval_count = context_.load_interval_index - state.load_interval_index;
  state.load_interval_index = context_.load_interval_index;
  UpdateShares(rack, hops, interval_count >= kSparseIntervalCount);
  return hops;
}

void SuviPolicy::FollowRoute(RackId rack, HopState* hops) {
  RackState& state = racks_[rack];
  const Route& route = routes_.GetRoute(rack);
  const float capacity_change = std::abs(1 - state.capacity_bps / route.summary.capacity_bps);
  const float recovery = std::min(kRecoveryPerCapacityChange * capacity_change, 1.0F);
  for (const PortIndex port : route.next_hops) {
    HopState& hop = hops[port];
    if (!state.next_hops.contains(port)) hop = {.multiplier = 1};
    hop.multiplier += recovery * (1 - hop.multiplier);
    hop.capacity_bps = routes_.GetPathCapacity(rack, port);
  }
  state.next_hops = route.next_hops;
  state.capacity_bps = route.summary.capacity_bps;
  state.route_version = route.version;
}

void SuviPolicy::UpdateShares(RackId rack, HopState* hops, bool is_sparse) {
  RackState& state = racks_[rack];
  const Congestion congestion = estimator_.Estimate(rack, state.next_hops);
  PortSet excludable_hops;
  for (const PortIndex port : state.next_hops) {
    if (is_sparse || hops[port].multiplier <= kMaxExcludedMultiplier) {
      excludable_hops.Insert(port);
    }
  }
  state.exclusion.Update(state.next_hops, excludable_hops, congestion, routes_.period_index());
  UpdateMultipliers(rack, hops, congestion);

  float total = 0;
  for (const PortIndex port : state.next_hops) {
    HopState& hop = hops[port];
    const float queue = congestion.queues[port] * congestion.gain_factor;
    const float cost = GetBaseLoad(congestion.utilizations[port]) + kQueueCostWeight * queue;
    hop.share = hop.capacity_bps * hop.multiplier / std::max(cost, kMinCost);
    if (state.exclusion.hops().contains(port)) hop.share *= kExcludedShareFactor;
    total += hop.share;
  }
  for (const PortIndex port : state.next_hops) hops[port].share /= total;
}

void SuviPolicy::UpdateMultipliers(RackId rack, HopState* hops, const Congestion& congestion) {
  const PortSet next_hops = racks_[rack].next_hops;
  std::array<float, kMaxLinksPerSwitch> loads;
  float weighted_load = 0;
  float weighted_utilization = 0;
  float total_share = 0;
  const auto choice_count = static_cast<float>(std::exchange(racks_[rack].choice_count, 0));
  const float queue_weight = kQueueLoadWeight * std::min(choice_count / kFullGainChoiceCount, 1.0F);
  for (const PortIndex port : next_hops) {
    // The multiplier integrates a queue that is itself an integral, so its gain falls twice.
    const float queue = congestion.queues[port] * congestion.gain_factor * congestion.gain_factor;
    loads[port] =
        GetBaseLoad(congestion.utilizations[port]) + queue_weight * std::min(queue, kQueueCeiling);
    weighted_load += hops[port].share * loads[port];
    weighted_utilization += hops[port].share * congestion.utilizations[port];
    total_share += hops[port].share;
  }

  const auto gain = static_cast<float>(context_.config.settings.share_gain);
  const bool is_hot = weighted_utilization >= kHotUtilization * total_share;
  float highest = 0;
  for (const PortIndex port : next_hops) {
    HopState& hop = hops[port];
    if (hop.share > 0) {
      const float difference = weighted_load / total_share - loads[port];
      hop.multiplier *= 1 + gain * std::clamp(difference, -kMaxLoadDifference, kMaxLoadDifference);
    }
    if (is_hot && congestion.utilizations[port] < kColdUtilization &&
        hop.multiplier < kMaxBoostedMultiplier) {
      hop.multiplier *= kColdBoostFactor;
    }
    highest = std::max(highest, hop.multiplier);
  }
  for (const PortIndex port : next_hops) {
    const float multiplier = hops[port].multiplier / highest;
    hops[port].multiplier =
        std::max(kMinMultiplier, multiplier + kMultiplierRecovery * (1 - multiplier));
  }
}

PortIndex SuviPolicy::ChooseHop(RackId rack, uint32_t /*flow_hash*/, PortSet candidates,
                                bool follows_idle_gap) {
  const HopState* hops = RefreshHops(rack);
  ++racks_[rack].choice_count;
  const PortSet preferred = candidates - racks_[rack].exclusion.hops();
  if (!preferred.empty()) candidates = preferred;
  double least_backlog = std::numeric_limits<double>::max();
  for (const PortIndex port : candidates) {
    least_backlog = std::min(least_backlog, links_[port].GetBacklog());
  }
  // Ten random bits for each hop break ties, so that switches do not rotate in step.
  uint64_t noise = context_.random();
  PortIndex best = 0;
  float best_score = std::numeric_limits<float>::lowest();
  for (const PortIndex port : candidates) {
    const float queue_packets =
        static_cast<float>(links_[port].GetBacklog() - least_backlog) * packets_per_byte_;
    noise = std::rotr(noise, 7);
    const float reserved = follows_idle_gap ? port_reservations_[port] : 0;
    const float score = hops[port].credit + port_credits_[port] - reserved + hops[port].share -
                        std::min(queue_packets, kMaxQueuePackets) +
                        static_cast<float>(noise & 0x3ff) * 1e-5F;
    if (score <= best_score) continue;
    best_score = score;
    best = port;
  }
  if (follows_idle_gap) {
    port_reservations_[best] =
        std::min(port_reservations_[best] + kReservedPackets, kMaxReservedPackets);
  }
  return best;
}

void SuviPolicy::RecordPacket(RackId rack, PortIndex port, size_t size) {
  HopState* hops = RefreshHops(rack);
  const float weight = static_cast<float>(size) * packets_per_byte_;
  hops[port].credit -= weight;
  port_credits_[port] -= weight;
  port_reservations_[port] = std::max(port_reservations_[port] - weight, 0.0F);
  for (const PortIndex hop : racks_[rack].next_hops) {
    const float entitlement = hops[hop].share * weight;
    hops[hop].credit = std::clamp(hops[hop].credit + entitlement, -kMaxCredit, kMaxCredit);
    port_credits_[hop] = std::clamp(port_credits_[hop] + entitlement, -kMaxCredit, kMaxCredit);
  }
}

void SuviPolicy::PrefetchState(RackId rack) const {
  if (!context_.is_cache_cold) return;
  PrefetchObject(racks_[rack]);
  const PortSet next_hops = routes_.GetRoute(rack).next_hops;
  for (const PortIndex port : next_hops) PrefetchLine(&GetHops(rack)[port]);
  estimator_.PrefetchState(rack, next_hops);
}

double SuviPolicy::GetShare(RackId rack, PortIndex port, PortSet next_hops) const {
  if (racks_[rack].next_hops != next_hops) return Policy::GetShare(rack, port, next_hops);
  return GetHops(rack)[port].share;
}

}  // namespace suvi
