#include "management/launch/apply/switch_moves.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "management/launch/maintenance/drain_record.h"
#include "management/launch/maintenance/last_path.h"
#include "management/topology/topology_change.h"

namespace suvi {
namespace {

std::vector<uint32_t> ListLinksOfReachedSwitches(const Fabric& fabric, const FabricView& view,
                                                 const std::vector<SwitchId>& ids) {
  const std::set<SwitchId> reached = FindFloodedSwitches(fabric, view, fabric.local_switches());
  std::set<uint32_t> links;
  for (const SwitchId id : ids) {
    const std::vector<uint32_t>& own_links = fabric.topology().switches[id].links;
    if (reached.contains(id)) links.insert(own_links.begin(), own_links.end());
  }
  return {links.begin(), links.end()};
}

}  // namespace

Fabric ReopenFabric(const Fabric& fabric) {
  Fabric current = fabric.OpenCurrent();
  if (current.texts().topology == fabric.texts().topology) return current;
  return fabric.FindPreviousFabric().value();
}

void RecordMoves(const Fabric& fabric, const FloodedMoves& moves, uint32_t generation,
                 Topology& target) {
  for (const SwitchId id : ListMovedSwitches(target, fabric.topology()))
    target.switches[id].move_generation = generation;
  if (generation == ReadRevision(fabric).generation) return;
  for (const auto& [id, placement] : ListContradictedMoves(moves, target))
    target.switches[id].move_generation = generation;
}

std::vector<SwitchId> ListPendingMoves(const Fabric& fabric, const Topology& target) {
  if (std::ranges::max(target.switches, {}, &TopologySwitch::move_generation).move_generation == 0)
    return {};
  const FloodedMoves moves = RequestMoves(fabric);
  const SwitchLabels labels(target);
  std::vector<SwitchId> ids;
  for (size_t id = 0; id < fabric.topology().switches.size(); ++id) {
    const SwitchLabel label = fabric.labels().GetLabel(id);
    const std::optional<SwitchId> next_id = labels.FindSwitch(label);
    if (!next_id) continue;
    const auto move = moves.find(label);
    const Placement placement =
        move != moves.end() ? move->second
                            : Placement{.address = fabric.topology().switches[id].endpoint.address};
    const TopologySwitch& next = target.switches[*next_id];
    if (next.move_generation > placement.generation && next.endpoint.address != placement.address)
      ids.push_back(id);
  }
  return ids;
}

std::vector<uint32_t> ListLinksOfRunningMoves(const Fabric& fabric, const Topology& target) {
  const std::vector<SwitchId> ids = ListPendingMoves(fabric, target);
  const std::optional<FabricView> view = ids.empty() ? std::nullopt : ReadFabricView(fabric);
  return view ? ListLinksOfReachedSwitches(fabric, *view, ids) : std::vector<uint32_t>();
}

// The links return at the new machine, so the withdrawal is like that of a restart.
void RequirePathsDuringMoves(Transaction& transaction, const Fabric& fabric,
                             const Topology& target) {
  Withdrawal withdrawal{.is_permanent = false};
  const auto has_majority = [&] {
    withdrawal.moved_racks = ListPendingMoves(fabric, target);
    if (withdrawal.moved_racks.empty()) return true;
    const std::optional<FabricView> view = ReadFabricView(fabric);
    if (!view || !HasMostRacks(fabric, FindReachedSwitches(fabric, *view))) return false;
    withdrawal.links = ListLinksOfReachedSwitches(fabric, *view, withdrawal.moved_racks);
    return true;
  };
  const auto require_majority = [&] {
    // Links are briefly down after a stall or a restart.
    const Duration duration = GetPathCheckInterval(fabric.topology().settings);
    if (transaction.WaitUntil(has_majority, duration - transaction.timeout())) return;
    throw OperationError(fmt::format(
        "refusing to move {}: this machine reaches too few of the racks to know whether it is in "
        "use; --force moves it anyway",
        fabric.topology().switches[withdrawal.moved_racks.front()].name));
  };
  require_majority();
  if (withdrawal.links.empty()) return;
  if (const auto racks = FindDependentRacks(transaction, fabric, withdrawal)) {
    throw OperationError(fmt::format(
        "refusing to move the switches on the last working path between {}; move fewer at a time, "
        "or accept the outage with --force",
        *racks));
  }
  // A partition that has begun meanwhile would have hidden the paths.
  require_majority();
}

}  // namespace suvi
