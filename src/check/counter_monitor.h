// Measures what the switches' counters gain during a run, and how late the switches run.
#pragma once

#include "check/watched_fabric.h"

namespace suvi {

class CounterMonitor {
 public:
  // `state` has the switches that are dead or paused at the start.
  CounterMonitor(const WatchedFabric& fabric, const FabricState& state);

  void HandleEvent(SwitchId id, const Event& event);
  // Needs the faults and the duration of `evidence`.
  void Finish(const FabricState& state, FabricEvidence& evidence) const;

 private:
  [[nodiscard]] SwitchTotals ReadTotals(SwitchId id, const FabricState& state) const;
  [[nodiscard]] uint64_t ReadProbeBytes(WireIndex wire) const;

  const WatchedFabric& fabric_;
  // In the order of WatchedFabric::switches and WatchedFabric::wires.
  std::vector<SwitchTotals> initial_totals_;
  std::vector<uint64_t> initial_probe_bytes_;
  // Every stall that a switch reported, planned pauses included.
  std::vector<UnplannedPause> stalls_;
};

}  // namespace suvi
