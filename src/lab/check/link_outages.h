// When links were out of use for a reason that the fault log does not hold. Each interval applies
// to both directions of its wire's link, and intervals can overlap.
#pragma once

#include "lab/check/evidence.h"

namespace suvi {

std::vector<WireInterval> ListDrains(const Evidence& evidence);

// Returns the unplanned pauses of a link's switches, and its silences of over kFailoverPeriods.
// Without `includes_late`, it leaves out the pauses that had heartbeats.
std::vector<WireInterval> ListUnplannedOutages(const Evidence& evidence, bool includes_late = true);

// Tells why nothing came back on a wire.
class PauseLog {
 public:
  // `evidence` must outlive the log.
  explicit PauseLog(const Evidence& evidence);

  // Returns the unplanned pauses of switch `id`, in order of time.
  [[nodiscard]] std::span<const Interval> GetPauses(SwitchId id) const { return pauses_[id]; }
  // Whether the receiver of `silence.wire` was in one of them during `silence`.
  [[nodiscard]] bool WasNeighborPaused(const WireInterval& silence) const;
  // Whether it ran and sent nothing. Such a silence is neither a failure nor a delay.
  [[nodiscard]] bool WasNeighborIdle(const WireInterval& silence) const;

 private:
  const Evidence& evidence_;
  std::vector<std::vector<Interval>> pauses_;
};

}  // namespace suvi
