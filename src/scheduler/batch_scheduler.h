#pragma once

#include <optional>
#include <vector>

#include "base/units.h"

namespace suvi {

// Both are in batch intervals.
struct Phase {
  // From zero on the local clock, modulo the cycle.
  double offset = 0;
  // A saturated loop of a staggered cycle runs the phase this much earlier, together with another.
  double advance = 0;
};

struct BatchCycle {
  // A cycle of more than one interval is *staggered*.
  int interval_count = 1;
  std::vector<Phase> phases;
  // If false, the next batch over the budget runs one interval after the previous one.
  bool is_staged = true;
};

// The time until a phase can send, and until its first occurrence after this batch.
struct StaggeredWaits {
  Duration current{};
  Duration next{};
};

// Decides when an event loop may run its next batch, like adaptive interrupt coalescing; see
// journal/adaptive-batching.md.
//
// Wake-ups and transfers (datagrams, and reads and writes of host ports) are charged to a budget of
// CPU time. Within the budget, input is handled at once. The budget grows while punctual wake-ups
// show idle cores, and shrinks with the ports' load.
//
// Over the budget, batches run only at fixed phases of each cycle, and a port sends only at its
// own phase. The phases count from zero on the local clock, so the processes of one machine can
// take turns in the order in which packets travel, without any coordination. When wake-ups are too
// late to keep that order, or both the ports and the cores are nearly full, the loop is
// *saturated*. It then leaves the phases for one batch in each interval, which costs least. In a
// staggered cycle that would double the datagrams, so it merges phases instead.
class BatchScheduler {
 public:
  BatchScheduler(Duration interval, std::vector<Rate> port_rates, const BatchCycle& cycle);

  [[nodiscard]] Duration interval() const { return interval_; }
  [[nodiscard]] Duration GetCycleDuration() const { return cycle_interval_count_ * interval_; }
  // What all ports carry in both directions in one interval.
  [[nodiscard]] double interval_byte_count() const { return interval_byte_count_; }
  void SetInterval(Duration interval);
  // All phases of `cycle` are due in the next batch.
  void SetCycle(const BatchCycle& cycle);
  void SetPortRates(std::vector<Rate> port_rates) {
    port_rates_ = std::move(port_rates);
    SetInterval(interval());
  }

  // `wake_delay` is the time by which the batch's timer was late, if a timer started it.
  void BeginBatch(TimePoint now, std::optional<Duration> wake_delay);
  void RecordTransfer(size_t byte_count) {
    ++transfer_count_;
    recent_byte_count_ += static_cast<double>(byte_count);
  }
  // Exempts the next batch from the budget, because this one left input unread.
  void AllowNextBatch() { is_next_batch_allowed_ = true; }

  // Returns zero if a port may send in this batch, and otherwise the least time that it must wait.
  // It may send once in each cycle from its phase on, and also from `preferred_time` on while the
  // budget lasts.
  [[nodiscard]] Duration GetSendWait(size_t phase_index, TimePoint preferred_time) const;
  // Both are zero within the budget, and unless the cycle is staggered.
  [[nodiscard]] StaggeredWaits GetStaggeredWaits(size_t phase_index) const;
  // The earliest start of the next batch, at most one cycle after the start of this one, and one
  // interval if this one is within the budget.
  [[nodiscard]] TimePoint GetEarliestTime() const;

 private:
  struct PhaseState {
    Phase phase;
    // The first occurrence after this batch, without and with the advance.
    TimePoint nominal_time;
    TimePoint time;
    // It occurred since the previous batch.
    bool is_due = false;
  };

  [[nodiscard]] bool is_staggered() const { return cycle_interval_count_ > 1; }
  // The recent utilization of the ports.
  [[nodiscard]] double GetLoad() const;
  [[nodiscard]] bool IsSaturated() const;
  [[nodiscard]] bool UsesPhases() const;
  void UpdatePhases();
  // When the budget will have paid for all batches so far.
  [[nodiscard]] TimePoint GetPaidTime() const;

  Duration interval_{};
  int cycle_interval_count_ = 1;
  bool is_staged_ = false;
  std::vector<PhaseState> phases_;
  std::vector<Rate> port_rates_;
  // The share of a core that one transfer each way on every port in each interval takes.
  double full_cpu_share_ = 0;
  double interval_byte_count_ = 0;
  // At this mean_wake_delay_ the cores count as fully used.
  Duration busy_wake_delay_{};

  TimePoint now_;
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
