// Measures what the switches' counters gain during a run, and how late the switches run.
#pragma once

#include <map>

#include "lab/check/watched_fabric.h"

namespace suvi {

class CounterMonitor {
 public:
  // `state` has the switches that are dead or paused at the start.
  CounterMonitor(const WatchedFabric& fabric, const FabricState& state);

  void HandleEvent(SwitchId id, const Event& event);
  // Dates the first packet that each ToR gives up for each reason.
  void PollLosses(Duration now);
  void PollFlowletTables();
  // See EvidenceCollector::RecordActivity.
  void RecordActivity(Duration now);
  // Adds the probes on each wire until the duration of `evidence`.
  void FinishWires(FabricEvidence& evidence) const;
  // Needs the faults and the duration of `evidence`.
  void Finish(const FabricState& state, FabricEvidence& evidence);

 private:
  [[nodiscard]] SwitchTotals ReadTotals(SwitchId id, const FabricState& state) const;
  [[nodiscard]] uint64_t ReadProbeBytes(WireIndex wire) const;

  const WatchedFabric& fabric_;
  // In the order of WatchedFabric::switches and WatchedFabric::wires.
  std::vector<SwitchTotals> initial_totals_;
  std::vector<uint64_t> initial_probe_bytes_;
  uint64_t peak_flowlet_entries_ = 0;
  std::optional<Duration> activity_time_;
  // Each switch's wake-up delays of up to a period, from the start until activity_time_.
  std::vector<Duration> wake_up_delays_;
  // How long each switch has throttled its traffic, by SwitchId: so far, and until activity_time_.
  std::vector<Duration> overload_times_;
  std::vector<Duration> active_overload_times_;
  // Every stall that a switch reports, planned pauses included.
  std::vector<UnplannedPause> stalls_;
  // LossRecord::first_time. It is kOpenEnd from the poll that sees the count until the next one.
  std::map<std::pair<RackId, LossReason>, Duration> first_loss_times_;
};

}  // namespace suvi
