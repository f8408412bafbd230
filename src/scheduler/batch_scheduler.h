#pragma once

#include <optional>
#include <vector>

#include "base/units.h"

namespace suvi {

// Decides when an event loop may run its next batch, like adaptive interrupt coalescing; see
// journal/adaptive-batching.md.
//
// Wake-ups and transfers (datagrams, and reads and writes of host ports) are charged to a budget of
// CPU time. Within the budget, input is handled at once. The budget grows while punctual wake-ups
// show idle cores, and shrinks with the ports' load.
//
// Over the budget, batches run only at fixed phases of each interval, and a port sends only at its
// own phase. The phases count from zero on the local clock, so the processes of one machine can
// take turns in the order in which packets travel, without any coordination. When wake-ups are too
// late to keep that order, or both the ports and the cores are nearly full, there is one batch in
// each interval, which costs least.
class BatchScheduler {
 public:
  // `phases` are fractions of `interval`, in [0, 1). With none, the next batch over the budget runs
  // `interval` after the previous one.
  BatchScheduler(Duration interval, std::vector<Rate> port_rates, std::vector<double> phases);

  [[nodiscard]] Duration interval() const { return interval_; }
  void SetInterval(Duration interval);

  // `wake_delay` is the time by which the batch's timer was late, if a timer started it.
  void BeginBatch(TimePoint now, std::optional<Duration> wake_delay);
  void RecordTransfer(size_t byte_count) {
    ++transfer_count_;
    recent_byte_count_ += static_cast<double>(byte_count);
  }
  // Exempts the next batch from the budget, because this one left input unread.
  void AllowNextBatch() { is_next_batch_allowed_ = true; }

  // Returns zero if a port may send in this batch, and otherwise the least time that it must wait.
  // It may send once in each interval from `phase` on, and also from `preferred_time` on while the
  // budget lasts.
  [[nodiscard]] Duration GetSendWait(double phase, TimePoint preferred_time) const;
  // The earliest start of the next batch, at most `interval` after the start of this one.
  [[nodiscard]] TimePoint GetEarliestTime() const;

 private:
  // The recent utilization of the ports.
  [[nodiscard]] double GetLoad() const;
  [[nodiscard]] bool UsesPhases() const;
  // The first instant after `time` that has `phase`.
  [[nodiscard]] TimePoint GetNextPhaseTime(double phase, TimePoint time) const;
  // When the budget will have paid for all batches so far.
  [[nodiscard]] TimePoint GetPaidTime() const;

  Duration interval_{};
  std::vector<double> phases_;
  std::vector<Rate> port_rates_;
  // The share of a core that one transfer each way on every port in each interval takes.
  double full_cpu_share_ = 0;
  // What all ports carry in both directions in one interval.
  double interval_byte_count_ = 0;
  // At this mean_wake_delay_ the cores count as fully used.
  Duration busy_wake_delay_{};

  TimePoint now_;
  TimePoint previous_time_;
  // GetPaidTime as of the start of this batch, and the transfers since then.
  TimePoint paid_time_;
  int transfer_count_ = 0;
  // Decays with a time constant of kMaxBalanceIntervals.
  double recent_byte_count_ = 0;
  // Of samples up to kMaxWakeDelayFactor times busy_wake_delay_, and of samples up to twice the
  // delay at which phases end.
  Duration mean_wake_delay_{};
  Duration mean_long_wake_delay_{};
  bool is_next_batch_allowed_ = false;
  bool are_all_ports_open_ = true;
};

}  // namespace suvi
