// Replays the logged changes of the local switches' controls, and records what they amount to:
// FabricEvidence::drains, and after a change of the topology FabricEvidence::switch_snapshots.
#pragma once

#include <map>

#include "emulation/control_change.h"
#include "lab/check/watched_fabric.h"

namespace suvi {

// Times count from the start of the run.
class ControlHistory {
 public:
  // Reads the present controls, except for the leases. The arguments must outlive the history.
  ControlHistory(const WatchedFabric& fabric, FabricEvidence& evidence);

  // `change` has taken effect within `time`.
  void Apply(const ControlChange& change, Interval time);
  // Call when every change until `time` has been applied. Ends the leases that had expired by then.
  void Advance(Duration time);
  // See EvidenceCollector::RecordSwitch.
  void RecordSwitch(SwitchLabel label, const SharedState& state, bool is_running,
                    std::pair<Duration, Duration> hold_timeouts, Interval time);

 private:
  // Of a switch or of one end of a link.
  struct Control {
    bool is_cut = false;
    bool loses_all = false;
    bool is_committed = false;
    bool is_leased = false;
  };
  struct Switch {
    Control control;
    // By neighbor. It can have links that `neighbors` lacks, which a rollback restores.
    std::map<SwitchLabel, Control> links;
    std::vector<SwitchLabel> neighbors;
    // Empty until the switch is observed after a change of the topology. Until then it has no
    // snapshot, and the faults and drains describe it.
    std::optional<bool> is_running;
    std::optional<size_t> snapshot_index;
  };

  [[nodiscard]] bool IsDrained(const Control& control) const {
    return control.is_committed || (control.is_leased && !have_leases_expired_);
  }
  void ApplyFault(const ControlChange& change, Interval time);
  // Records the state of each switch that has a lease, and first ends the leases if `is_released`.
  void RecordLeases(Interval time, bool is_released = false);
  void RecordState(SwitchLabel label, Interval time);
  void RecordDrains(SwitchLabel label, Duration time);
  void RecordSnapshot(SwitchLabel label, Interval time);

  const WatchedFabric& fabric_;
  FabricEvidence& evidence_;
  std::map<SwitchLabel, Switch> switches_;
  Duration lease_end_ = kOpenEnd;
  bool have_leases_expired_ = false;
  bool has_run_started_ = false;
  // The least and the greatest that a switch can have.
  std::pair<Duration, Duration> hold_timeouts_;
  // Indexed by WireIndex: the last entry in FabricEvidence::drains.
  std::vector<DrainChange> drains_;
};

}  // namespace suvi
