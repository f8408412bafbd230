// Decides from the fault log whether a stated exception covers a loss.
#pragma once

#include <map>
#include <vector>

#include "lab/check/evidence.h"

namespace suvi {

class OutageLog {
 public:
  // Both arguments must outlive the log.
  OutageLog(const Topology& topology, const FabricEvidence& evidence);

  [[nodiscard]] bool HasCrashed(RackId rack) const { return !crashes_[rack].empty(); }
  [[nodiscard]] bool HasAnyTorCrashed() const;
  // Whether `source` had no path to some rack, itself included, for hold_timeout.
  bool HasLongOutage(RackId source);
  // Whether packets sent during `sends` may be lost: one of their ToRs crashed, or they had no path
  // for hold_timeout.
  bool IsLossAllowed(RackId source, RackId destination, Interval sends);

 private:
  // Indexed by the destination.
  using Outages = std::vector<std::vector<Interval>>;

  const Outages& GetLongOutages(RackId source);

  const Topology& topology_;
  const FabricEvidence& evidence_;
  // Indexed by RackId: from each crash of its ToR to the next start.
  Outages crashes_;
  // Indexed by RackId: whether its ToR counted losses after hold_timeout, and losses to a crash.
  std::vector<bool> has_timeout_loss_;
  std::vector<bool> has_crash_loss_;
  std::map<RackId, Outages> long_outages_;
};

}  // namespace suvi
