// The check that taking switches or links out of service cuts no rack off.
//
// Each link and switch has a condition, from working to drained, and a path has the worst one of
// its parts. A withdrawal is refused if it makes the best path between any two racks worse. Each
// end of a link is judged by its own switch: a local one by its counters, and a remote one by its
// entry in a local switch's map.
#pragma once

#include "management/launch/transaction.h"

namespace suvi {

struct Withdrawal {
  // It stops forwarding.
  std::optional<SwitchId> transit_switch;
  // Indexes into Topology::links.
  std::vector<uint32_t> links;
  // The racks from this index on need no path.
  size_t kept_rack_count = kMaxRackCount;
  // A permanent withdrawal must also leave a path that has failed and may be repaired.
  bool is_permanent = true;
  // Refuses if other machines may have drains or removed links that this one does not know.
  bool needs_most_racks = false;
  // With `needs_most_racks`, also refuses if an `apply` on the other side of a partition may remove
  // the remaining paths, or if `flooding_switches` cannot inform the other machines.
  bool is_drain = false;
  // The local switches whose map entries will have the drain.
  std::vector<SwitchId> flooding_switches;
};

// How long a lost path may go unnoticed, and how long FindDependentRacks waits for its return.
Duration GetPathCheckInterval(const Settings& settings);

// Returns "A and B", the names of two ToRs whose last path `withdrawal` takes. Ignores the drains
// that `transaction` has leased. Throws OperationError if the state of remote switches is unknown,
// as it is with `needs_most_racks` on the smaller side of a partition.
std::optional<std::string> FindDependentRacks(Transaction& transaction, const Fabric& fabric,
                                              const Withdrawal& withdrawal);

// Whether the state of all switches is known.
bool CanCheckPaths(const Fabric& fabric);

// Removes the remote switches from `neighbors` that no working links join to the local switch `id`,
// as after their machine has failed, and the ToRs that the switches on the way have forgotten.
// Removes none if no local switch answers.
void EraseUnreachableSwitches(const Fabric& fabric, SwitchId id, std::vector<SwitchId>& neighbors);

// Removes those of the remote `racks` whose hosts from `kept_host_count` on can exchange no more
// packets with the local switches `ids`: their machine has removed these hosts, the switches on the
// way have removed the rack, or it has been unreachable for hold_timeout. Removes none if no local
// switch answers.
void EraseRemovedRacks(const Fabric& fabric, const std::vector<SwitchId>& ids,
                       size_t kept_host_count, std::vector<RackId>& racks);

// Whether an injected fault lets no datagram cross the link of this end.
bool IsLinkCut(const WireControl& control);

}  // namespace suvi
