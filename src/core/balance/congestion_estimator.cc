#include "core/balance/congestion_estimator.h"

#include <limits>

namespace suvi {
namespace {

// A path can have a long round trip because its links are long or jittery. While one is under half
// load, and under jitter, round trips therefore change a queue by too little to keep traffic off a
// path when another fills up.
constexpr float kLightUtilization = 0.55F;
constexpr float kMaxLightCorrection = 0.04F;
// Shares oscillate if the horizon is shorter than this many round trips, queues included.
constexpr float kMinHorizonRoundTrips = 2.5F;
constexpr uint32_t kMaxRoundTripAgeIntervals = 2;
// With this part of the traffic, the lower classes can balance the links by themselves.
constexpr float kMinLowerClassFraction = 0.25F;

}  // namespace

CongestionEstimator::CongestionEstimator(const SwitchContext& context, const RouteTable& routes,
                                         const std::vector<Link>& links, TrafficClass traffic_class)
    : context_(context),
      routes_(routes),
      links_(links),
      horizons_per_ns_(1 / static_cast<float>(context.limits.load_horizon.count())),
      group_count_((links.size() + kLaneCount - 1) / kLaneCount),
      traffic_class_(traffic_class),
      first_intervals_(context.config.is_tor() ? context.config.addresses.rack_count() : 0),
      sum_memory_(MemoryMap::CreateSparse((first_intervals_.size() * group_count_ + 1) *
                                          sizeof(RoundTripSums))) {}

bool CongestionEstimator::HasRecentRoundTrips(RackId rack) const {
  if (first_intervals_.empty()) return false;
  const std::optional<uint32_t>& first_interval = first_intervals_[rack];
  return first_interval &&
         context_.load_interval_index - *first_interval <= kMaxRoundTripAgeIntervals;
}

void CongestionEstimator::RecordRoundTrip(RackId rack, PortIndex port, Duration round_trip) {
  // Its long round trip is no queue, and Route::slow_weight has that cost already.
  if (routes_.GetRoute(rack).slow_hops.contains(port)) return;
  const std::span<RoundTripSums> sums = GetSums(rack);
  if (!HasRecentRoundTrips(rack)) {
    std::fill(sums.begin(), sums.end(), RoundTripSums{});
    first_intervals_[rack] = context_.load_interval_index;
  }
  RoundTripSums& group = sums[port / kLaneCount];
  group.totals[port % kLaneCount] += static_cast<float>(round_trip.count()) * horizons_per_ns_;
  ++group.counts[port % kLaneCount];
}

bool CongestionEstimator::IsBesideLowerClasses(const PortSet& next_hops) const {
  float excess = 0;
  for (const PortIndex port : next_hops) {
    excess += links_[port].GetLowerUtilization(traffic_class_) -
              kMinLowerClassFraction * links_[port].utilization();
  }
  return excess > 0;
}

Congestion CongestionEstimator::Estimate(RackId rack, const PortSet& next_hops) {
  Congestion congestion;
  // Beside a slow hop, Route::slow_weight fixes the lower classes' shares, so they cannot balance.
  congestion.uses_probes =
      !IsBesideLowerClasses(next_hops) || !(next_hops & routes_.GetRoute(rack).slow_hops).empty();
  // A periodic probe's queue is read once in each load interval, but must count only once.
  const SwitchLimits& limits = context_.limits;
  const auto probe_weight =
      static_cast<float>(routes_.AreChangesExpedited()
                             ? 1
                             : ToSeconds(limits.load_interval) / ToSeconds(limits.probe_period));
  float shortest_queue = std::numeric_limits<float>::max();
  float lowest_load = std::numeric_limits<float>::max();
  float highest_load = 0;
  ForEachLaneGroup(next_hops, [&](size_t first_port, LaneMask mask) {
    const auto gather = [&](auto get_value) {
      return GatherLanes(first_port, links_.size(), get_value);
    };
    Lanes local{};
    Lanes remote{};
    if (congestion.uses_probes) {
      local = gather([&](size_t port) { return links_[port].load(); });
      remote = gather([&](size_t port) { return routes_.GetAdvertisedLoad(rack, port); });
    } else {
      local = gather([&](size_t port) { return links_[port].GetClassLoad(traffic_class_); });
    }
    const Lanes loads = GetMax(local, remote);
    const Lanes queues = GetMax(GetMax(local - 1, probe_weight * (remote - 1)), 0);
    StoreLanes(&congestion.utilizations[first_port], GetMin(loads, 1));
    StoreLanes(&congestion.queues[first_port], queues);
    lowest_load = ReduceMin(loads, mask, lowest_load);
    highest_load = ReduceMax(loads, mask, highest_load);
    shortest_queue = ReduceMin(queues, mask, shortest_queue);
  });
  congestion.shortest_queue = shortest_queue;
  congestion.lowest_load = lowest_load;
  congestion.highest_load = highest_load;

  float round_trip =
      static_cast<float>(context_.limits.round_trip.count()) * horizons_per_ns_ + shortest_queue;
  if (HasRecentRoundTrips(rack)) {
    round_trip = RefineQueues(rack, next_hops, congestion).value_or(round_trip);
    first_intervals_[rack].reset();
  }
  congestion.gain_factor = 1 / std::max(kMinHorizonRoundTrips * round_trip, 1.0F);
  return congestion;
}

// The hops that have round trips keep their mean queue, and take their differences from the round
// trips. That removes the time that all paths share, and keeps the other hops comparable.
std::optional<float> CongestionEstimator::RefineQueues(RackId rack, const PortSet& next_hops,
                                                       Congestion& congestion) const {
  const std::span<const RoundTripSums> sums = GetSums(rack);
  float total = 0;
  float count = 0;
  float queue_total = 0;
  bool is_limited = routes_.has_jitter();
  ForEachLaneGroup(next_hops, [&](size_t port, LaneMask mask) {
    const Lanes counts = LoadLanes(sums[port / kLaneCount].counts.data(), mask);
    AddLanes(total, LoadLanes(sums[port / kLaneCount].totals.data(), mask));
    AddLanes(count, counts);
    AddLanes(queue_total, counts * LoadLanes(&congestion.queues[port], mask));
    is_limited |=
        HasAnyLane(mask & (LoadLanes(&congestion.utilizations[port]) < kLightUtilization));
  });
  if (count == 0) return std::nullopt;
  const float max_correction = is_limited ? kMaxLightCorrection : std::numeric_limits<float>::max();
  const float shared_time = (total - queue_total) / count;
  float shortest_queue = std::numeric_limits<float>::max();
  ForEachLaneGroup(next_hops, [&](size_t port, LaneMask mask) {
    const RoundTripSums& group = sums[port / kLaneCount];
    const Lanes counts = LoadLanes(group.counts.data());
    const Lanes measured = LoadLanes(group.totals.data()) / GetMax(counts, 1) - shared_time;
    Lanes queues = LoadLanes(&congestion.queues[port]);
    queues = counts > 0 ? queues + ClampMagnitude(measured - queues, max_correction) : queues;
    StoreLanes(&congestion.queues[port], queues);
    shortest_queue = ReduceMin(queues, mask, shortest_queue);
  });
  congestion.shortest_queue = shortest_queue;
  return total / count;
}

}  // namespace suvi
