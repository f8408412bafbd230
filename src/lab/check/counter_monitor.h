// Measures what the switches' counters gain during a run, and how late the switches run.
#pragma once

#include "lab/check/watched_fabric.h"

namespace suvi {

class CounterMonitor {
 public:
  // `state` has the switches that are dead or paused at the start.
  CounterMonitor(const WatchedFabric& fabric, const FabricState& state);

  void HandleEvent(SwitchId id, const Event& event);
  // Looks for switches that `state` takes for running and that send nothing.
  void Poll(const FabricState& state, Duration now);
  // See EvidenceCollector::RecordActivity.
  void RecordActivity(Duration now);
  // Needs the faults and the duration of `evidence`.
  void Finish(const FabricState& state, FabricEvidence& evidence);

 private:
  // A switch's first wire sent no datagram between two polls at these times.
  struct Silence {
    uint64_t datagram_count = 0;
    Duration begin{};
    Duration end{};
  };

  // Counts a long silence as a stall until `end`. A switch reports its own stalls when it wakes, so
  // this is for one that was killed, or is still stopped.
  void EndSilence(SwitchId id, Duration end);
  [[nodiscard]] SwitchTotals ReadTotals(SwitchId id, const FabricState& state) const;
  [[nodiscard]] uint64_t ReadProbeBytes(WireIndex wire) const;

  const WatchedFabric& fabric_;
  // In the order of WatchedFabric::switches and WatchedFabric::wires.
  std::vector<SwitchTotals> initial_totals_;
  std::vector<uint64_t> initial_probe_bytes_;
  std::optional<Duration> activity_time_;
  // Each switch's wake-up delays of up to a period, from the start until activity_time_.
  std::vector<Duration> wake_up_delays_;
  // How long each switch has throttled its traffic, by SwitchId: so far, and until activity_time_.
  std::vector<Duration> overload_times_;
  std::vector<Duration> active_overload_times_;
  std::vector<Silence> silences_;  // Indexed by SwitchId.
  // Every stall, planned pauses included.
  std::vector<UnplannedPause> stalls_;
};

}  // namespace suvi
