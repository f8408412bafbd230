#pragma once

#include "base/units.h"

namespace suvi {

// Decides whether a switch can afford the heartbeats that keep the links of late batches up; see
// journal/control-budget.md.
//
// Only the batches earn credit: by the CPU time that they get, and by being on time, which shows
// that none is missing. So the budget follows the CPU time that exists, whatever limits it.
//
// Heartbeats at less than their full rate keep no link up, and still cost CPU time. They are
// therefore *suspended* once the credit is spent, and until it is full again. Meanwhile they are
// charged what they would have cost, so they return only when the switch can sustain them.
class HeartbeatBudget {
 public:
  // Totals since the switch has started.
  struct Usage {
    TimePoint time;
    Duration batch_cpu_time{};
    Duration heartbeat_cpu_time{};
    // Probe periods in which the batches were not late.
    uint64_t timely_period_count = 0;
  };

  // The credit of a switch without any batch lasts this long. Its neighbors avoid it by then.
  static constexpr double kMaxCreditPeriods = 32;

  explicit HeartbeatBudget(const Usage& usage) : usage_(usage) {}

  [[nodiscard]] bool is_suspended() const { return is_suspended_; }
  // While they are suspended: whether the batches have paid for all runs, which then send streams.
  [[nodiscard]] bool CanAffordRun() const { return debt_ == Duration::zero(); }
  // Call it after each wake-up of the heartbeats' thread.
  void RecordRun(const Usage& usage, Duration probe_period);

 private:
  Usage usage_;
  // In probe periods with heartbeats.
  double credit_ = kMaxCreditPeriods;
  // Sums that decay with each run that was not suspended.
  double recent_cpu_time_s_ = 0;
  double recent_period_count_ = 0;
  // The CPU time of the current suspension that the batches have yet to pay for.
  Duration debt_{};
  bool is_suspended_ = false;
};

}  // namespace suvi
