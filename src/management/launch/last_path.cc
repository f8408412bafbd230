#include "management/launch/last_path.h"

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
  Condition transit = Condition::kUnknown;
  // Indexed like TopologySwitch::links.
  std::vector<Condition> link_ends;
  // Of the topology file that the switch runs.
  size_t rack_count = kMaxRackCount;
};

Condition ConvertGrade(LinkGrade grade) {
  if (grade < LinkGrade::kLossy) return Condition::kWorking;
  if (grade == LinkGrade::kLossy) return Condition::kLossy;
  return grade == LinkGrade::kDrained ? Condition::kDrained : Condition::kFailed;
}

// Asks the switch that reaches the most racks, because one that is cut off has a stale map.
std::optional<nlohmann::json> RequestMap(const Fabric& fabric) {
  std::set<std::pair<uint64_t, SwitchId>, std::greater<>> candidates;
  for (const SwitchId id : fabric.local_switches()) {
    candidates.emplace(fabric.GetSharedState(id).counters().reachable_rack_count.Get(), id);
  }
  for (const auto& [rack_count, id] : candidates) {
    try {
      return fabric.SendRequest(id, {{"command", "inspect_map"}}, kResponseTimeout).at("switches");
    } catch (const OperationError&) {
      continue;
    }
  }
  return std::nullopt;
}

// The result is indexed by SwitchId. The link ends that `map` does not list have failed.
std::vector<SwitchConditions> ParseMap(const Fabric& fabric, const nlohmann::json& map) {
  const Topology& topology = fabric.topology();
  std::vector<SwitchConditions> switches(topology.switches.size());
  for (size_t id = 0; id < switches.size(); ++id) {
    switches[id].link_ends.resize(topology.switches[id].links.size(), Condition::kFailed);
  }
  for (const nlohmann::json& entry : map) {
    const std::optional<SwitchId> id = fabric.labels().FindSwitch(entry.at("label"));
    if (!id) continue;
    switches[*id].transit = entry.at("is_drained") ? Condition::kDrained : Condition::kWorking;
    switches[*id].rack_count = entry.at("rack_count");
    for (const nlohmann::json& end : entry.at("links")) {
      const std::optional<SwitchId> neighbor = fabric.labels().FindSwitch(end.at("neighbor"));
      if (const auto link = neighbor ? FindLink(topology, *id, *neighbor) : std::nullopt) {
        switches[*id].link_ends[topology.links[*link].GetPort(*id)] = ConvertGrade(end.at("grade"));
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

// Returns nothing if the state of remote switches is unknown.
std::optional<std::vector<SwitchConditions>> ReadConditions(const Fabric& fabric) {
  const std::optional<nlohmann::json> map = RequestMap(fabric);
  if (!map && fabric.local_switches().size() < fabric.topology().switches.size()) return {};
  std::vector<SwitchConditions> switches = ParseMap(fabric, map.value_or(nlohmann::json()));
  for (const SwitchId id : fabric.local_switches()) ReadLocalSwitch(fabric, id, switches[id]);
  return switches;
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

// Returns `origins`, and the switches that links which are up join to them. It leaves out those
// whose files have fewer racks than `min_rack_count`.
std::set<SwitchId> FindJoinedSwitches(const Topology& topology,
                                      std::span<const SwitchConditions> switches,
                                      std::vector<SwitchId> origins, size_t min_rack_count = 0) {
  std::set<SwitchId> reached(origins.begin(), origins.end());
  for (std::vector<SwitchId> pending = std::move(origins); !pending.empty();) {
    const SwitchId next = pending.back();
    pending.pop_back();
    for (const uint32_t index : topology.switches[next].links) {
      const TopologyLink& link = topology.links[index];
      if (GetLinkCondition(topology, switches, link) > Condition::kLossy) continue;
      for (const SwitchId end : link.switches) {
        if (switches[end].rack_count >= min_rack_count && reached.insert(end).second)
          pending.push_back(end);
      }
    }
  }
  return reached;
}

// The sides of a partition do not see each other's drains, so only one side may take a path away:
// the one with most racks of `topology`, or with half of them and the first.
bool ReachesMostRacks(const Fabric& fabric, const Topology& topology,
                      std::span<const SwitchConditions> switches) {
  std::vector<SwitchId> origins = fabric.local_switches();
  // A drained link still carries the map, but only its own ends know whether it is up.
  for (const SwitchId id : fabric.local_switches()) {
    if (fabric.GetProcessStatus(id).state != SwitchState::kRunning) continue;
    for (const LinkEndSnapshot& end : fabric.ReadLinkEnds(id)) {
      if (end.link.is_up.Get() != 0) origins.push_back(end.neighbor);
    }
  }
  const std::set<SwitchId> reached = FindJoinedSwitches(topology, switches, std::move(origins));
  const auto rack_count = static_cast<SwitchId>(topology.addresses.rack_count());
  const auto reached_count = std::distance(reached.begin(), reached.lower_bound(rack_count));
  return 2 * reached_count + (reached.contains(0) ? 1 : 0) > rack_count;
}

// Returns why `withdrawal` may take a last path that `switches` do not show; empty if it cannot.
std::string FindUncertainty(const Fabric& fabric, const Topology& topology,
                            std::span<const SwitchConditions> switches,
                            const Withdrawal& withdrawal) {
  if (!ReachesMostRacks(fabric, topology, switches))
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
  return "";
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
      UsableGraph after = before;
      if (withdrawal_.transit_switch) after.can_forward[*withdrawal_.transit_switch] = false;
      for (const uint32_t index : withdrawal_.links) after.is_link_usable[index] = false;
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

 private:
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

  const Topology& topology_;
  const Withdrawal& withdrawal_;
  // The last graph of each condition in which two racks depended on the withdrawn part.
  std::map<Condition, UsableGraph> dependent_graphs_;
};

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
      if (const std::string cause = FindUncertainty(fabric, topology, *switches, withdrawal);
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
           !FindJoinedSwitches(topology, *switches, {id}, min_rack_count).contains(peer);
  });
}

bool IsLinkCut(const WireControl& control) {
  return control.is_outgoing_cut.Get() || control.is_incoming_cut.Get() ||
         control.loss_fraction.Get() >= 1;
}

}  // namespace suvi
