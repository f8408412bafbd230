#include "daemon/heartbeat_budget.h"

#include <algorithm>
#include <utility>

#include "core/link/heartbeat_state.h"

namespace suvi {
namespace {

// Of the batches' CPU time. Heartbeats take an eighth of it at three times the cores' capacity, and
// more than all of it where the probes alone exceed that capacity.
constexpr double kMaxCpuTimeRatio = 0.5;
// The part of it for the streams of a switch whose heartbeats are suspended.
constexpr int kSuspendedCpuTimeDivisor = 32;
// Of the elapsed time. 100 real-time threads on a core can take a quarter of it.
constexpr double kRealTimeFraction = 1.0 / 400;
// A timely period pays for itself and for one late period.
constexpr double kCreditPerTimelyPeriod = 2;
// A thread waits this long, and a quarter of a period, for a CPU quota or share. On cores that are
// only overloaded, it has waited up to 28 ms.
constexpr Duration kMinStarvedWakeDelay = std::chrono::milliseconds(40);
constexpr double kCostDecay = 7.0 / 8;

}  // namespace

void HeartbeatBudget::RecordRun(const Usage& usage, Duration probe_period, Conditions conditions) {
  const Usage previous = std::exchange(usage_, usage);
  double period_count = ToSeconds(usage.time - previous.time) / ToSeconds(probe_period);
  const Duration cpu_time = usage.heartbeat_cpu_time - previous.heartbeat_cpu_time;
  const Duration batch_cpu_time = usage.batch_cpu_time - previous.batch_cpu_time;
  paid_cpu_time_ = usage.batch_cpu_time + kSuspendedCpuTimeDivisor * cpu_time;
  if (!is_suspended_) {
    // In a longer gap, the heartbeats were not needed or the process was paused.
    period_count = std::min<double>(period_count, kDeadIntervalPeriods);
    // Runs that are late save CPU time, but keep no link up.
    recent_period_count_ =
        kCostDecay * recent_period_count_ + std::min<double>(period_count, kHeartbeatPeriods);
    recent_cpu_time_s_ = kCostDecay * recent_cpu_time_s_ + ToSeconds(cpu_time);
  }
  if (recent_cpu_time_s_ <= 0) return;
  double earned_s = kMaxCpuTimeRatio * ToSeconds(batch_cpu_time);
  if (conditions.is_real_time)
    earned_s += kRealTimeFraction * period_count * ToSeconds(probe_period);
  const auto timely_count =
      static_cast<double>(usage.timely_period_count - previous.timely_period_count);
  credit_ += earned_s / recent_cpu_time_s_ * recent_period_count_ +
             kCreditPerTimelyPeriod * timely_count - period_count;
  credit_ = std::clamp(credit_, 0.0, kMaxCreditPeriods);
  // One long wait can be a pause of the process or the machine, after which the batches catch up.
  if (batch_cpu_time > cpu_time) was_starved_ = false;
  if (!conditions.is_real_time && !is_exhausted_ &&
      conditions.wake_delay > std::max(kMinStarvedWakeDelay, probe_period / 4) &&
      std::exchange(was_starved_, true)) {
    credit_ = 0;
  }
  is_exhausted_ = is_exhausted_ ? credit_ < kMaxCreditPeriods : credit_ == 0;
  is_suspended_ =
      is_exhausted_ && !conditions.are_neighbors_timely && (is_suspended_ || credit_ == 0);
}

}  // namespace suvi
