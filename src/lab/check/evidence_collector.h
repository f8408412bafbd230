#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "emulation/control_change.h"
#include "emulation/shared_state.h"
#include "lab/check/evidence.h"

namespace suvi {

struct CollectorOptions {
  // Time zero of the run, on the switches' clock.
  TimePoint start_time;
  // A kKill or kPause for each switch that is dead or paused at the start. The state of the links
  // is read from the wires.
  std::vector<Fault> initial_faults;
  // Set if the underlay can duplicate datagrams. A copy may then leave a switch twice without a
  // loop, so only the sampled headers are checked for loops.
  bool can_duplicate_datagrams = false;
  // The hosts whose ports the run uses. Empty if no other program can use a port.
  std::optional<std::vector<HostIndex>> attached_hosts;
  // Fills FabricEvidence::largest_flows.
  bool samples_flows = false;
  // Returns the entries of the action log since its last call, without those of the faults that the
  // driver announces. The first call also returns those of any lease that is in force. After a
  // ChangeKind::kTopologyStored, the wires are judged only until their last complete reading.
  std::function<std::vector<ControlChange>()> read_changes = [] {
    return std::vector<ControlChange>();
  };
};

// Watches the wires and counters of this machine's switches during a run. It does no I/O, reads no
// clock and writes nothing to the switches' memory. Its methods are thread-safe.
//
// A driver creates it at about `start_time`, before the first packet; calls Poll whenever the
// returned time has come; brackets each fault with BeginFault and EndFault; and calls Finish once
// the fabric has drained. What other commands do comes from the action log.
class EvidenceCollector {
 public:
  // `topology.settings` must have probe_period and batch_interval resolved. `states` is indexed by
  // SwitchId, and is empty for switches on other machines. Counters need not be zero. `topology`
  // and the memory of `states` must outlive the collector.
  EvidenceCollector(const Topology& topology, std::vector<std::optional<SharedState>> states,
                    const CollectorOptions& options);
  ~EvidenceCollector();

  // Returns the time of the next call: 1 to 10 probe periods ahead. A late call costs resolution.
  TimePoint Poll(TimePoint now);

  // Call these just before a fault is applied and as soon as it is in effect. For a fault whose
  // target is on another machine, call both at its scheduled time.
  void BeginFault(const Fault& fault, TimePoint now);
  void EndFault(const Fault& fault, TimePoint now);
  // Switch `id` has begun to run since `earliest_time`. Ends its logged pause, if it has one.
  void RecordResume(SwitchId id, TimePoint earliest_time, TimePoint now);

  // The switches' late time and the underlay are measured until the last call, so that an idle end
  // of the run does not dilute them. Without a call they are measured until Finish.
  void RecordActivity(TimePoint now);

  // The fabric has got another topology, so its ports and headers can no longer be interpreted.
  // From now on only the switches' totals, restarts and unplanned pauses are collected. Later calls
  // do nothing.
  void StopWatchingWires(TimePoint now);
  // After StopWatchingWires, the driver reports the ports and the process of each local switch that
  // the fabric has or had, in every poll. `state` is read only if `is_running`. `time` spans from
  // the previous poll, or from the switch's last batch if it has stopped. `hold_timeouts` are the
  // least and the greatest value that the switch can have.
  void RecordSwitch(SwitchLabel label, const SharedState& state, bool is_running,
                    std::pair<Duration, Duration> hold_timeouts, Interval time);

  // Ends the collection. `process_faults` are the kills, pauses, resumes and starts that the driver
  // knows of, in order of time. They may repeat each other and the announced ones.
  FabricEvidence Finish(TimePoint now, std::span<const FaultRecord> process_faults = {});

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace suvi
