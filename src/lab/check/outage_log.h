// Decides from the fault log whether a stated exception covers a loss.
#pragma once

#include <map>
#include <vector>

#include "lab/check/delay_log.h"
#include "lab/check/link_outages.h"
#include "lab/check/partition_log.h"

namespace suvi {

// The events that can have caused a loss.
struct LossCauses {
  [[nodiscard]] bool empty() const { return !ingress_crash && !egress_state_loss && !long_outage; }

  // By itself, it loses only the frames of GetMaxUnreadCount, or that the ToR holds at the end.
  bool ingress_crash = false;
  // Each implies ingress_crash.
  bool ingress_state_loss = false;
  bool is_ingress_dead_at_end = false;
  bool egress_state_loss = false;
  // The racks had no path, or the destination's ToR did not run, for hold_timeout.
  bool long_outage = false;
};

class OutageLog {
 public:
  // `evidence` must outlive the log.
  explicit OutageLog(const Evidence& evidence);

  [[nodiscard]] bool HasCrashed(RackId rack) const { return !crashes_[rack].empty(); }
  [[nodiscard]] bool IsDeadAtEnd(RackId rack) const {
    return HasCrashed(rack) && crashes_[rack].back().end == kOpenEnd;
  }
  // Whether the ToR was dead or paused from `time` until the end.
  [[nodiscard]] bool StaysStoppedFrom(RackId rack, Duration time) const {
    return final_stop_times_[rack] <= time + clock_error_;
  }
  // Returns how many packets of its hosts the ToR may have left unaccepted: any number on a failed
  // port or if it stays stopped, and otherwise those that it counts as input_lost.
  [[nodiscard]] int64_t GetMaxUnreadCount(RackId rack) const;
  [[nodiscard]] bool HasLostState(RackId rack) const { return !state_losses_[rack].empty(); }
  // Whether a death in which the ToR lost its state lies within `time`, or a probe period after it.
  [[nodiscard]] bool HasFatalCrash(RackId rack, Interval time) const;
  // Each of these three tells whether an event can have made a loss counter of the first rack's ToR
  // rise within `count_time`. The events are its own start without its state, that of the ToR of
  // `destination`, and hold_timeout without a path to `destination`, which may be itself.
  [[nodiscard]] bool HasLostState(RackId rack, Interval count_time) const;
  bool HasPeerLostState(RackId source, RackId destination, Interval count_time);
  bool HasLongOutage(RackId source, RackId destination, Interval count_time);
  // Returns a clause for the description of a violation, or "": the event without a record in the
  // fault log that can have made `source` give up packets within `count_time`. It exempts nothing,
  // since a defect of the fabric can be its cause.
  std::string_view FindLikelyCause(RackId source, RackId destination, Interval count_time);
  // An event is a cause if the packets were sent before its end, and could still be held at its
  // start. There is none unless one covers the last packet. For the destination's ToR the event is
  // its death alone, since the source must hold what its hosts send afterwards.
  LossCauses FindCauses(const FlowLoss& loss);

 private:
  // Indexed by RackId.
  using Outages = std::vector<std::vector<Interval>>;
  struct SourceOutages {
    // Those of any length.
    Outages outages;
    // Those of hold_timeout, with and without the downtime of a source ToR that kept its packets.
    Outages host_outages;
    Outages long_outages;
  };

  void AddCrashes();
  // Whether one of `events` had begun by the end of `count_time`, and had not expired at its
  // beginning. It expires `delay` after its end, not counting `interruptions`.
  [[nodiscard]] bool IsInEffect(std::span<const Interval> events, Interval count_time,
                                Duration delay, std::vector<Interval> interruptions) const;
  // The same for events between two racks, whose outages and pauses are the interruptions.
  bool IsInEffect(std::span<const Interval> events, Interval count_time, RackId source,
                  RackId destination, Duration delay);
  // How long `source` can hold a packet without an outage.
  [[nodiscard]] Duration GetMaxHoldTime(RackId source) const;
  Outages FindOutages(RackId source, bool ignores_own_downtime);
  const SourceOutages& GetOutages(RackId source);
  const Outages& GetLongOutages(RackId source) { return GetOutages(source).long_outages; }
  // Returns the stalls of the hosts of `destination` that lasted for hold_timeout.
  [[nodiscard]] std::vector<Interval> ListHostStalls(RackId source, RackId destination) const;
  // Returns the deaths of the destination's ToR, each extended by the excess delay of its news.
  [[nodiscard]] std::vector<Interval> ListDeathsSeenBySource(const FlowLoss& loss) const;

  const Evidence& evidence_;
  DelayLog delays_;
  PauseLog pauses_;
  PartitionLog partitions_;
  // How far the times of different machines can disagree.
  Duration clock_error_{};
  // From each crash of a ToR to its next start.
  Outages crashes_;
  // Those crashes in which the ToR lost its state, and when each took effect.
  Outages state_losses_;
  Outages deaths_;
  // Indexed by RackId: when its ToR stopped for the rest of the run, or else kOpenEnd.
  std::vector<Duration> final_stop_times_;
  // Indexed by RackId: whether its ToR gave up packets after hold_timeout.
  std::vector<bool> has_timeout_loss_;
  // Indexed by RackId: the least and the greatest hold_timeout of the whole run.
  std::vector<std::pair<Duration, Duration>> hold_timeout_ranges_;
  // Each with the searches of the state after it.
  std::vector<std::pair<PathChange, SharedSearches>> path_changes_;
  // Keyed by the source.
  std::map<RackId, SourceOutages> source_outages_;
};

}  // namespace suvi
