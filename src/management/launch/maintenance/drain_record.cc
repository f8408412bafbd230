#include "management/launch/maintenance/drain_record.h"

#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/errors.h"
#include "management/launch/maintenance/reachability.h"

namespace suvi {
namespace {

bool HasRecordedDrain(const Fabric& fabric, const FabricView& view,
                      const std::set<SwitchId>& reached, const TopologyLink& link) {
  return std::ranges::any_of(link.switches, [&](SwitchId id) {
    const SwitchConditions& end = view[id];
    const size_t port = link.GetPort(id);
    if (fabric.IsLocal(id)) return end.link_ends[port] == Condition::kDrained;
    // Only the link's other end is certain to have learned of the end of a drain.
    const SwitchId other = link.switches[id == link.switches[0] ? 1 : 0];
    if (!reached.contains(id))
      return static_cast<bool>(view[other].has_seen_far_drain[link.GetPort(other)]);
    if (end.is_in_map && end.flooded_grades[port] == LinkGrade::kUnlisted) return true;
    // An `apply` on this side of a partition may still be waiting for the majority.
    return end.link_ends[port] == Condition::kDrained && !end.revision.is_changing;
  });
}

// Returns the ProxyDrains of the local switch `id`, including the drains that are only leased.
nlohmann::json FormatProxyDrains(const Fabric& fabric, SwitchId id) {
  const SharedState state = fabric.GetSharedState(id);
  std::map<SwitchLabel, bool> links;
  for (size_t port = 0; port < state.port_count(); ++port) {
    const std::optional<SwitchLabel> neighbor = state.FindNeighbor(port);
    if (!neighbor || state.GetWireControl(port).is_drained.Get()) continue;
    links[*neighbor] = state.counters().links[port].drain_memory_periods.Get() > 0;
  }
  return {{"label", fabric.labels().GetLabel(id)},
          {"is_drained", state.is_drained().Get()},
          {"links_in_service", links}};
}

// A path through `links` enters and leaves one of their connected components at two switches, from
// each of which the links of `others` lead to a rack.
bool CanCarryPath(const Topology& topology, const std::vector<uint32_t>& links,
                  const UsableGraph& others, size_t rack_count) {
  std::vector<SwitchId> racks(rack_count);
  std::iota(racks.begin(), racks.end(), 0);
  const std::vector<bool> leads_to_rack = FindReachableSwitches(topology, others, racks);
  UsableGraph graph{others.can_forward, std::vector<bool>(topology.links.size())};
  for (const uint32_t index : links) graph.is_link_usable[index] = true;
  return std::ranges::any_of(links, [&](uint32_t index) {
    const std::vector<bool> component =
        FindReachableSwitches(topology, graph, std::span(topology.links[index].switches));
    size_t end_count = 0;
    for (size_t id = 0; id < component.size(); ++id)
      end_count += component[id] && leads_to_rack[id];
    return end_count > 1;
  });
}

}  // namespace

bool HasMostRacks(const Fabric& fabric, const std::set<SwitchId>& ids) {
  const size_t rack_count = fabric.topology().addresses.rack_count();
  const size_t count = std::distance(ids.begin(), ids.lower_bound(rack_count));
  return 2 * count + (ids.contains(0) ? 1 : 0) > rack_count;
}

bool CanFloodDrain(const Fabric& fabric, const FabricView& view, const std::vector<SwitchId>& ids) {
  const Topology& topology = fabric.topology();
  const std::set<SwitchId> flooded = FindFloodedSwitches(fabric, view, ids);
  if (HasMostRacks(fabric, flooded)) return true;
  std::set<MachineAddress> informed_machines;
  for (const SwitchId id : flooded)
    informed_machines.insert(topology.switches[id].endpoint.address);
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    if (!fabric.IsLocal(id) && !informed_machines.contains(topology.switches[id].endpoint.address))
      return false;
  }
  return true;
}

std::vector<uint32_t> ListUnrecordedLinks(const Fabric& fabric, const FabricView& view,
                                          const std::set<SwitchId>& reached,
                                          const std::vector<uint32_t>& links, size_t rack_count) {
  const Topology& topology = fabric.topology();
  UsableGraph others{std::vector(topology.switches.size(), true)};
  for (const TopologyLink& link : topology.links) {
    // A drain that lies wholly on the other side of a partition may have ended since.
    const bool is_current =
        reached.contains(link.switches[0]) || reached.contains(link.switches[1]);
    others.is_link_usable.push_back(!is_current || !HasRecordedDrain(fabric, view, reached, link));
  }
  std::vector<uint32_t> unrecorded_links;
  for (const uint32_t index : links) {
    const auto [first, second] = topology.links[index].switches;
    if (!others.is_link_usable[index] || (!fabric.IsLocal(first) && !fabric.IsLocal(second)))
      continue;
    others.is_link_usable[index] = false;
    unrecorded_links.push_back(index);
  }
  if (!CanCarryPath(topology, unrecorded_links, others, rack_count)) return {};
  return unrecorded_links;
}

bool RecordLinkDrains(const Fabric& fabric, const FabricView& view,
                      const std::vector<uint32_t>& links) {
  bool is_recorded = true;
  std::set<SwitchId> covered_ids;
  for (const SwitchId proxy : fabric.local_switches()) {
    if (covered_ids.contains(proxy)) continue;
    const std::set<SwitchId> flooded = FindFloodedSwitches(fabric, view, {proxy});
    covered_ids.insert(flooded.begin(), flooded.end());
    std::set<SwitchId> silent_ids;
    for (const uint32_t index : links) {
      const TopologyLink& link = fabric.topology().links[index];
      for (const SwitchId id : link.switches) {
        if (!fabric.IsLocal(id)) continue;
        if (flooded.contains(id) && fabric.GetProcessStatus(id).state == SwitchState::kRunning) {
          is_recorded &= view[id].flooded_grades[link.GetPort(id)] > LinkGrade::kClosed;
        } else {
          silent_ids.insert(id);
        }
      }
    }
    // A switch without a link has nobody to tell.
    if (silent_ids.empty() || flooded.size() <= 1) continue;
    nlohmann::json request = {{"command", "drain_by_proxy"}};
    for (const SwitchId id : silent_ids)
      request["switches"].push_back(FormatProxyDrains(fabric, id));
    try {
      is_recorded &=
          fabric.SendRequest(proxy, request, kMapResponseTimeout).at("has_changed") == false;
    } catch (const OperationError&) {
      is_recorded = false;
    }
  }
  return is_recorded;
}

bool MayBeRemoved(const Fabric& fabric, const FabricView& view, const std::set<SwitchId>& reached,
                  const TopologyLink& link) {
  const auto [first, second] = link.switches;
  for (const auto& [id, neighbor] : {std::pair(first, second), {second, first}}) {
    const SwitchConditions& end = view[id];
    const size_t port = link.GetPort(id);
    // The neighbor may have seen the drain, and not its end.
    if (end.is_formerly_drained[port] && !reached.contains(neighbor)) return true;
    if (fabric.IsLocal(id)) continue;
    // Also if the map lacks the switch: maps are not stored, so its drains may have been forgotten.
    if (end.flooded_grades[port] == LinkGrade::kUnlisted) return true;
    // A rollback removes the links that its `apply` has added, on either side of a partition.
    if (end.revision.is_changing && !reached.contains(id)) return true;
  }
  return false;
}

}  // namespace suvi
