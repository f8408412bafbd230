// Finds the data that a switch sent to a live hop whose own paths all led to switches in unplanned
// pauses, or to silent ones of other machines. SilenceMonitor has the data sent to those switches
// themselves.
#pragma once

#include "lab/check/failover_monitor.h"

namespace suvi {

class PauseMonitor {
 public:
  explicit PauseMonitor(const WatchedFabric& fabric) : fabric_(fabric) {}

  // As FailoverMonitor::Update. `state` has only the logged faults.
  void Update(const FabricState& state, Duration earliest_time, Duration now);
  // `silence_times` are those of SilenceMonitor::ListRemoteSilences.
  void Poll(const FabricState& state, std::map<WireIndex, Duration> silence_times, Duration now);
  // Adds to the `failovers` of `evidence`, which must have those of the logged faults.
  void Finish(FabricEvidence& evidence);

 private:
  void CloseRecords(Duration until);

  const WatchedFabric& fabric_;
  // When each paused switch stopped.
  std::map<SwitchId, Duration> pause_times_;
  std::map<WireIndex, Duration> silence_times_;
  // Exists while a switch is paused or silent.
  std::optional<FailoverMonitor> failover_;
  Duration poll_time_{};
  Duration update_time_{};
  std::vector<FailoverRecord> records_;
};

}  // namespace suvi
