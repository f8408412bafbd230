#include "transport/congestion_window.h"

#include <algorithm>
#include <cmath>

#include "wire/record.h"

namespace suvi {
namespace {

constexpr double kMinWindowPackets = 1.0 / 8;

// The rate falls by a fifth for each queue_target of excess delay at first, and faster later, so
// that dozens of channels can share a link without a long queue.
constexpr double kLinearSlope = 0.2;
constexpr double kQuadraticSlope = 0.04;
// The part of its distance from the law's value that the window moves in one round trip.
constexpr double kDelayGain = 0.25;

constexpr double kDctcpGain = 1.0 / 8;
// In multiples of queue_target.
constexpr double kDctcpMarkDelay = 2;

}  // namespace

void CongestionWindow::RecordArrivals(uint32_t count, uint8_t queue_delay, TimePoint now,
                                      Duration round_trip) {
  const double relative_delay = static_cast<double>(queue_delay) / kDelayUnitsPerTarget;
  if (law_ == CongestionControl::kDelay) {
    ApplyDelayLaw(count, relative_delay, round_trip);
  } else {
    ApplyDctcpLaw(count, relative_delay > kDctcpMarkDelay, now, round_trip);
  }
  size_ = std::max(size_, packet_size() * kMinWindowPackets);
}

void CongestionWindow::ApplyDelayLaw(uint32_t count, double relative_delay, Duration round_trip) {
  const double excess = relative_delay - 1;
  const double rate_factor =
      std::exp(-excess * (kLinearSlope + kQuadraticSlope * std::max(excess, 0.0)));
  // An acknowledgment frees the window only for the next batch.
  const double target =
      rate_factor * limits_.host_rate.GetBytesIn(round_trip + limits_.batch_interval);
  size_ += kDelayGain * std::min(count * packet_size() / size_, 1.0) * (target - size_);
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
