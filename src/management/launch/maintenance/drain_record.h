// What keeps machines from taking each other's last paths without a controller.
//
// A link leaves service only after its drain is in the map of the *majority*: the side of any
// partition that has most racks, or half of them and the first. Only the majority decides on a
// drain, so it knows all earlier ones, and may count on the repair of any other link that is down.
// `apply` drains each link before it removes it. Once a drain is recorded, either end's machine may
// remove the link, also after that has separated it from the majority.
#pragma once

#include "management/launch/maintenance/fabric_view.h"

namespace suvi {

bool HasMostRacks(const Fabric& fabric, const std::set<SwitchId>& ids);

// Whether every other machine that may decide on a drain gets the map entries of the local `ids`.
bool CanFloodDrain(const Fabric& fabric, const FabricView& view, const std::vector<SwitchId>& ids);

// Returns those of `links` that this machine must record as drained before it removes them: they
// have a local end and no drain. The result is empty if no path between two of the first
// `rack_count` racks can use any of them. `reached` is from FindReachedSwitches.
std::vector<uint32_t> ListUnrecordedLinks(const Fabric& fabric, const FabricView& view,
                                          const std::set<SwitchId>& reached,
                                          const std::vector<uint32_t>& links, size_t rack_count);

// The local ends of `links` must be drained. The running local switches flood the drains of the
// ends that they do not reach. Returns true if their maps already had all drains.
bool RecordLinkDrains(const Fabric& fabric, const FabricView& view,
                      const std::vector<uint32_t>& links);

// Whether an end of the link may lack it although the map shows no drain, so that no repair need
// bring it back.
bool MayBeRemoved(const Fabric& fabric, const FabricView& view, const std::set<SwitchId>& reached,
                  const TopologyLink& link);

}  // namespace suvi
