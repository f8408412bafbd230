// What this machine knows about all switches and links of the fabric. Each end of a link is judged
// by its own switch: a local one by its counters, and a remote one by its entry in a local switch's
// map.
#pragma once

#include <set>

#include "core/link/link_state.h"
#include "management/launch/fabric.h"

namespace suvi {

// Longer than a stall of the machine.
inline constexpr Duration kMapResponseTimeout = std::chrono::seconds(1);

enum class Condition : uint8_t {
  kWorking,
  kLossy,
  // Only the link's ToR reports it up, so it worked until that ToR stopped.
  kAwaitingTor,
  kFailed,
  // A remote switch that the map lacks, so it may also be drained.
  kUnknown,
  kDrained,
};

struct SwitchConditions {
  bool is_in_map = false;
  // The machine that the map has for it.
  MachineAddress address = 0;
  // Rises with each version of its entries.
  uint64_t sequence = 0;
  Condition transit = Condition::kUnknown;
  // All four are indexed like TopologySwitch::links.
  std::vector<Condition> link_ends;
  std::vector<LinkGrade> flooded_grades;
  // The link has not worked since a drain of this end.
  std::vector<bool> is_formerly_drained;
  // LinkCounters::has_far_drain of a running local switch; false for any other.
  std::vector<bool> has_seen_far_drain;
  // Of the topology file that the switch runs.
  size_t rack_count = kMaxRackCount;
  size_t host_count = SIZE_MAX;
  TopologyRevision revision;
};

// Indexed by SwitchId.
using FabricView = std::vector<SwitchConditions>;

// Those that reach the most racks come first, since their maps are the most recent.
std::vector<SwitchId> ListLocalSwitchesByReach(const Fabric& fabric);
// Returns the map of the local switch `id` alone; nothing if that does not answer.
std::optional<FabricView> RequestMap(const Fabric& fabric, SwitchId id);
// Returns nothing if the state of remote switches is unknown.
std::optional<FabricView> ReadFabricView(const Fabric& fabric);

Condition GetLinkCondition(const Topology& topology, const FabricView& view,
                           const TopologyLink& link);

// Returns the switches that receive the map entries of the running ones of the local `ids`.
std::set<SwitchId> FindFloodedSwitches(const Fabric& fabric, const FabricView& view,
                                       const std::vector<SwitchId>& ids);
// Returns the switches on this machine's side of any partition.
std::set<SwitchId> FindReachedSwitches(const Fabric& fabric, const FabricView& view);

// Removes the remote switches from `neighbors` that no working links join to the local switch `id`,
// as after their machine has failed, and the ToRs that the switches on the way have forgotten.
// Removes none if no local switch answers.
void EraseUnreachableSwitches(const Fabric& fabric, SwitchId id, std::vector<SwitchId>& neighbors);

// Removes those of `racks` whose machine has removed their hosts from `kept_host_count` on. `ids`
// are the running local switches.
void EraseForgottenRacks(const Fabric& fabric, const FabricView& view,
                         const std::vector<SwitchId>& ids, size_t kept_host_count,
                         std::vector<RackId>& racks);
// Removes those that have been unreachable from `ids` for hold_timeout, or that the switches on the
// way have removed.
void EraseExpiredRacks(const Fabric& fabric, const FabricView& view,
                       const std::vector<SwitchId>& ids, std::vector<RackId>& racks);

// Whether an injected fault lets no datagram cross the link of this end.
bool IsLinkCut(const WireControl& control);

}  // namespace suvi
