#pragma once

#include <map>

#include "lab/check/evidence.h"
#include "management/launch/fabric.h"

namespace suvi {

// Finds the faults of switch processes, whoever causes them: from the action log, and from the
// kernel's state of each switch that has stopped serving its wires.
class ProcessMonitor {
 public:
  // Create it just before the collector. `fabric` must outlive it.
  ProcessMonitor(const Fabric& fabric, TimePoint start_time)
      : fabric_(fabric), start_time_(start_time) {}

  // Throws OperationError if the fabric is down.
  void Poll();
  // Returns the `process_faults` of EvidenceCollector::Finish.
  [[nodiscard]] std::vector<FaultRecord> ListFaults() const;

 private:
  const Fabric& fabric_;
  const TimePoint start_time_;
  const TimePoint creation_time_ = GetMonotonicTime();
  std::map<SwitchId, SwitchState> states_;
  std::vector<FaultRecord> observed_faults_;
};

}  // namespace suvi
