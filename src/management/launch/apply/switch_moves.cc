#include "management/launch/apply/switch_moves.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "management/launch/maintenance/last_path.h"
#include "management/topology/name_index.h"
#include "management/topology/topology_change.h"

namespace suvi {

void RecordMoves(const Topology& running, uint32_t generation, Topology& target) {
  for (const SwitchId id : ListMovedSwitches(target, running))
    target.switches[id].move_generation = generation;
}

std::vector<SwitchId> ListPendingMoves(const Fabric& fabric, const Topology& target) {
  std::vector<SwitchId> ids = ListMovedSwitches(fabric.topology(), target);
  const std::optional<FabricView> view = ids.empty() ? std::nullopt : ReadFabricView(fabric);
  if (!view) return ids;
  const NameIndex names(target);
  std::erase_if(ids, [&](SwitchId id) {
    const SwitchId next_id = names.GetSwitch(fabric.topology().switches[id].name);
    return (*view)[id].address == target.switches[next_id].endpoint.address;
  });
  return ids;
}

std::vector<uint32_t> ListLinksOfRunningMoves(const Fabric& fabric, const Topology& target) {
  const std::vector<SwitchId> ids = ListPendingMoves(fabric, target);
  const std::optional<FabricView> view = ids.empty() ? std::nullopt : ReadFabricView(fabric);
  if (!view) return {};
  const std::set<SwitchId> reached = FindFloodedSwitches(fabric, *view, fabric.local_switches());
  std::set<uint32_t> links;
  for (const SwitchId id : ids) {
    const std::vector<uint32_t>& own_links = fabric.topology().switches[id].links;
    if (reached.contains(id)) links.insert(own_links.begin(), own_links.end());
  }
  return {links.begin(), links.end()};
}

// The links return at the new machine, so the withdrawal is like that of a restart.
void RequirePathsDuringMoves(Transaction& transaction, const Fabric& fabric,
                             const Topology& target) {
  const Withdrawal withdrawal{.links = ListLinksOfRunningMoves(fabric, target),
                              .moved_racks = ListMovedSwitches(fabric.topology(), target),
                              .is_permanent = false};
  if (withdrawal.links.empty()) return;
  if (const auto racks = FindDependentRacks(transaction, fabric, withdrawal)) {
    throw OperationError(fmt::format(
        "refusing to move the switches on the last working path between {}; move fewer at a time, "
        "or accept the outage with --force",
        *racks));
  }
}

}  // namespace suvi
