#pragma once

#include <map>
#include <mutex>

#include "lab/check/evidence_collector.h"
#include "management/launch/fabric.h"

namespace suvi {

// Finds the faults of switch processes, whoever causes them: from the action log, and from the
// kernel's state of each switch that has stopped serving its wires. Thread-safe.
class ProcessMonitor {
 public:
  // `fabric` and `collector` must outlive the monitor. `options` are the collector's, and their
  // initial faults were read from `read_time` on.
  ProcessMonitor(const Fabric& fabric, EvidenceCollector& collector,
                 const CollectorOptions& options, TimePoint read_time);

  // Throws OperationError if the fabric is down.
  void Poll();
  // Reads the state of a local switch at once. Call it just before and after a scheduled fault.
  void PollSwitch(SwitchId id);
  // Returns the `process_faults` of EvidenceCollector::Finish.
  [[nodiscard]] std::vector<FaultRecord> ListFaults() const;

 private:
  struct Observation {
    SwitchState state = SwitchState::kRunning;
    TimePoint time;
    // Of the last process that was seen.
    pid_t pid = 0;
  };

  // The caller holds `mutex_`.
  void ReadState(SwitchId id);

  const Fabric& fabric_;
  EvidenceCollector& collector_;
  const TimePoint start_time_;
  const TimePoint creation_time_ = GetMonotonicTime();
  mutable std::mutex mutex_;
  std::map<SwitchId, Observation> observations_;
  std::vector<FaultRecord> observed_faults_;
};

}  // namespace suvi
