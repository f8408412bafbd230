// Reads from the wires when a switch did not run, and when a link's round trips were long.
#pragma once

#include "lab/check/watched_fabric.h"

namespace suvi {

class DelayMonitor {
 public:
  explicit DelayMonitor(const WatchedFabric& fabric);

  // `faults` is the log so far.
  void Poll(std::span<const FaultRecord> faults);
  // Needs the faults and the duration of `evidence`.
  void Finish(FabricEvidence& evidence);

 private:
  struct Cursors {
    uint64_t gap = 0;
    uint64_t late_echo = 0;
  };

  [[nodiscard]] Interval GetRunInterval(TimePoint begin, TimePoint end) const;
  // The oldest unanswered probe on `wire` waited for its echo during `wait`, of which the
  // neighbor held it for `hold_time`.
  void AddLateEcho(WireIndex wire, Interval wait, Duration hold_time,
                   std::span<const FaultRecord> faults);

  const WatchedFabric& fabric_;
  std::vector<Cursors> cursors_;  // Indexed by SwitchId.
  // Indexed by SwitchId: the gaps in the service of its wires, planned ones included.
  std::vector<std::vector<Interval>> gaps_;
  std::vector<std::vector<LinkDelay>> delays_;  // Indexed by WireIndex.
};

}  // namespace suvi
