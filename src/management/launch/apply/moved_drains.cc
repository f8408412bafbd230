#include "management/launch/apply/moved_drains.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "core/config/values.h"
#include "management/launch/apply/switch_moves.h"
#include "management/launch/inspect/inspector.h"
#include "management/launch/maintenance/fabric_view.h"
#include "management/topology/topology_change.h"

namespace suvi {

MovedDrains PlanMovedDrains(const Fabric& stored, const Fabric& finished, const Topology& target,
                            bool is_forced) {
  const std::vector<SwitchId> moved_ids = ListPendingMoves(finished, target);
  const auto view = moved_ids.empty() ? std::nullopt : ReadFabricView(finished);
  if (!view) return {};
  const std::set<SwitchId> reached = FindReachedSwitches(finished, *view);
  std::vector<SwitchId> ids = moved_ids;
  std::erase_if(ids, [&](SwitchId id) {
    return !reached.contains(id) ||
           ((*view)[id].transit != Condition::kDrained &&
            std::ranges::count((*view)[id].link_ends, Condition::kDrained) == 0);
  });
  if (ids.empty()) return {};
  // The map does not tell a drain from the lease of a running command.
  Inspector inspector(ReopenFabric(finished), /*covers_all_machines=*/true);
  inspector.FetchReports(ids);
  const Topology& topology = finished.topology();
  const std::vector<uint32_t> removed_links = ListMissingLinks(topology, target);
  MovedDrains drains;
  for (const SwitchId id : ids) {
    if (!inspector.fabric().IsVisible(id)) continue;
    const std::string& name = topology.switches[id].name;
    if (inspector.fabric().GetSharedState(id).is_drained().Get(kNever))
      drains.switch_names.push_back(name);
    for (const LinkEndSnapshot& end : inspector.fabric().ReadLinkEnds(id)) {
      const uint32_t link = FindLink(topology, id, end.neighbor).value();
      if (!end.control.is_drained.Get(kNever) || std::ranges::binary_search(removed_links, link))
        continue;
      const bool stays = !std::ranges::binary_search(moved_ids, end.neighbor);
      const size_t far_port = topology.links[link].GetPort(end.neighbor);
      if (stays && (*view)[end.neighbor].link_ends[far_port] == Condition::kDrained) continue;
      const auto heir = stored.FindLocalSwitch(finished.labels().GetLabel(end.neighbor));
      const auto peer = stored.labels().FindSwitch(finished.labels().GetLabel(id));
      const TopologySwitch& neighbor = topology.switches[end.neighbor];
      if (stays && heir && peer) {
        drains.inherited_links.push_back({*heir, peer});
      } else if (!is_forced) {
        throw OperationError(fmt::format(
            "refusing to move {0}: that would end the drain of {0}:{1}; {2}", name, neighbor.name,
            stays ? "drain it on machine " + FormatIpv4Address(neighbor.endpoint.address) + " too"
                  : "undrain it, or move one end at a time"));
      }
    }
  }
  return drains;
}

}  // namespace suvi
