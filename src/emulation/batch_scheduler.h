#pragma once

#include <optional>
#include <vector>

#include "base/units.h"

namespace suvi {

// Decides when an event loop may run its next batch, like adaptive interrupt coalescing; see
// journal/adaptive-batching.md.
//
// Wake-ups and transfers (datagrams, and reads and writes of host ports) are charged to a budget of
// CPU time. Within the budget, input is handled at once. The budget is never less than one transfer
// each way on every port in each interval, and grows while punctual wake-ups show idle cores.
//
// Over the budget, batches run only at fixed phases of each interval, and a port sends only at its
// own phase. The phases count from zero on the local clock, so the processes of one machine can
// take turns in the order in which packets travel, without any coordination.
class BatchScheduler {
 public:
  // `phases` are fractions of `interval`, in [0, 1). With none, the next batch over the budget runs
  // `interval` after the previous one.
  BatchScheduler(Duration interval, size_t port_count, std::vector<double> phases);

  // `wake_delay` is the time by which the batch's timer was late, if a timer started it.
  void BeginBatch(TimePoint now, std::optional<Duration> wake_delay);
  void RecordTransfer(size_t byte_count) {
    cost_ += kTransferCost + Duration(byte_count / kBytesPerNanosecond);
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
  // Measured on a virtual machine. Only their ratios and kMaxCpuShare depend on the hardware.
  static constexpr Duration kWakeUpCost = std::chrono::microseconds(20);
  static constexpr Duration kTransferCost = std::chrono::microseconds(8);
  static constexpr size_t kBytesPerNanosecond = 2;

  // The first instant after `time` that has `phase`.
  [[nodiscard]] TimePoint GetNextPhaseTime(double phase, TimePoint time) const;
  // When the budget will have paid for all batches so far.
  [[nodiscard]] TimePoint GetPaidTime() const;

  Duration interval_;
  std::vector<double> phases_;
  double min_cpu_share_;
  // At this mean_wake_delay_ the cores count as fully used.
  Duration busy_wake_delay_;

  TimePoint now_;
  TimePoint previous_time_;
  // GetPaidTime as of the start of this batch, and the cost since then.
  TimePoint paid_time_;
  Duration cost_{};
  Duration mean_wake_delay_;
  bool is_next_batch_allowed_ = false;
  bool is_within_budget_ = true;
};

}  // namespace suvi
