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
      traffic_class_(traffic_class),
      first_intervals_(context.config.addresses.rack_count()),
      // Only a ToR measures round trips.
      sum_memory_((context.config.is_tor() ? MemoryMap::CreateSparse : MemoryMap::CreateAnonymous)(
          (first_intervals_.size() * links.size() + 1) * sizeof(RoundTripSum))) {}

bool CongestionEstimator::HasRecentRoundTrips(RackId rack) const {
  const std::optional<uint32_t>& first_interval = first_intervals_[rack];
  return first_interval &&
         context_.load_interval_index - *first_interval <= kMaxRoundTripAgeIntervals;
}

void CongestionEstimator::RecordRoundTrip(RackId rack, PortIndex port, Duration round_trip) {
  // Its long round trip is no queue, and Route::slow_weight has that cost already.
  if (routes_.GetRoute(rack).slow_hops.contains(port)) return;
  const std::span<RoundTripSum> sums = GetSums(rack);
  if (!HasRecentRoundTrips(rack)) {
    std::fill(sums.begin(), sums.end(), RoundTripSum{});
    first_intervals_[rack] = context_.load_interval_index;
  }
  sums[port].total += static_cast<float>(round_trip.count()) * horizons_per_ns_;
  ++sums[port].count;
}

bool CongestionEstimator::IsBesideLowerClasses(PortSet next_hops) const {
  float excess = 0;
  for (const PortIndex port : next_hops) {
    excess += links_[port].GetLowerUtilization(traffic_class_) -
              kMinLowerClassFraction * links_[port].utilization();
  }
  return excess > 0;
}

Congestion CongestionEstimator::Estimate(RackId rack, PortSet next_hops) {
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
  for (const PortIndex port : next_hops) {
    const float local =
        congestion.uses_probes ? links_[port].load() : links_[port].GetClassLoad(traffic_class_);
    const float remote = congestion.uses_probes ? routes_.GetAdvertisedLoad(rack, port) : 0;
    const float load = std::max(local, remote);
    lowest_load = std::min(lowest_load, load);
    highest_load = std::max(highest_load, load);
    congestion.utilizations[port] = std::min(load, 1.0F);
    congestion.queues[port] = std::max({local - 1, probe_weight * (remote - 1), 0.0F});
    shortest_queue = std::min(shortest_queue, congestion.queues[port]);
  }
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

void CongestionEstimator::PrefetchState(RackId rack, PortSet next_hops) const {
  PrefetchObject(first_intervals_[rack]);
  for (const PortIndex port : next_hops) routes_.PrefetchLoad(rack, port);
}

// The hops that have round trips keep their mean queue, and take their differences from the round
// trips. That removes the time that all paths share, and keeps the other hops comparable.
std::optional<float> CongestionEstimator::RefineQueues(RackId rack, PortSet next_hops,
                                                       Congestion& congestion) const {
  const std::span<const RoundTripSum> sums = GetSums(rack);
  RoundTripSum all{};
  float queue_total = 0;
  float max_correction =
      routes_.has_jitter() ? kMaxLightCorrection : std::numeric_limits<float>::max();
  for (const PortIndex port : next_hops) {
    all.total += sums[port].total;
    all.count += sums[port].count;
    queue_total += sums[port].count * congestion.queues[port];
    if (congestion.utilizations[port] < kLightUtilization) max_correction = kMaxLightCorrection;
  }
  if (all.count == 0) return std::nullopt;
  const float shared_time = (all.total - queue_total) / all.count;
  congestion.shortest_queue = std::numeric_limits<float>::max();
  for (const PortIndex port : next_hops) {
    float& queue = congestion.queues[port];
    if (sums[port].count > 0) {
      const float measured = sums[port].total / sums[port].count - shared_time;
      queue += std::clamp(measured - queue, -max_correction, max_correction);
    }
    congestion.shortest_queue = std::min(congestion.shortest_queue, queue);
  }
  return all.total / all.count;
}

}  // namespace suvi
