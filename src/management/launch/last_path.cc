#include "management/launch/last_path.h"

#include <fmt/core.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/errors.h"
#include "core/link/link_state.h"
#include "management/launch/reachability.h"

namespace suvi {
namespace {

// Longer than a stall of the machine.
constexpr Duration kResponseTimeout = std::chrono::seconds(1);
constexpr int kCheckIntervalPeriods = 10;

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
  Condition transit = Condition::kUnknown;
  // Indexed like TopologySwitch::links.
  std::vector<Condition> link_ends;
  std::vector<LinkGrade> flooded_grades;
  // Of the topology file that the switch runs.
  size_t rack_count = kMaxRackCount;
  size_t host_count = SIZE_MAX;
};

Condition ConvertGrade(LinkGrade grade) {
  if (grade < LinkGrade::kLossy) return Condition::kWorking;
  if (grade == LinkGrade::kLossy) return Condition::kLossy;
  return grade > LinkGrade::kRemoved ? Condition::kDrained : Condition::kFailed;
}

// The result is indexed by SwitchId. The link ends that `map` does not list have failed.
std::vector<SwitchConditions> ParseMap(const Fabric& fabric, const nlohmann::json& map) {
  const Topology& topology = fabric.topology();
  std::vector<SwitchConditions> switches(topology.switches.size());
  for (size_t id = 0; id < switches.size(); ++id) {
    switches[id].link_ends.resize(topology.switches[id].links.size(), Condition::kFailed);
    switches[id].flooded_grades.resize(topology.switches[id].links.size(), LinkGrade::kUnlisted);
  }
  for (const nlohmann::json& entry : map) {
    const std::optional<SwitchId> id = fabric.labels().FindSwitch(entry.at("label"));
    if (!id) continue;
    switches[*id].is_in_map = true;
    switches[*id].transit = entry.at("is_drained") ? Condition::kDrained : Condition::kWorking;
    switches[*id].rack_count = entry.at("rack_count");
    switches[*id].host_count = entry.value("host_count", SIZE_MAX);
    for (const nlohmann::json& end : entry.at("links")) {
      const std::optional<SwitchId> neighbor = fabric.labels().FindSwitch(end.at("neighbor"));
      if (const auto link = neighbor ? FindLink(topology, *id, *neighbor) : std::nullopt) {
        const size_t port = topology.links[*link].GetPort(*id);
        switches[*id].flooded_grades[port] = end.at("grade");
        switches[*id].link_ends[port] = ConvertGrade(end.at("grade"));
      }
    }
  }
  return switches;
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
  for (size_t port = 0; Condition & end : conditions.link_ends) {
    end = ReadLocalLinkEnd(fabric, id, GetNeighbor(fabric.topology(), id, port++), end);
  }
}

Condition GetLinkCondition(const Topology& topology, std::span<const SwitchConditions> switches,
                           const TopologyLink& link) {
  const auto get_end = [&](SwitchId id) { return switches[id].link_ends[link.GetPort(id)]; };
  const Condition worst = std::max(get_end(link.switches[0]), get_end(link.switches[1]));
  const bool is_up_at_tor = std::ranges::any_of(link.switches, [&](SwitchId id) {
    return id < topology.addresses.rack_count() && get_end(id) <= Condition::kLossy;
  });
  return worst == Condition::kFailed && is_up_at_tor ? Condition::kAwaitingTor : worst;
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
std::set<SwitchId> FindJoinedSwitches(const Topology& topology,
                                      std::span<const SwitchConditions> switches,
                                      LinkEndPredicate is_usable, std::vector<SwitchId> origins,
                                      size_t min_rack_count = 0) {
  std::set<SwitchId> reached(origins.begin(), origins.end());
  for (std::vector<SwitchId> pending = std::move(origins); !pending.empty();) {
    const SwitchId next = pending.back();
    pending.pop_back();
    for (const uint32_t index : topology.switches[next].links) {
      const TopologyLink& link = topology.links[index];
      const auto is_end_usable = [&](SwitchId id) {
        return is_usable(switches[id], link.GetPort(id));
      };
      if (!std::ranges::all_of(link.switches, is_end_usable)) continue;
      for (const SwitchId end : link.switches) {
        if (switches[end].rack_count >= min_rack_count && reached.insert(end).second)
          pending.push_back(end);
      }
    }
  }
  return reached;
}

// Returns nothing if no local switch answers. A map is stale beyond the switches that its owner
// reaches, so each running local switch that no earlier map's owner reaches is asked too. The
// entries that stay stale are those of the switch that reaches the most racks.
std::optional<std::vector<SwitchConditions>> RequestMaps(const Fabric& fabric) {
  std::set<std::pair<uint64_t, SwitchId>, std::greater<>> candidates;
  for (const SwitchId id : fabric.local_switches()) {
    candidates.emplace(fabric.GetSharedState(id).counters().reachable_rack_count.Get(), id);
  }
  std::optional<std::vector<SwitchConditions>> switches;
  std::set<SwitchId> current_ids;
  for (const auto& [rack_count, id] : candidates) {
    if (current_ids.contains(id)) continue;
    if (switches && fabric.GetProcessStatus(id).state != SwitchState::kRunning) continue;
    nlohmann::json response;
    try {
      response = fabric.SendRequest(id, {{"command", "inspect_map"}}, kResponseTimeout);
    } catch (const OperationError&) {
      continue;
    }
    const std::vector<SwitchConditions> map = ParseMap(fabric, response.at("switches"));
    if (!switches) switches = map;
    if (fabric.local_switches().size() == map.size()) break;
    for (const SwitchId other : FindJoinedSwitches(fabric.topology(), map, CarriesMap, {id})) {
      if (current_ids.insert(other).second) (*switches)[other] = map[other];
    }
  }
  return switches;
}

// Returns nothing if the state of remote switches is unknown.
std::optional<std::vector<SwitchConditions>> ReadConditions(const Fabric& fabric) {
  std::optional<std::vector<SwitchConditions>> switches = RequestMaps(fabric);
  if (!switches && fabric.local_switches().size() < fabric.topology().switches.size()) return {};
  if (!switches) switches = ParseMap(fabric, nlohmann::json());
  for (const SwitchId id : fabric.local_switches()) ReadLocalSwitch(fabric, id, (*switches)[id]);
  return switches;
}

// Returns the switches that receive the map entries of the running ones of the local `ids`.
std::set<SwitchId> FindFloodedSwitches(const Fabric& fabric,
                                       std::span<const SwitchConditions> switches,
                                       const std::vector<SwitchId>& ids) {
  std::vector<SwitchId> origins;
  // The map does not show whether a drained link is up unless it is healthy.
  for (const SwitchId id : ids) {
    if (fabric.GetProcessStatus(id).state != SwitchState::kRunning) continue;
    origins.push_back(id);
    for (const LinkEndSnapshot& end : fabric.ReadLinkEnds(id)) {
      if (end.link.is_up.Get() != 0) origins.push_back(end.neighbor);
    }
  }
  return FindJoinedSwitches(fabric.topology(), switches, CarriesMap, std::move(origins));
}

// Returns the switches on this machine's side of any partition.
std::set<SwitchId> FindReachedSwitches(const Fabric& fabric,
                                       std::span<const SwitchConditions> switches) {
  std::set<SwitchId> reached = FindFloodedSwitches(fabric, switches, fabric.local_switches());
  // The stopped local switches are no origins, because the state of their links is stale.
  reached.insert(fabric.local_switches().begin(), fabric.local_switches().end());
  return reached;
}

size_t CountReachedRacks(const std::set<SwitchId>& reached, size_t rack_count) {
  return std::distance(reached.begin(), reached.lower_bound(rack_count));
}

// The sides of a partition do not see each other's drains, so only one side may take a path away:
// the one with most racks, or with half of them and the first.
bool ReachesMostRacks(const std::set<SwitchId>& reached, size_t rack_count) {
  return 2 * CountReachedRacks(reached, rack_count) + (reached.contains(0) ? 1 : 0) > rack_count;
}

// Whether every other machine that may take a path away learns of a drain of the local `ids`.
bool CanFloodDrain(const Fabric& fabric, std::span<const SwitchConditions> switches,
                   const std::vector<SwitchId>& ids) {
  const Topology& topology = fabric.topology();
  const std::set<SwitchId> flooded = FindFloodedSwitches(fabric, switches, ids);
  if (ReachesMostRacks(flooded, topology.addresses.rack_count())) return true;
  std::set<Ipv4Address> informed_machines;
  for (const SwitchId id : flooded)
    informed_machines.insert(topology.switches[id].endpoint.address);
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    if (!fabric.IsLocal(id) && !informed_machines.contains(topology.switches[id].endpoint.address))
      return false;
  }
  return true;
}

UsableGraph RestrictForwarding(UsableGraph graph, const std::set<SwitchId>& ids) {
  for (size_t id = 0; id < graph.can_forward.size(); ++id) {
    if (!ids.contains(id)) graph.can_forward[id] = false;
  }
  return graph;
}

// Whether the racks of `topology` need no switch outside `reached`, whatever another side drains.
bool KeepsOwnPaths(const Topology& topology, const std::set<SwitchId>& reached,
                   const UsableGraph& before, const UsableGraph& after) {
  const size_t rack_count = topology.addresses.rack_count();
  if (CountReachedRacks(reached, rack_count) < rack_count) return false;
  return !FindDisconnectedRacks(topology, before, RestrictForwarding(after, reached));
}

// Whether each path through the removed `links` has a detour within `reached`, whatever another
// side drains: the ends that stay in use all forward there, and are joined to each other.
bool KeepsOwnDetours(const Topology& topology, const std::set<SwitchId>& reached,
                     const std::vector<uint32_t>& links, const UsableGraph& after) {
  const std::set<uint32_t> removed_links(links.begin(), links.end());
  const auto is_removed = [&](uint32_t index) { return removed_links.contains(index); };
  std::set<SwitchId> ends;
  for (const uint32_t index : links) {
    for (const SwitchId id : topology.links[index].switches) {
      if (id < topology.addresses.rack_count() ||
          !std::ranges::all_of(topology.switches[id].links, is_removed))
        ends.insert(id);
    }
  }
  if (ends.empty()) return false;
  const UsableGraph own = RestrictForwarding(after, reached);
  const std::vector<bool> is_reachable = FindReachableSwitches(topology, own, *ends.begin());
  return std::ranges::all_of(ends,
                             [&](SwitchId id) { return own.can_forward[id] && is_reachable[id]; });
}

// A machine on which no ToR stays removes links on either side of a partition. Returns two racks
// that would have only paths through such machines outside `reached`.
std::optional<std::array<RackId, 2>> FindRacksWithRemovablePaths(const Topology& topology,
                                                                 const std::set<SwitchId>& reached,
                                                                 const UsableGraph& before,
                                                                 UsableGraph after) {
  // A file that keeps a rack also keeps all earlier ones, and the ToRs have the lowest ids.
  std::map<Ipv4Address, SwitchId> first_ids;
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    const SwitchId first_id =
        first_ids.try_emplace(topology.switches[id].endpoint.address, id).first->second;
    if (!reached.contains(id)) after.first_served_racks[id] = first_id;
  }
  if (after.first_served_racks.empty()) return std::nullopt;
  return FindDisconnectedRacks(topology, before, after);
}

// Leaves out the links that an `apply` on another machine has removed, or may have removed unseen:
// a switch outside `reached` floods no removal, although its machine can apply a file while other
// switches there are reached.
UsableGraph ExcludeRemovedLinks(const Fabric& fabric, std::span<const SwitchConditions> switches,
                                const std::set<SwitchId>& reached, UsableGraph graph) {
  const Topology& topology = fabric.topology();
  std::set<Ipv4Address> reached_machines;
  for (const SwitchId id : reached) reached_machines.insert(topology.switches[id].endpoint.address);
  for (size_t id = 0; id < switches.size(); ++id) {
    if (fabric.IsLocal(id)) continue;
    const TopologySwitch& node = topology.switches[id];
    if (!reached.contains(id) && reached_machines.contains(node.endpoint.address)) {
      graph.can_forward[id] = false;
    }
    for (size_t port = 0; switches[id].is_in_map && port < node.links.size(); ++port) {
      if (switches[id].flooded_grades[port] == LinkGrade::kUnlisted) {
        graph.is_link_usable[node.links[port]] = false;
      }
    }
  }
  return graph;
}

// The paths of each condition that a withdrawal must leave.
class PathRequirement {
 public:
  PathRequirement(const Topology& topology, const Withdrawal& withdrawal)
      : topology_(topology), withdrawal_(withdrawal) {}

  // Racks that have once depended on the withdrawn part need another path of that condition, even
  // if the one through that part has failed since.
  std::optional<std::array<RackId, 2>> FindRacksWithWorsePath(
      std::span<const SwitchConditions> switches) {
    UsableGraph previous;
    for (const Condition limit : {Condition::kWorking, Condition::kLossy, Condition::kAwaitingTor,
                                  Condition::kFailed, Condition::kUnknown}) {
      if (limit == Condition::kFailed && !withdrawal_.is_permanent) break;
      if (limit == Condition::kFailed && !withdrawal_.needs_most_racks) continue;
      const UsableGraph before = BuildGraph(switches, limit);
      const UsableGraph after = ApplyWithdrawal(before);
      if (const auto earlier = dependent_graphs_.find(limit); earlier != dependent_graphs_.end()) {
        if (const auto racks = FindDisconnectedRacks(topology_, earlier->second, after))
          return racks;
      }
      if (std::exchange(previous, before) == before) continue;
      if (const auto racks = FindDisconnectedRacks(topology_, before, after)) {
        dependent_graphs_[limit] = before;
        return racks;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] UsableGraph ApplyWithdrawal(UsableGraph graph) const {
    if (withdrawal_.transit_switch) graph.can_forward[*withdrawal_.transit_switch] = false;
    for (const uint32_t index : withdrawal_.links) graph.is_link_usable[index] = false;
    return graph;
  }

  [[nodiscard]] UsableGraph BuildGraph(std::span<const SwitchConditions> switches,
                                       Condition limit) const {
    UsableGraph graph;
    for (SwitchId id = 0; const SwitchConditions& node : switches) {
      graph.can_forward.push_back(node.transit <= limit);
      // Like a failed switch, an outdated one may be repaired.
      if (limit < Condition::kFailed && node.rack_count < topology_.addresses.rack_count()) {
        graph.outdated_rack_counts[id] = node.rack_count;
      }
      ++id;
    }
    for (const TopologyLink& link : topology_.links) {
      graph.is_link_usable.push_back(GetLinkCondition(topology_, switches, link) <= limit);
    }
    return graph;
  }

 private:
  const Topology& topology_;
  const Withdrawal& withdrawal_;
  // The last graph of each condition in which two racks depended on the withdrawn part.
  std::map<Condition, UsableGraph> dependent_graphs_;
};

// Returns why `withdrawal` may take a last path that `switches` do not show; empty if it cannot.
std::string FindUncertainty(const Fabric& fabric, const Topology& topology,
                            std::span<const SwitchConditions> switches,
                            const Withdrawal& withdrawal, const PathRequirement& requirement) {
  const std::set<SwitchId> reached = FindReachedSwitches(fabric, switches);
  const UsableGraph before = requirement.BuildGraph(switches, Condition::kUnknown);
  const UsableGraph after = requirement.ApplyWithdrawal(before);
  if (!ReachesMostRacks(reached, fabric.topology().addresses.rack_count()) &&
      !KeepsOwnPaths(topology, reached, before, after) &&
      (withdrawal.is_drain || !KeepsOwnDetours(topology, reached, withdrawal.links, after)))
    return "this machine reaches too few of the racks";
  // Such a ToR may have drained its other links.
  for (const uint32_t index : withdrawal.transit_switch
                                  ? topology.switches[*withdrawal.transit_switch].links
                                  : withdrawal.links) {
    for (const SwitchId id : topology.links[index].switches) {
      if (id < topology.addresses.rack_count() && switches[id].transit == Condition::kUnknown)
        return "this machine's switches have not heard of " + topology.switches[id].name;
    }
  }
  const UsableGraph certain = ExcludeRemovedLinks(fabric, switches, reached, before);
  if (const auto racks =
          FindDisconnectedRacks(topology, certain, requirement.ApplyWithdrawal(certain))) {
    return fmt::format("another machine may have removed the other paths between {} and {}",
                       topology.switches[(*racks)[0]].name, topology.switches[(*racks)[1]].name);
  }
  if (!withdrawal.is_drain) return "";
  if (const auto racks = FindRacksWithRemovablePaths(topology, reached, before, after)) {
    return fmt::format(
        "the other paths between {} and {} cross machines that this one does not reach",
        topology.switches[(*racks)[0]].name, topology.switches[(*racks)[1]].name);
  }
  if (!CanFloodDrain(fabric, switches, withdrawal.flooding_switches)) {
    return "the switch to drain, or the link's local end, is not running or reaches too few of the "
           "racks to announce the drain";
  }
  return "";
}

}  // namespace

Duration GetPathCheckInterval(const Settings& settings) {
  return std::min(std::max(kResponseTimeout, kCheckIntervalPeriods * settings.probe_period.value()),
                  settings.hold_timeout / 4);
}

std::optional<std::string> FindDependentRacks(Transaction& transaction, const Fabric& fabric,
                                              const Withdrawal& withdrawal) {
  Topology topology = fabric.topology();
  topology.addresses.first_hosts.resize(
      std::min(topology.addresses.rack_count(), withdrawal.kept_rack_count) + 1);
  // Links are briefly down after a stall or a restart. A short --timeout does not end this wait.
  const Duration dead_interval = kDeadIntervalPeriods * topology.settings.probe_period.value();
  const Duration extra_time =
      GetPathCheckInterval(topology.settings) + dead_interval - transaction.timeout();
  std::optional<std::array<RackId, 2>> dependent_racks;
  // A path that was missing counts only once it has lasted, because a flapping link is up at times.
  TimePoint stable_time;
  PathRequirement requirement(topology, withdrawal);
  std::string unknown_state_cause = "no local switch answers";
  const auto has_other_paths = [&] {
    const auto switches = ReadConditions(fabric);
    if (!switches) return false;
    const auto racks = requirement.FindRacksWithWorsePath(*switches);
    if (!racks && withdrawal.needs_most_racks) {
      if (const std::string cause =
              FindUncertainty(fabric, topology, *switches, withdrawal, requirement);
          !cause.empty()) {
        unknown_state_cause = cause;
        return false;
      }
    }
    if (racks) stable_time = GetMonotonicTime() + dead_interval;
    if (racks) dependent_racks = racks;
    return !racks && GetMonotonicTime() >= stable_time;
  };
  if (transaction.WaitUntil(has_other_paths, extra_time)) return std::nullopt;
  if (!dependent_racks) {
    throw OperationError("cannot check for a last path: " + unknown_state_cause +
                         ", so the state of the other machines is unknown");
  }
  return topology.switches[(*dependent_racks)[0]].name + " and " +
         topology.switches[(*dependent_racks)[1]].name;
}

bool CanCheckPaths(const Fabric& fabric) { return ReadConditions(fabric).has_value(); }

void EraseUnreachableSwitches(const Fabric& fabric, SwitchId id, std::vector<SwitchId>& neighbors) {
  const auto switches = ReadConditions(fabric);
  if (!switches) return;
  const Topology& topology = fabric.topology();
  std::erase_if(neighbors, [&](SwitchId peer) {
    const size_t min_rack_count = peer < topology.addresses.rack_count() ? peer + 1 : 0;
    return !fabric.IsLocal(peer) &&
           !FindJoinedSwitches(topology, *switches, CarriesData, {id}, min_rack_count)
                .contains(peer);
  });
}

void EraseRemovedRacks(const Fabric& fabric, const std::vector<SwitchId>& ids,
                       size_t kept_host_count, std::vector<RackId>& racks) {
  const auto switches = ReadConditions(fabric);
  if (!switches) return;
  const Topology& topology = fabric.topology();
  // The most hosts in a file of each machine. The entry of an unreachable switch may be outdated.
  std::map<Ipv4Address, size_t> host_counts;
  for (const SwitchId other : FindJoinedSwitches(topology, *switches, CarriesMap, ids)) {
    size_t& host_count = host_counts[topology.switches[other].endpoint.address];
    host_count = std::max(host_count, (*switches)[other].host_count);
  }
  std::erase_if(racks, [&](RackId rack) {
    const auto is_joined = [&](LinkEndPredicate is_usable) {
      return FindJoinedSwitches(topology, *switches, is_usable, ids, rack + 1).contains(rack);
    };
    // A machine reconfigures its switches only after it has stopped the removed ToRs.
    const auto machine = host_counts.find(topology.switches[rack].endpoint.address);
    const size_t first_removed_host =
        std::max<size_t>(kept_host_count, topology.addresses.first_hosts[rack]);
    if (machine != host_counts.end() && machine->second <= first_removed_host) return true;
    return !is_joined(CarriesData) && !is_joined(IsInTopology);
  });
}

bool IsLinkCut(const WireControl& control) {
  return control.is_outgoing_cut.Get() || control.is_incoming_cut.Get() ||
         control.loss_fraction.Get() >= 1;
}

}  // namespace suvi
