#include "scheduler/batch_scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace suvi {
namespace {

// Measured on a virtual machine.
constexpr Duration kWakeUpCost = std::chrono::microseconds(20);
constexpr Duration kTransferCost = std::chrono::microseconds(8);
// Of full_cpu_share_. It is low enough that a switch whose ports are all busy stays on its phases.
constexpr double kMinBudgetFraction = 0.4;
// This utilization of the ports halves the budget. Queues then outweigh what batching adds.
constexpr double kHalvingLoad = 0.04;
// Above it a busy machine needs the CPU time that phases cost. GetLoad is read just after a batch's
// transfers, so this is a utilization of about 75%.
constexpr double kMaxPhasedLoad = 0.9;
// Of one core. Beyond it, the loop's own work would delay its input more than batching does.
constexpr double kMaxCpuShare = 0.5;
// Credit and debt are limited to this many intervals. The credit lets a request, its reply and
// their acknowledgments pass an idle switch. The debt keeps a loaded switch on its phases, and
// grows with a longer cycle.
constexpr int kMaxBalanceIntervals = 2;
// The wake-up delay of an idle core in a virtual machine stays below this.
constexpr Duration kIdleWakeDelay = std::chrono::microseconds(150);
constexpr int kBusyWakeDelaysPerInterval = 32;
// One stall, however long, moves the mean by at most half of busy_wake_delay_.
constexpr int kWakeDelayHistory = 8;
constexpr int kMaxWakeDelayFactor = 4;
// A wake-up that is later than this part of an interval misses the next tier's phase.
constexpr int kMaxPhaseDelaysPerInterval = 4;

Duration GetMaxPhaseDelay(Duration interval) {
  return kIdleWakeDelay + interval / kMaxPhaseDelaysPerInterval;
}

}  // namespace

BatchScheduler::BatchScheduler(Duration interval, std::vector<Rate> port_rates,
                               const BatchCycle& cycle)
    : port_rates_(std::move(port_rates)) {
  SetCycle(cycle);
  SetInterval(interval);
}

void BatchScheduler::SetCycle(const BatchCycle& cycle) {
  cycle_interval_count_ = cycle.interval_count;
  is_staged_ = cycle.is_staged;
  phases_.clear();
  for (const Phase& phase : cycle.phases) phases_.push_back({phase});
}

void BatchScheduler::SetInterval(Duration interval) {
  interval_ = interval;
  full_cpu_share_ =
      ToSeconds(kWakeUpCost + 2 * static_cast<int>(port_rates_.size()) * kTransferCost) /
      ToSeconds(std::max(interval, Duration(1)));
  mean_wake_delay_ = busy_wake_delay_ = kIdleWakeDelay + interval / kBusyWakeDelaysPerInterval;
  interval_byte_count_ = 0;
  for (const Rate rate : port_rates_) interval_byte_count_ += 2 * rate.GetBytesIn(interval);
}

double BatchScheduler::GetLoad() const {
  return recent_byte_count_ / std::max(kMaxBalanceIntervals * interval_byte_count_, 1.0);
}

bool BatchScheduler::IsSaturated() const {
  if (mean_long_wake_delay_ >= GetMaxPhaseDelay(interval_)) return true;
  // Leaving the phases saves little in a staggered cycle, and nothing if there is only one.
  return !is_staggered() && phases_.size() > 1 && mean_wake_delay_ > busy_wake_delay_ &&
         GetLoad() > kMaxPhasedLoad;
}

bool BatchScheduler::UsesPhases() const {
  return is_staged_ && interval_ > Duration::zero() && (is_staggered() || !IsSaturated());
}

void BatchScheduler::UpdatePhases() {
  if (interval_ == Duration::zero()) return;
  const Duration cycle = GetCycleDuration();
  const auto to_duration = [&](double intervals) {
    return std::chrono::round<Duration>(intervals * interval_);
  };
  for (auto& [phase, nominal_time, time, is_due] : phases_) {
    is_due = time <= now_;
    if (!is_due) continue;
    const Duration offset = to_duration(phase.offset);
    const TimePoint start_time = std::max(now_, nominal_time);
    nominal_time =
        start_time + cycle - (start_time.time_since_epoch() + cycle - offset % cycle) % cycle;
    time = nominal_time;
    // Rounding the sum gives exactly the time of the phase that this one joins.
    if (IsSaturated()) time += to_duration(phase.offset - phase.advance) - offset;
  }
}

void BatchScheduler::BeginBatch(TimePoint now, std::optional<Duration> wake_delay) {
  const Duration max_balance = kMaxBalanceIntervals * interval_;
  paid_time_ = std::max(GetPaidTime(), now - max_balance);
  // The state that chose this batch's time also decides which ports send in it.
  are_all_ports_open_ =
      std::exchange(is_next_batch_allowed_, false) || !UsesPhases() || paid_time_ <= now;
  const Duration elapsed = now - std::exchange(now_, now);
  UpdatePhases();
  transfer_count_ = 0;
  recent_byte_count_ *=
      std::exp(-ToSeconds(elapsed) / ToSeconds(std::max(max_balance, Duration(1))));
  if (!wake_delay) return;
  const auto add_sample = [&](Duration& mean, Duration limit) {
    mean += (std::min(*wake_delay, limit) - mean) / kWakeDelayHistory;
  };
  add_sample(mean_wake_delay_, kMaxWakeDelayFactor * busy_wake_delay_);
  add_sample(mean_long_wake_delay_, 2 * GetMaxPhaseDelay(interval_));
}

TimePoint BatchScheduler::GetPaidTime() const {
  const double headroom =
      ToSeconds(busy_wake_delay_) / ToSeconds(std::max(mean_wake_delay_, Duration(1)));
  const double cpu_share =
      std::max(kMinBudgetFraction * full_cpu_share_ / cycle_interval_count_,
               std::min(full_cpu_share_ * headroom, kMaxCpuShare) / (1 + GetLoad() / kHalvingLoad));
  const Duration cost = kWakeUpCost + transfer_count_ * kTransferCost;
  return std::min(paid_time_ + FromSeconds(ToSeconds(cost) / cpu_share),
                  now_ + (kMaxBalanceIntervals - 1 + cycle_interval_count_) * interval_);
}

Duration BatchScheduler::GetSendWait(size_t phase_index, TimePoint preferred_time) const {
  if (interval_ == Duration::zero() || (are_all_ports_open_ && preferred_time <= now_)) return {};
  const PhaseState& state = phases_[phase_index];
  if (state.is_due) return {};
  return std::max(std::min(preferred_time, state.time) - now_, Duration(1));
}

StaggeredWaits BatchScheduler::GetStaggeredWaits(size_t phase_index) const {
  if (!is_staggered() || are_all_ports_open_) return {};
  const PhaseState& state = phases_[phase_index];
  const Duration wait = std::max(state.time - now_, Duration(1));
  return {state.is_due ? Duration::zero() : wait, wait};
}

TimePoint BatchScheduler::GetEarliestTime() const {
  if (is_next_batch_allowed_) return now_;
  const int max_interval_count = are_all_ports_open_ ? 1 : cycle_interval_count_;
  TimePoint time = std::clamp(GetPaidTime(), now_, now_ + max_interval_count * interval_);
  if (!UsesPhases()) return time;
  for (const PhaseState& state : phases_) time = std::min(time, std::max(state.time, now_));
  return time;
}

}  // namespace suvi
