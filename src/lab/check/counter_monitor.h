// Measures what the switches' counters gain during a run, and how late the switches run.
#pragma once

#include <array>

#include "lab/check/other_traffic_monitor.h"

namespace suvi {

class CounterMonitor {
 public:
  // `state` has the switches that are dead or paused at the start. See
  // CollectorOptions::attached_hosts.
  CounterMonitor(const WatchedFabric& fabric, const FabricState& state,
                 const std::optional<std::vector<HostIndex>>& attached_hosts);

  void HandleEvent(SwitchId id, const Event& event);
  // Dates the rises of each ToR's loss counters. It skips those within kSettlingPeriods of the last
  // one that it dated.
  void PollLosses(Duration now);
  // See FabricEvidence::peak_undelivered_confirmations.
  void PollConfirmations();
  void PollFlowletTables();
  void PollProbeBytes();
  // See EvidenceCollector::RecordActivity.
  void RecordActivity(Duration now);
  // Adds the probes on each wire until the last PollProbeBytes, which was at the duration of
  // `evidence`.
  void FinishWires(FabricEvidence& evidence) const;
  // Needs the faults and the duration of `evidence`.
  void Finish(const FabricState& state, FabricEvidence& evidence);

 private:
  struct CountLog {
    uint64_t count = 0;
    // The last one's end is kOpenEnd from the poll that sees the rise until the next poll.
    std::vector<Interval> times;
    // What the count gained from each of `times` until the next.
    std::vector<uint64_t> gains;
  };
  struct TorCountLogs {
    std::array<CountLog, kEnumNames<LossReason>.size()> losses;
    // See LossRecord::run_rises.
    std::array<CountLog, kEnumNames<LossReason>.size()> run_losses;
    // OtherTrafficMonitor::ReadRunLosses at the end of the last poll.
    uint64_t run_loss_count = 0;
    CountLog input_losses;
  };

  // Returns what the count has gained.
  uint64_t UpdateCountLog(CountLog& log, uint64_t count, Duration now) const;
  // See LossRecord::held_count.
  void AddLosses(SwitchId id, const SwitchTotals& totals, uint64_t held_count,
                 std::vector<LossRecord>& losses) const;
  [[nodiscard]] SwitchTotals ReadTotals(SwitchId id, const SwitchCounters& counters,
                                        const FabricState& state) const;
  // Returns `confirmed` less `delivered`, over the run's ports of all ToRs, which must be local.
  [[nodiscard]] int64_t ReadUndeliveredCount() const;

  const WatchedFabric& fabric_;
  // In the order of WatchedFabric::switches and WatchedFabric::wires.
  std::vector<SwitchTotals> initial_totals_;
  std::vector<uint64_t> initial_probe_bytes_;
  std::vector<uint64_t> probe_bytes_;
  OtherTrafficMonitor other_traffic_;
  // In the order of WatchedFabric::switches.
  std::vector<OtherTraffic> initial_other_traffic_;
  std::vector<uint64_t> initial_bucket_confirmations_;
  int64_t initial_undelivered_count_ = 0;
  uint64_t peak_flowlet_entries_ = 0;
  int64_t peak_undelivered_confirmations_ = 0;
  std::optional<Duration> activity_time_;
  // Each switch's wake-up delays of up to a period, from the start until activity_time_.
  std::vector<Duration> wake_up_delays_;
  // How long each switch has throttled its traffic, by SwitchId: so far, and until activity_time_.
  std::vector<Duration> overload_times_;
  std::vector<Duration> active_overload_times_;
  // Every stall that a switch reports, planned pauses included.
  std::vector<UnplannedPause> stalls_;
  // Indexed by RackId.
  std::vector<TorCountLogs> count_logs_;
  Duration loss_poll_time_ = -kOpenEnd;
};

}  // namespace suvi
