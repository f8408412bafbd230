#pragma once

#include "lab/run/host_runner.h"

namespace suvi {

// Decides when the fabric has emptied after the last flow, so that the hosts' totals can be
// compared with the switches' counters.
class DrainMonitor {
 public:
  // Create it before the first packet. `fabric` and `hosts` must outlive it.
  DrainMonitor(const Fabric& fabric, const HostRunner& hosts);

  // Call repeatedly once the flows have ended. Also returns true when the fabric has made no
  // progress for long enough to give up every packet, because a paused or faulty ToR can
  // keep it from emptying.
  bool IsDrained(TimePoint now);
  // When IsDrained last saw traffic or packets in custody.
  [[nodiscard]] TimePoint last_activity_time() const { return last_activity_time_; }

 private:
  struct Totals {
    uint64_t accepted = 0;
    uint64_t delivered = 0;
    // On the ports of other programs too.
    uint64_t all_delivered = 0;
    uint64_t resequenced = 0;
    uint64_t in_custody = 0;
    uint64_t forwarded = 0;
    bool has_running_tor_packets = false;
  };

  [[nodiscard]] Totals ReadTotals() const;
  // Returns how long the hosts and ToRs must be idle before the fabric counts as empty.
  [[nodiscard]] Duration GetIdleTimeout(const Totals& totals) const;

  const Fabric& fabric_;
  const HostRunner& hosts_;
  const Totals initial_totals_;
  const Duration round_trip_;
  TimePoint progress_time_;
  TimePoint last_activity_time_;
  // When a ToR with packets of the run was last seen running.
  TimePoint running_time_ = TimePoint::min();
  uint64_t activity_count_ = UINT64_MAX;
  // At `progress_time_`.
  uint64_t received_count_ = UINT64_MAX;
  uint64_t resequenced_count_ = 0;
  uint64_t min_in_custody_ = 0;
};

}  // namespace suvi
