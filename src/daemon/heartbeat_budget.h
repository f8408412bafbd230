#pragma once

#include "base/units.h"

namespace suvi {

// Decides whether a switch can afford the heartbeats that keep the links of late batches up; see
// journal/control-budget.md.
//
// Credit comes from the CPU time that the heartbeats are charged to. An ordinary thread shares the
// batches' quota and scheduler group, so the batches earn it: by the CPU time that they get, and by
// being on time, which shows that none is missing. A real-time thread is charged to neither, so it
// also earns a part of the elapsed time. If an ordinary thread itself keeps waiting for CPU time,
// none is left to share, and its credit ends at once.
//
// The budget is *exhausted* once the credit is spent, and until it is full again. The thread then
// preempts no batch. That suffices for a switch that alone is late. If its neighbors are late too,
// all their heartbeats together could take the batches' time, and at less than their full rate they
// keep no link up. They are therefore *suspended*, and meanwhile charged what they would have cost,
// so they return only when the switch can sustain them.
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

  // As of one run.
  struct Conditions {
    // The thread has a real-time policy whenever it preempts.
    bool is_real_time = false;
    // See HeartbeatAgent::AreLocalNeighborsTimely.
    bool are_neighbors_timely = false;
    // From the time for which the run was scheduled until it began.
    Duration wake_delay{};
  };

  // The credit of a switch without any batch lasts this long. Its neighbors avoid it by then.
  static constexpr double kMaxCreditPeriods = 32;

  explicit HeartbeatBudget(const Usage& usage) : usage_(usage) {}

  [[nodiscard]] bool is_exhausted() const { return is_exhausted_; }
  [[nodiscard]] bool is_suspended() const { return is_suspended_; }
  // While they are suspended: the batches' CPU time that pays for the last run, and so permits the
  // next one. Those send only streams.
  [[nodiscard]] Duration paid_cpu_time() const { return paid_cpu_time_; }
  // Static, because the batches' thread decides this from its copy of paid_cpu_time().
  [[nodiscard]] static bool CanAffordRun(Duration batch_cpu_time, Duration paid_cpu_time) {
    return batch_cpu_time >= paid_cpu_time;
  }
  // Call it after each wake-up of the heartbeats' thread.
  void RecordRun(const Usage& usage, Duration probe_period, Conditions conditions);

 private:
  Usage usage_;
  // In probe periods with heartbeats.
  double credit_ = kMaxCreditPeriods;
  // Sums that decay with each run that was not suspended.
  double recent_cpu_time_s_ = 0;
  double recent_period_count_ = 0;
  Duration paid_cpu_time_{};
  // Since the batches have last run.
  bool was_starved_ = false;
  bool is_exhausted_ = false;
  bool is_suspended_ = false;
};

}  // namespace suvi
