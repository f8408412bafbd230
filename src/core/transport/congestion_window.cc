#include "core/transport/congestion_window.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "core/wire/record.h"

namespace suvi {
namespace {

constexpr double kMinWindowPackets = 1.0 / 8;

// The logarithm of the rate as a function of the queue delay, in multiples of queue_target. The
// rate is the line rate at kLineRateDelay, and twice that without a queue, so that delayed
// acknowledgments do not hold a channel back. Above, it falls slowly at first: noise in the delay
// then costs little fairness, and the queues differ enough to steer the shares. From kSteepDelay on
// it falls fast, so that dozens of channels fit into a short queue.
constexpr double kLineRateDelay = 0.25;
constexpr double kIdleSlope = std::numbers::ln2 / kLineRateDelay;
constexpr double kLinearSlope = 0.08;
constexpr double kSteepDelay = 4.25;
constexpr double kQuadraticSlope = 0.1;
// A window that is not in use keeps at most this multiple of the law's value.
constexpr double kMaxUnusedFactor = 1.5;
// For each arrival. After a long queue the round trip's estimate, and so the law's value, is far
// too high.
constexpr double kMaxGrowthPackets = 2;

// Of a backlog's window in one round trip, and so of the queue that it builds before a report.
constexpr double kMaxBacklogGrowth = 0.25;

constexpr double kDctcpGain = 1.0 / 8;
// In multiples of queue_target.
constexpr double kDctcpMarkDelay = 2;

}  // namespace

void CongestionWindow::RecordArrivals(uint32_t count, uint8_t queue_delay, TimePoint now,
                                      Duration round_trip) {
  if (std::exchange(is_initial_, false)) size_ = GetInitialSize();
  const double relative_delay = static_cast<double>(queue_delay) / kDelayUnitsPerTarget;
  if (law_ == CongestionControl::kDelay) {
    ApplyDelayLaw(count, relative_delay, round_trip);
  } else {
    ApplyDctcpLaw(count, relative_delay > kDctcpMarkDelay, now, round_trip);
  }
  ApplyFloor();
  // A pause was computed for a queue that has drained since.
  if (size_ >= packet_size()) pacing_time_ = pause_start_ = pause_end_ = {};
}

void CongestionWindow::RecordBacklogArrivals(uint32_t count, uint8_t queue_delay, TimePoint now,
                                             Duration round_trip) {
  const double max_size =
      size_ + kMaxBacklogGrowth * std::min(count * packet_size(), std::max(size_, packet_size()));
  RecordArrivals(count, queue_delay, now, round_trip);
  size_ = std::min(size_, max_size);
}

void CongestionWindow::RecordLoss(size_t byte_count, bool is_persistent) {
  const auto bytes = static_cast<double>(byte_count);
  is_initial_ = false;
  const double lost_fraction = bytes / std::max(size_, in_flight_ + bytes);
  size_ *= 1 - lost_fraction / 2;
  if (is_persistent) size_ = std::min(size_, packet_size());
  ApplyFloor();
}

void CongestionWindow::ApplyFloor() { size_ = std::max(size_, packet_size() * kMinWindowPackets); }

void CongestionWindow::ApplyDelayLaw(uint32_t count, double relative_delay, Duration round_trip) {
  const double excess = relative_delay - kLineRateDelay;
  const double steep_excess = std::max(relative_delay - kSteepDelay, 0.0);
  const double rate_factor = std::exp(-excess * (excess < 0 ? kIdleSlope : kLinearSlope) -
                                      kQuadraticSlope * steep_excess * steep_excess);
  const double target = rate_factor * limits_.host_rate.GetBytesIn(round_trip);
  size_ = std::min(size_, std::max(kMaxUnusedFactor * target, in_flight_));

  // If all windows grow by 1%, the queue grows by 1% of the round trip, and `target` falls by
  // loop_gain percent. Dividing by it makes each round trip one step of Newton's method.
  // A path without a queue has no such loop, and a long one must not fill more slowly for it.
  double targets_per_loop =
      ToSeconds(std::min(round_trip, limits_.round_trip)) / ToSeconds(limits_.queue_target);
  if (relative_delay > 1) {
    // The time in queues shows whether the bottleneck is a long link, which has a longer target.
    const Duration nominal_round_trip = delay_.GetNominalRoundTrip();
    const double target_scale =
        std::clamp(ToSeconds(round_trip - nominal_round_trip) / relative_delay /
                       ToSeconds(limits_.queue_target),
                   1.0, ToSeconds(nominal_round_trip) / ToSeconds(limits_.round_trip));
    targets_per_loop = ToSeconds(round_trip) / ToSeconds(limits_.queue_target) / target_scale;
  }
  const double loop_gain = (kLinearSlope + 2 * kQuadraticSlope * steep_excess) * targets_per_loop;
  const auto get_step = [&](double round_size) {
    return std::min(count * packet_size() / round_size, 1.0) / (1 + loop_gain);
  };
  if (target >= size_) {
    size_ +=
        std::min(get_step(size_) * (target - size_), kMaxGrowthPackets * count * packet_size());
  } else {
    // Far above `target`, loop_gain is in the hundreds, and only a step in the logarithm shrinks
    // the window by more than a percent. What a larger window sent is still one round trip.
    size_ *= std::pow(target / size_, get_step(std::max(size_, in_flight_)));
  }
}

void CongestionWindow::ApplyDctcpLaw(uint32_t count, bool is_marked, TimePoint now,
                                     Duration round_trip) {
  DctcpState& state = dctcp_;
  state.arrival_count += count;
  if (is_marked) state.marked_count += count;
  const bool is_first_mark = is_marked && !state.has_just_shrunk;
  if (now < state.round_end && !is_first_mark) return;

  state.marked_fraction +=
      kDctcpGain * (state.marked_count / state.arrival_count - state.marked_fraction);
  state.has_just_shrunk = state.marked_count > 0;
  if (state.has_just_shrunk) {
    // A window that was not used up says nothing about the path.
    const double used = std::min(size_, std::max(state.peak_in_flight, packet_size()));
    size_ = used * (1 - state.marked_fraction / 2);
    state.is_in_slow_start = false;
  } else if (state.peak_in_flight >= size_) {
    size_ += state.is_in_slow_start ? size_ : std::min(packet_size(), size_ / 2);
  }
  state.round_end = now + round_trip;
  state.arrival_count = 0;
  state.marked_count = 0;
  state.peak_in_flight = in_flight_;
}

}  // namespace suvi
