#include "daemon/heartbeat_budget.h"

#include <algorithm>
#include <utility>

#include "core/config/switch_config.h"

namespace suvi {
namespace {

// Of the batches' CPU time. Heartbeats take an eighth of it at three times the cores' capacity, and
// more than all of it where the probes alone exceed that capacity.
constexpr double kMaxCpuTimeRatio = 0.5;
// A timely period pays for itself and for one late period.
constexpr double kCreditPerTimelyPeriod = 2;
constexpr double kCostDecay = 7.0 / 8;

}  // namespace

void HeartbeatBudget::RecordRun(const Usage& usage, Duration probe_period) {
  const Usage previous = std::exchange(usage_, usage);
  double period_count = ToSeconds(usage.time - previous.time) / ToSeconds(probe_period);
  if (!is_suspended_) {
    // In a longer gap, the heartbeats were not needed or the process was paused.
    period_count = std::min<double>(period_count, kDeadIntervalPeriods);
    recent_period_count_ = kCostDecay * recent_period_count_ + period_count;
    recent_cpu_time_s_ = kCostDecay * recent_cpu_time_s_ +
                         ToSeconds(usage.heartbeat_cpu_time - previous.heartbeat_cpu_time);
  }
  if (recent_cpu_time_s_ <= 0) return;
  const double earned_s =
      kMaxCpuTimeRatio * ToSeconds(usage.batch_cpu_time - previous.batch_cpu_time);
  const auto timely_count =
      static_cast<double>(usage.timely_period_count - previous.timely_period_count);
  credit_ += earned_s / recent_cpu_time_s_ * recent_period_count_ +
             kCreditPerTimelyPeriod * timely_count - period_count;
  credit_ = std::clamp(credit_, 0.0, kMaxCreditPeriods);
  is_suspended_ = is_suspended_ ? credit_ < kMaxCreditPeriods : credit_ == 0;
}

}  // namespace suvi
