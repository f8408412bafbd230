#include "emulation/batch_scheduler.h"

#include <algorithm>
#include <utility>

namespace suvi {
namespace {

// Of one core. Beyond it, the loop's own work would delay its input more than batching does.
constexpr double kMaxCpuShare = 0.5;
// Credit and debt are limited to this many intervals. The credit lets a request, its reply and
// their acknowledgments pass an idle switch. The debt keeps a loaded switch on its phases.
constexpr int kMaxBalanceIntervals = 2;
// The wake-up delay of an idle core in a virtual machine stays below this.
constexpr Duration kIdleWakeDelay = std::chrono::microseconds(150);
constexpr int kBusyWakeDelaysPerInterval = 32;
// One stall, however long, moves the mean by at most half of busy_wake_delay_.
constexpr int kWakeDelayHistory = 8;
constexpr int kMaxWakeDelayFactor = 4;

}  // namespace

BatchScheduler::BatchScheduler(Duration interval, size_t port_count, std::vector<double> phases)
    : interval_(interval),
      phases_(std::move(phases)),
      min_cpu_share_(ToSeconds(kWakeUpCost + 2 * static_cast<int>(port_count) * kTransferCost) /
                     ToSeconds(std::max(interval, Duration(1)))),
      busy_wake_delay_(kIdleWakeDelay + interval / kBusyWakeDelaysPerInterval),
      mean_wake_delay_(busy_wake_delay_) {
  if (interval == Duration::zero()) phases_.clear();
}

void BatchScheduler::BeginBatch(TimePoint now, std::optional<Duration> wake_delay) {
  paid_time_ = std::max(GetPaidTime(), now - kMaxBalanceIntervals * interval_);
  is_within_budget_ =
      std::exchange(is_next_batch_allowed_, false) || phases_.empty() || paid_time_ <= now;
  previous_time_ = std::exchange(now_, now);
  cost_ = kWakeUpCost;
  if (wake_delay) {
    const Duration sample = std::min(*wake_delay, kMaxWakeDelayFactor * busy_wake_delay_);
    mean_wake_delay_ += (sample - mean_wake_delay_) / kWakeDelayHistory;
  }
}

TimePoint BatchScheduler::GetPaidTime() const {
  const double headroom =
      ToSeconds(busy_wake_delay_) / ToSeconds(std::max(mean_wake_delay_, Duration(1)));
  const double cpu_share =
      std::max(min_cpu_share_, std::min(min_cpu_share_ * headroom, kMaxCpuShare));
  return std::min(paid_time_ + FromSeconds(ToSeconds(cost_) / cpu_share),
                  now_ + kMaxBalanceIntervals * interval_);
}

TimePoint BatchScheduler::GetNextPhaseTime(double phase, TimePoint time) const {
  const auto offset = std::chrono::duration_cast<Duration>(phase * interval_);
  return time + interval_ - (time.time_since_epoch() + interval_ - offset) % interval_;
}

Duration BatchScheduler::GetSendWait(double phase, TimePoint preferred_time) const {
  if (interval_ == Duration::zero() || (is_within_budget_ && preferred_time <= now_)) return {};
  const TimePoint phase_time = GetNextPhaseTime(phase, previous_time_);
  if (phase_time <= now_) return {};
  return std::clamp(preferred_time, now_ + Duration(1), phase_time) - now_;
}

TimePoint BatchScheduler::GetEarliestTime() const {
  if (is_next_batch_allowed_) return now_;
  TimePoint time = std::clamp(GetPaidTime(), now_, now_ + interval_);
  for (const double phase : phases_) time = std::min(time, GetNextPhaseTime(phase, now_));
  return time;
}

}  // namespace suvi
