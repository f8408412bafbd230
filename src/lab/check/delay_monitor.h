// Reads from the wires when a switch did not run, and when a link's round trips were long.
#pragma once

#include "lab/check/watched_fabric.h"

namespace suvi {

class DelayMonitor {
 public:
  explicit DelayMonitor(const WatchedFabric& fabric);

  // Call this before `fault` is applied to `state`.
  void HandleFault(const FabricState& state, const Fault& fault, Duration time);
  // `faults` is the log so far.
  void Poll(std::span<const FaultRecord> faults);
  // The part of Poll that FindLastService needs.
  void PollGaps();
  // Returns a time no later than the last batch that switch `id` began before `time`.
  [[nodiscard]] Duration FindLastService(SwitchId id, Duration time) const;
  // Needs the faults and the duration of `evidence`.
  void Finish(FabricEvidence& evidence);
  // Adds the parts from `start_time` on of the gaps that have ended. Needs the faults of
  // `evidence`.
  void AddUnplannedPauses(Duration start_time, FabricEvidence& evidence) const;

 private:
  struct Cursors {
    uint64_t gap = 0;
    uint64_t late_echo = 0;
  };

  [[nodiscard]] Interval GetRunInterval(TimePoint begin, TimePoint end) const;
  void HandleEcho(WireIndex wire, const WireWait& echo, std::span<const FaultRecord> faults);

  void AddGap(SwitchId id, const WireWait& gap);

  const WatchedFabric& fabric_;
  std::vector<Cursors> cursors_;  // Indexed by SwitchId.
  // Indexed by SwitchId: the gaps in the service of its wires, planned ones included.
  std::vector<std::vector<UnplannedPause>> gaps_;
  std::vector<Duration> longest_sleeps_;
  std::vector<std::vector<LinkDelay>> delays_;  // Indexed by WireIndex.
  // Indexed by WireIndex: when the last logged failure of its link ended.
  std::vector<Duration> repair_times_;
};

}  // namespace suvi
