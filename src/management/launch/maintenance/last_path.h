// The check that taking switches or links out of service cuts no rack off.
//
// Each link and switch has a condition, from working to drained, and a path has the worst one of
// its parts. A withdrawal is refused if it makes the best path between any two racks worse.
// drain_record.h explains why this machine knows the drains of all others.
#pragma once

#include "management/launch/maintenance/fabric_view.h"
#include "management/launch/maintenance/transaction.h"

namespace suvi {

struct Withdrawal {
  // It stops forwarding.
  std::optional<SwitchId> transit_switch;
  // Indexes into Topology::links.
  std::vector<uint32_t> links;
  // The racks from this index on need no path.
  size_t kept_rack_count = kMaxRackCount;
  // So do these.
  std::vector<RackId> moved_racks;
  // A permanent withdrawal must also leave a path that has failed and may be repaired.
  bool is_permanent = true;
  // The other machines must know it, and so only the majority may decide on it. That does not hold
  // for a restart, a rollback or `apply --force`.
  bool needs_record = false;
  // The local switches whose map entries will have the drain. It is empty for `apply`, for which
  // any local switch may flood.
  std::vector<SwitchId> flooding_switches;
  // Only for `apply`: it has drained `links`, and the check waits until the maps show that.
  bool is_leased = false;
};

// How long FindDependentRacks waits for the return of a lost path, and how long that loss may go
// unnoticed once the traffic has left a drained part.
Duration GetPathCheckInterval(const Settings& settings);
// The interval of the checks until then, which find a drain that another machine has just begun.
Duration GetDrainCheckInterval(const Settings& settings);

// Returns "A and B", the names of two ToRs whose last path `withdrawal` takes. Ignores the drains
// that `transaction` has leased. Throws OperationError if the state of remote switches is unknown,
// as it is with `needs_record` on the smaller side of a partition.
//
// While a path is missing, the leased drains are suspended. They stay so unless it returns.
std::optional<std::string> FindDependentRacks(Transaction& transaction, const Fabric& fabric,
                                              const Withdrawal& withdrawal);

// Whether the state of all switches is known.
bool CanCheckPaths(const Fabric& fabric);

}  // namespace suvi
