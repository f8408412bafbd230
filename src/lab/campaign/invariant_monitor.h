#pragma once

#include <deque>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Checks, after every batch of every switch, that no copy loops and that no bound is exceeded.
// Throws a Violation otherwise. The fabric must sample every packet on its wires.
class InvariantMonitor {
 public:
  using BatchObserver = std::function<void(const SimulatedSwitch&)>;

  // Becomes the batch observer of `fabric`, and calls `next_observer` unless that is empty.
  explicit InvariantMonitor(SimulatedFabric& fabric, BatchObserver next_observer = {});
  InvariantMonitor(const InvariantMonitor&) = delete;
  InvariantMonitor& operator=(const InvariantMonitor&) = delete;

  // Returns a line for each of the last copies on any wire, with times from `time_zero`.
  [[nodiscard]] std::string FormatRecentCopies(TimePoint time_zero) const;

 private:
  struct WireCopy {
    TimePoint time;
    HeaderSample sample;
  };

  void CheckPath(const SwitchConfig& config, const HeaderSample& sample);

  const SimulatedFabric& fabric_;
  BatchObserver next_observer_;
  std::deque<WireCopy> recent_copies_;
  uint64_t batch_count_ = 0;
  ClassSet used_classes_ = GetClassBit(kDefaultClass);
  std::vector<uint64_t> sample_cursors_;  // By SwitchId.
  // Samples that a batch overwrote in the ring. Each exempts one unconfirmed step.
  std::unordered_map<SwitchLabel, uint64_t> missed_sample_counts_;
  // Hashes of each copy's identity with the switches that the wires have really taken it to.
  std::unordered_set<uint64_t> paths_;
};

}  // namespace suvi
