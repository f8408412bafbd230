#include "scheduler/long_cycle_control.h"

#include <algorithm>
#include <utility>

namespace suvi {
namespace {

// The mean wake-up delay is a shortage from the same part of an interval at which BatchScheduler
// leaves the phases. One stall, however long, is none, but two late wake-ups in a row can be.
constexpr int kMaxWakeDelaysPerInterval = 4;
constexpr int kWakeDelayHistory = 4;
constexpr int kMaxWakeDelayFactor = 3;
constexpr int kWindowIntervals = 16;
// In long cycles.
constexpr int kRateHistory = 16;
// A failed try costs about three intervals of overload.
constexpr int kMaxPunctualWindowCount = 16;
// The long cycle saves about a quarter of the CPU time.
constexpr double kReturnLoadFraction = 0.75;
// A shortage below this load has another cause than traffic, such as the fabric's start.
constexpr double kMinLoad = 0.1;
// One neighbor that is late alone must not delay the others' packets.
constexpr size_t kMinRequestCount = 2;

}  // namespace

LongCycleControl::LongCycleControl(const SwitchConfig& config) : is_tor_(config.tier == 0) {
  size_t port_count = 0;
  for (size_t port = 0; port < config.ports.size(); ++port) {
    if (!(is_tor_ ? config.ports[port].is_uplink : config.ports[port].is_downlink)) continue;
    ++port_count;
    followed_ports_.Assign(port, !config.IsRemote(port));
  }
  min_request_count_ = std::max(is_tor_ ? port_count / 2 + 1 : port_count / 4, kMinRequestCount);
}

void LongCycleControl::BeginBatch(TimePoint now, const BatchScheduler& batches,
                                  std::optional<Duration> wake_delay, PortSet requesting_ports) {
  const Duration interval = batches.interval();
  is_following_ = (requesting_ports & followed_ports_).size() >= min_request_count_;
  const Duration max_delay = interval / kMaxWakeDelaysPerInterval;
  if (wake_delay) {
    const Duration sample = std::min(*wake_delay, kMaxWakeDelayFactor * max_delay);
    mean_wake_delay_ += (sample - mean_wake_delay_) / kWakeDelayHistory;
  }
  const bool is_late = mean_wake_delay_ > max_delay;
  if (is_late) punctual_window_count_ = 0;
  UpdateDraining(now, interval, is_late);
  const double interval_count = ToSeconds(now - window_start_time_) / ToSeconds(interval);
  if (is_short_of_cpu_ ? interval_count < kWindowIntervals : !is_late) return;
  if (std::exchange(is_short_of_cpu_, true)) {
    const double capacity = std::max(interval_count * batches.interval_byte_count(), 1.0);
    EndWindow(static_cast<double>(window_byte_count_) / capacity, is_late);
  } else {
    initial_load_.reset();
  }
  window_start_time_ = now;
  window_byte_count_ = 0;
}

void LongCycleControl::UpdateDraining(TimePoint now, Duration interval, bool is_late) {
  const Duration elapsed = now - cycle_start_time_;
  // A long cycle's batch can follow a late one by less than two intervals.
  if (4 * elapsed < 7 * interval) return;
  const double rate = static_cast<double>(std::exchange(cycle_byte_count_, 0)) / ToSeconds(elapsed);
  is_draining_ = !is_late && rate < kReturnLoadFraction * mean_rate_;
  mean_rate_ += (rate - mean_rate_) / kRateHistory;
  cycle_start_time_ = now;
}

void LongCycleControl::EndWindow(double load, bool is_late) {
  if (!initial_load_) initial_load_ = load;
  is_short_of_cpu_ = is_late || (load >= std::max(kReturnLoadFraction * *initial_load_, kMinLoad) &&
                                 ++punctual_window_count_ < kMaxPunctualWindowCount);
}

}  // namespace suvi
