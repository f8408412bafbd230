#include "daemon/io/tap_pacer.h"

#include <bit>
#include <system_error>

namespace suvi {
namespace {

// A backlog is long if it lasts this many intervals. The rest of a short one keeps the link busy
// until the lane has its full rate again.
constexpr uint64_t kLongIntervalCount = 4;
// It also exceeds this fraction of the limit, which all other lanes together thus stay below.
constexpr uint64_t kLongBacklogDivisor = 4 * kLaneCount;
// In bytes a second. A lane gets a new rate only after its last packet's time at the former one,
// and HeldFragments waits 5 s for the rest of a datagram.
constexpr double kMinRate = 32 << 10;

// Rates of zero are unknown.
size_t SumSlowedBacklogs(const PerLane<LaneLoad>& loads, const PerLane<uint32_t>& rates) {
  size_t backlog = 0;
  for (size_t index = 0; index < kLaneCount; ++index) {
    if (rates[index] != 0 && rates[index] != kUnlimitedLaneRate) backlog += loads[index].backlog;
  }
  return backlog;
}

}  // namespace

void LaneRatePolicy::Update(const PerLane<LaneLoad>& loads, TimePoint now) {
  size_t backlog = 0;
  for (const LaneLoad& load : loads) backlog += load.backlog;
  const bool is_near_limit = backlog - SumSlowedBacklogs(loads, rates_) >= backlog_limit_ / 2;
  const double elapsed_s = ToSeconds(now - std::exchange(update_time_, now));
  for (size_t index = 0; index < kLaneCount; ++index) {
    const LaneLoad& load = loads[index];
    const LaneLoad former = std::exchange(loads_[index], load);
    // A backlog that began within the interval has no rate yet.
    const bool is_long = std::min(load.backlog, former.backlog) >
                         kLongIntervalCount * (load.taken_charge - former.taken_charge) +
                             backlog_limit_ / kLongBacklogDivisor;
    if (!is_long) {
      rates_[index] = kUnlimitedLaneRate;
    } else if (is_near_limit || rates_[index] != kUnlimitedLaneRate) {
      // A power of two seldom changes.
      const double rate =
          0.75 * static_cast<double>(load.taken_size - former.taken_size) / elapsed_s;
      rates_[index] =
          std::bit_floor(static_cast<uint32_t>(std::clamp<double>(rate, kMinRate, INT32_MAX)));
    }
  }
}

size_t TapPacer::Poll(const PerLane<LaneLoad>& loads, TimePoint now) {
  if (now >= policy_.update_time() + LaneRatePolicy::kInterval) policy_.Update(loads, now);
  const auto set_rates = [this, rates = policy_.rates()] {
    try {
      for (size_t index = 0; index < kLaneCount; ++index) {
        if (rates[index] != device_rates_[index])
          SetLaneRate(socket_, address_, index, rates[index]);
      }
    } catch (const std::system_error&) {
      // The device is gone, or has other qdiscs. The port's store then bounds the backlog.
    }
    return rates;
  };
  if (const auto rates = task_.Poll(/*needs_run=*/false, set_rates)) device_rates_ = *rates;
  if (!task_.is_running()) task_.Poll(policy_.rates() != device_rates_, set_rates);
  // The kernel opens a lane before the task's result arrives.
  return std::min(SumSlowedBacklogs(loads, device_rates_),
                  SumSlowedBacklogs(loads, policy_.rates()));
}

}  // namespace suvi
