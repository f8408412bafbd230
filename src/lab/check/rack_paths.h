// Which racks had no path to each other, as faults, drains and changes of the topology leave them.
#pragma once

#include <map>
#include <set>
#include <span>
#include <variant>

#include "lab/check/fabric_state.h"
#include "management/topology/switch_labels.h"

namespace suvi {

// Returns when the fault took effect, with negative times before the run.
inline Interval GetFaultInterval(const FaultRecord& record) {
  return {record.begin - record.prior_silence, record.end - record.lead_time};
}

struct PathChange {
  // It took effect within this.
  Interval interval;
  // Empty for a change of the topology without snapshots. Snapshots are those of one poll.
  std::variant<std::monostate, Fault, DrainChange, std::span<const SwitchSnapshot>> cause;
};

// Returns them in order of time. Those that preceded the run have negative times.
std::vector<PathChange> ListPathChanges(const Evidence& evidence);

class RackPaths {
 public:
  // `evidence` must outlive the object.
  explicit RackPaths(const Evidence& evidence);

  void Apply(const PathChange& change);
  // Takes switch `id` for paused, whatever its snapshot shows.
  void AddUnplannedPause(SwitchId id);
  // Takes the link of `wire` for cut, whatever the snapshots show.
  void AddUnplannedCut(WireIndex wire);
  // Indexed by RackId. While the paths are unknown, only a ToR that does not run is unreachable.
  [[nodiscard]] std::vector<bool> ListUnreachableRacks(RackId source) const;
  // Unless its ToR is drained, a rack has the same list as each such rack that it reaches.
  [[nodiscard]] bool IsDrained(SwitchLabel label) const;

 private:
  [[nodiscard]] bool IsUsable(WireIndex wire, RackId source) const;
  // A switch without a snapshot has the links of the run's start.
  [[nodiscard]] std::vector<SwitchLabel> ListNeighbors(SwitchLabel label) const;
  [[nodiscard]] std::vector<bool> SearchSnapshots(RackId source) const;

  const Topology& topology_;
  SwitchLabels labels_;
  bool has_all_survivors_;
  FabricState state_;
  // Indexed by WireIndex.
  std::vector<DrainChange> drains_;
  // The latest of each switch.
  std::map<SwitchLabel, const SwitchSnapshot*> snapshots_;
  // The ends of each such link, in both orders.
  std::set<std::pair<SwitchLabel, SwitchLabel>> unplanned_cuts_;
  bool are_paths_known_ = true;
};

// The results of one state's searches, which the racks of a connected component share.
class SharedSearches {
 public:
  // As RackPaths::ListUnreachableRacks. `paths` must have the same state in each call.
  std::vector<bool> ListUnreachableRacks(const RackPaths& paths, RackId source);

 private:
  std::vector<std::vector<bool>> results_;
};

}  // namespace suvi
