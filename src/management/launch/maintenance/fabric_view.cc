#include "management/launch/maintenance/fabric_view.h"

#include <map>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "daemon/daemon_interface.h"

namespace suvi {
namespace {

Condition ConvertGrade(LinkGrade grade) {
  if (grade < LinkGrade::kLossy) return Condition::kWorking;
  if (grade == LinkGrade::kLossy) return Condition::kLossy;
  return grade > LinkGrade::kClosed ? Condition::kDrained : Condition::kFailed;
}

// Only a few neighbors of a dead switch may report their links to it, and it
// confirms none of their reports; see OutageFilter.
void FailLinksIntoSilentSwitches(const Topology& topology, FabricView& view) {
  for (size_t id = 0; id < view.size(); ++id) {
    const auto is_unconfirmed = [&](uint32_t index) {
      const TopologyLink& link = topology.links[index];
      const SwitchId neighbor = GetNeighbor(topology, id, link.GetPort(id));
      return IsOutageUnconfirmed(view[id].flooded_grades[link.GetPort(id)],
                                 view[neighbor].flooded_grades[link.GetPort(neighbor)]);
    };
    if (std::ranges::none_of(topology.switches[id].links, is_unconfirmed)) continue;
    for (const uint32_t index : topology.switches[id].links) {
      const TopologyLink& link = topology.links[index];
      const SwitchId neighbor = GetNeighbor(topology, id, link.GetPort(id));
      Condition& end = view[neighbor].link_ends[link.GetPort(neighbor)];
      end = std::max(end, Condition::kFailed);
    }
  }
}

// The result is indexed by SwitchId. The link ends that `map` does not list have failed.
FabricView ParseMap(const Fabric& fabric, const nlohmann::json& map) {
  const Topology& topology = fabric.topology();
  FabricView view(topology.switches.size());
  for (size_t id = 0; id < view.size(); ++id) {
    view[id].link_ends.resize(topology.switches[id].links.size(), Condition::kFailed);
    view[id].flooded_grades.resize(topology.switches[id].links.size(), LinkGrade::kUnlisted);
    view[id].is_formerly_drained.resize(topology.switches[id].links.size());
    view[id].has_seen_far_drain.resize(topology.switches[id].links.size());
  }
  for (const nlohmann::json& entry : map) {
    const std::optional<SwitchId> id = fabric.labels().FindSwitch(entry.at("label"));
    if (!id) continue;
    view[*id].is_in_map = true;
    view[*id].address = entry.at("address");
    view[*id].sequence = entry.at("sequence");
    view[*id].transit = entry.at("is_drained") ? Condition::kDrained : Condition::kWorking;
    view[*id].rack_count = entry.at("rack_count");
    view[*id].host_count = entry.at("host_count");
    view[*id].revision = {entry.at("generation").get<uint32_t>(),
                          entry.at("digest").get<uint32_t>(), entry.at("is_changing").get<bool>()};
    const nlohmann::json& links = entry.at("links");
    for (size_t index = 0; index < links.size(); index += kMapValuesPerLink) {
      const std::optional<SwitchId> neighbor = fabric.labels().FindSwitch(links.at(index));
      if (const auto link = neighbor ? FindLink(topology, *id, *neighbor) : std::nullopt) {
        const size_t port = topology.links[*link].GetPort(*id);
        view[*id].flooded_grades[port] = links.at(index + 1);
        view[*id].link_ends[port] = ConvertGrade(links.at(index + 1));
        view[*id].is_formerly_drained[port] = links.at(index + 2).get<bool>();
      }
    }
  }
  FailLinksIntoSilentSwitches(topology, view);
  return view;
}

// Of `flooded`, only the losses count: the counters are more recent, and tell a lease from a drain.
Condition ReadLocalLinkEnd(const Fabric& fabric, SwitchId id, SwitchId neighbor,
                           Condition flooded) {
  const SharedState state = fabric.GetSharedState(id);
  const std::optional<PortIndex> port = fabric.FindPort(id, neighbor);
  if (!port || state.GetWireControl(*port).is_drained.Get(kNever)) return Condition::kDrained;
  if (IsLinkCut(state.GetWireControl(*port)) || state.counters().links[*port].is_up.Get() == 0) {
    return Condition::kFailed;
  }
  // A link that loses nearly everything is up at times, with the grade of a failed one. A lease
  // hides the grade.
  const bool is_lossy = flooded == Condition::kDrained
                            ? state.counters().links[*port].is_degraded.Get() != 0
                            : flooded != Condition::kWorking;
  return is_lossy ? Condition::kLossy : Condition::kWorking;
}

void ReadLocalSwitch(const Fabric& fabric, SwitchId id, SwitchConditions& conditions) {
  const bool is_running = fabric.GetProcessStatus(id).state == SwitchState::kRunning;
  conditions.transit = is_running ? Condition::kWorking : Condition::kFailed;
  if (fabric.GetSharedState(id).is_drained().Get(kNever)) conditions.transit = Condition::kDrained;
  for (size_t index = 0; index < conditions.link_ends.size(); ++index) {
    const SwitchId neighbor = GetNeighbor(fabric.topology(), id, index);
    conditions.link_ends[index] =
        ReadLocalLinkEnd(fabric, id, neighbor, conditions.link_ends[index]);
    const std::optional<PortIndex> port = fabric.FindPort(id, neighbor);
    const LinkCounters link =
        port ? fabric.GetSharedState(id).counters().links[*port] : LinkCounters();
    conditions.is_formerly_drained[index] = link.drain_memory_periods.Get() > 0;
    conditions.has_seen_far_drain[index] = is_running && link.has_far_drain.Get() != 0;
  }
}

using LinkEndPredicate = bool (*)(const SwitchConditions& conditions, size_t port);

bool CarriesData(const SwitchConditions& conditions, size_t port) {
  return conditions.link_ends[port] <= Condition::kLossy;
}

bool CarriesMap(const SwitchConditions& conditions, size_t port) {
  return CarriesData(conditions, port) || conditions.flooded_grades[port] == LinkGrade::kDrained;
}

// A link that is down stays in the topology for hold_timeout. A crash empties the map, so a missing
// entry proves no removal, and the link's other end decides.
bool IsInTopology(const SwitchConditions& conditions, size_t port) {
  return !conditions.is_in_map || conditions.flooded_grades[port] < LinkGrade::kRemoved;
}

// Returns `origins`, and the switches joined to them by links whose ends both satisfy `is_usable`.
// It leaves out those whose files have fewer racks than `min_rack_count`.
std::set<SwitchId> FindJoinedSwitches(const Topology& topology, const FabricView& view,
                                      LinkEndPredicate is_usable, std::vector<SwitchId> origins,
                                      size_t min_rack_count = 0) {
  std::set<SwitchId> reached(origins.begin(), origins.end());
  for (std::vector<SwitchId> pending = std::move(origins); !pending.empty();) {
    const SwitchId next = pending.back();
    pending.pop_back();
    for (const uint32_t index : topology.switches[next].links) {
      const TopologyLink& link = topology.links[index];
      const auto is_end_usable = [&](SwitchId id) { return is_usable(view[id], link.GetPort(id)); };
      if (!std::ranges::all_of(link.switches, is_end_usable)) continue;
      for (const SwitchId end : link.switches) {
        if (view[end].rack_count >= min_rack_count && reached.insert(end).second)
          pending.push_back(end);
      }
    }
  }
  return reached;
}

// FindJoinedSwitches for many switches. The way to a ToR leaves out the switches whose files lack
// its rack, so racks that are in the same files share a search.
class RackSearches {
 public:
  RackSearches(const Topology& topology, const FabricView& view, LinkEndPredicate is_usable,
               std::vector<SwitchId> origins)
      : topology_(topology), view_(view), is_usable_(is_usable), origins_(std::move(origins)) {
    for (const SwitchConditions& conditions : view) rack_counts_.insert(conditions.rack_count);
  }

  bool IsJoined(SwitchId id) {
    const size_t rack_count =
        id < topology_.addresses.rack_count() ? *rack_counts_.upper_bound(id) : 0;
    const auto [search, is_new] = searches_.try_emplace(rack_count);
    if (is_new)
      search->second = FindJoinedSwitches(topology_, view_, is_usable_, origins_, rack_count);
    return search->second.contains(id);
  }

 private:
  const Topology& topology_;
  const FabricView& view_;
  LinkEndPredicate is_usable_;
  std::vector<SwitchId> origins_;
  std::set<size_t> rack_counts_ = {SIZE_MAX};
  // By the smallest rack count among those files.
  std::map<size_t, std::set<SwitchId>> searches_;
};

// Returns nothing if no local switch answers. A map is stale beyond the switches that its owner
// reaches, so each running local switch that no earlier map's owner reaches is asked too. Of an
// entry that is stale in all maps, the latest version counts.
std::optional<FabricView> RequestMaps(const Fabric& fabric) {
  std::optional<FabricView> view;
  std::set<SwitchId> current_ids;
  for (const SwitchId id : ListLocalSwitchesByReach(fabric)) {
    if (current_ids.contains(id)) continue;
    if (view && fabric.GetProcessStatus(id).state != SwitchState::kRunning) continue;
    const std::optional<FabricView> map = RequestMap(fabric, id);
    if (!map) continue;
    if (!view) view = map;
    if (fabric.local_switches().size() == map->size()) break;
    for (const SwitchId other : FindJoinedSwitches(fabric.topology(), *map, CarriesMap, {id})) {
      if (current_ids.insert(other).second) (*view)[other] = (*map)[other];
    }
    for (size_t other = 0; other < map->size(); ++other) {
      if (current_ids.contains(other) || (*map)[other].sequence <= (*view)[other].sequence)
        continue;
      (*view)[other] = (*map)[other];
    }
  }
  return view;
}

}  // namespace

std::vector<SwitchId> ListLocalSwitchesByReach(const Fabric& fabric) {
  std::set<std::pair<uint64_t, SwitchId>, std::greater<>> candidates;
  for (const SwitchId id : fabric.local_switches()) {
    candidates.emplace(fabric.GetSharedState(id).counters().reachable_rack_count.Get(), id);
  }
  std::vector<SwitchId> ids;
  ids.reserve(candidates.size());
  for (const auto& [rack_count, id] : candidates) ids.push_back(id);
  return ids;
}

std::optional<FabricView> RequestMap(const Fabric& fabric, SwitchId id) try {
  return ParseMap(
      fabric,
      fabric.SendRequest(id, {{"command", "inspect_map"}}, kMapResponseTimeout).at("switches"));
} catch (const OperationError&) {
  return std::nullopt;
}

std::optional<FabricView> ReadFabricView(const Fabric& fabric) {
  std::optional<FabricView> view = RequestMaps(fabric);
  if (!view && fabric.local_switches().size() < fabric.topology().switches.size()) return {};
  if (!view) view = ParseMap(fabric, nlohmann::json());
  for (const SwitchId id : fabric.local_switches()) ReadLocalSwitch(fabric, id, (*view)[id]);
  return view;
}

Condition GetLinkCondition(const Topology& topology, const FabricView& view,
                           const TopologyLink& link) {
  const auto get_end = [&](SwitchId id) { return view[id].link_ends[link.GetPort(id)]; };
  const Condition worst = std::max(get_end(link.switches[0]), get_end(link.switches[1]));
  const bool is_up_at_tor = std::ranges::any_of(link.switches, [&](SwitchId id) {
    return id < topology.addresses.rack_count() && get_end(id) <= Condition::kLossy;
  });
  return worst == Condition::kFailed && is_up_at_tor ? Condition::kAwaitingTor : worst;
}

std::set<SwitchId> FindFloodedSwitches(const Fabric& fabric, const FabricView& view,
                                       const std::vector<SwitchId>& ids) {
  std::vector<SwitchId> origins;
  // The map does not show whether a drained link is up unless it is healthy.
  for (const SwitchId id : ids) {
    if (fabric.GetProcessStatus(id).state != SwitchState::kRunning) continue;
    origins.push_back(id);
    for (const LinkEndSnapshot& end : fabric.ReadLinkEnds(id)) {
      if (end.link.is_up.Get() != 0 && !IsLinkCut(end.control)) origins.push_back(end.neighbor);
    }
  }
  return FindJoinedSwitches(fabric.topology(), view, CarriesMap, std::move(origins));
}

std::set<SwitchId> FindReachedSwitches(const Fabric& fabric, const FabricView& view) {
  std::set<SwitchId> reached = FindFloodedSwitches(fabric, view, fabric.local_switches());
  // The stopped local switches are no origins, because the state of their links is stale.
  reached.insert(fabric.local_switches().begin(), fabric.local_switches().end());
  return reached;
}

void EraseUnreachableSwitches(const Fabric& fabric, SwitchId id, std::vector<SwitchId>& neighbors) {
  const auto view = ReadFabricView(fabric);
  if (!view) return;
  RackSearches searches(fabric.topology(), *view, CarriesData, {id});
  std::erase_if(neighbors,
                [&](SwitchId peer) { return !fabric.IsLocal(peer) && !searches.IsJoined(peer); });
}

void EraseForgottenRacks(const Fabric& fabric, const FabricView& view,
                         const std::vector<SwitchId>& ids, size_t kept_host_count,
                         std::vector<RackId>& racks) {
  const Topology& topology = fabric.topology();
  // The most hosts in a file of each machine. The entry of an unreachable switch may be outdated.
  std::map<MachineAddress, size_t> host_counts;
  for (const SwitchId other : FindJoinedSwitches(topology, view, CarriesMap, ids)) {
    size_t& host_count = host_counts[topology.switches[other].endpoint.address];
    host_count = std::max(host_count, view[other].host_count);
  }
  std::erase_if(racks, [&](RackId rack) {
    // A machine reconfigures its switches only after it has stopped the removed ToRs.
    const auto machine = host_counts.find(topology.switches[rack].endpoint.address);
    std::vector<HostIndex> removed_hosts = ListRackHosts(topology.addresses, rack);
    std::erase_if(removed_hosts, [&](HostIndex host) { return host < kept_host_count; });
    return !removed_hosts.empty() && machine != host_counts.end() &&
           machine->second <= std::ranges::min(removed_hosts);
  });
}

void EraseExpiredRacks(const Fabric& fabric, const FabricView& view,
                       const std::vector<SwitchId>& ids, std::vector<RackId>& racks) {
  RackSearches data_searches(fabric.topology(), view, CarriesData, ids);
  RackSearches topology_searches(fabric.topology(), view, IsInTopology, ids);
  std::erase_if(racks, [&](RackId rack) {
    return !data_searches.IsJoined(rack) && !topology_searches.IsJoined(rack);
  });
}

bool IsLinkCut(const WireControl& control) {
  return control.is_outgoing_cut.Get() || control.is_incoming_cut.Get() ||
         control.loss_fraction.Get() >= 1;
}

}  // namespace suvi
