#include "management/launch/maintenance/last_path.h"

#include <fmt/core.h>

#include <map>
#include <random>

#include "base/errors.h"
#include "management/launch/maintenance/drain_record.h"
#include "management/launch/maintenance/reachability.h"

namespace suvi {
namespace {

constexpr int kCheckIntervalPeriods = 10;
// Longer than the flood of a drain, and short enough to restore a path within the failover bound.
constexpr int kDrainCheckIntervalPeriods = 3;
// Two machines whose drains have collided resume them after a random backoff of up to this many
// periods for each collision, so that the later one sees the earlier one's drain.
constexpr int kBackoffPeriods = 10;
// A path that has been missing this often is no replacement.
constexpr int kMaxSuspensionCount = 8;
constexpr const char* kUnrecordedCause = "the map does not show the drain of the removed links";

// The paths of each condition that a withdrawal must leave.
class PathRequirement {
 public:
  PathRequirement(const Topology& topology, const Withdrawal& withdrawal)
      : topology_(topology), withdrawal_(withdrawal) {
    for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) {
      if (std::ranges::count(withdrawal.moved_racks, rack) == 0) racks_.push_back(rack);
    }
  }

  // Racks that have once depended on the withdrawn part need another path of that condition, even
  // if the one through that part has failed since.
  std::optional<std::array<RackId, 2>> FindRacksWithWorsePath(const FabricView& view) {
    UsableGraph previous;
    for (const Condition limit : {Condition::kWorking, Condition::kLossy, Condition::kAwaitingTor,
                                  Condition::kFailed, Condition::kUnknown}) {
      if (limit == Condition::kFailed && !withdrawal_.is_permanent) break;
      if (limit == Condition::kFailed && !withdrawal_.needs_record) continue;
      const UsableGraph before = BuildGraph(view, limit);
      const UsableGraph after = ApplyWithdrawal(before);
      if (const auto earlier = dependent_graphs_.find(limit); earlier != dependent_graphs_.end()) {
        if (const auto racks = FindDisconnectedSwitches(topology_, earlier->second, after, racks_))
          return racks;
      }
      if (std::exchange(previous, before) == before) continue;
      if (const auto racks = FindDisconnectedSwitches(topology_, before, after, racks_)) {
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

  [[nodiscard]] UsableGraph BuildGraph(const FabricView& view, Condition limit) const {
    UsableGraph graph;
    for (SwitchId id = 0; const SwitchConditions& node : view) {
      graph.can_forward.push_back(node.transit <= limit);
      // Like a failed switch, an outdated one may be repaired.
      if (limit < Condition::kFailed && node.rack_count < topology_.addresses.rack_count()) {
        graph.outdated_rack_counts[id] = node.rack_count;
      }
      ++id;
    }
    for (const TopologyLink& link : topology_.links) {
      graph.is_link_usable.push_back(GetLinkCondition(topology_, view, link) <= limit);
    }
    return graph;
  }

 private:
  const Topology& topology_;
  const Withdrawal& withdrawal_;
  // Those that need paths.
  std::vector<RackId> racks_;
  // The last graph of each condition in which two racks depended on the withdrawn part.
  std::map<Condition, UsableGraph> dependent_graphs_;
};

// A link that another machine may have removed replaces no path. Whichever of those links exist,
// a path consists of them and of parts that join their ends and the racks, so these must stay
// joined. Returns two that do not.
std::optional<std::array<SwitchId, 2>> FindSwitchesWithoutCertainPath(
    const Fabric& fabric, const Topology& topology, const FabricView& view,
    const std::set<SwitchId>& reached, const std::vector<uint32_t>& withdrawn_links,
    const PathRequirement& requirement) {
  const UsableGraph all_links = requirement.BuildGraph(view, Condition::kUnknown);
  UsableGraph before = all_links;
  const UsableGraph remaining = requirement.ApplyWithdrawal(all_links);
  const std::set<uint32_t> withdrawn(withdrawn_links.begin(), withdrawn_links.end());
  std::set<SwitchId> ends;
  for (uint32_t index = 0; index < topology.links.size(); ++index) {
    const TopologyLink& link = topology.links[index];
    if (!before.is_link_usable[index] || withdrawn.contains(index) ||
        !MayBeRemoved(fabric, view, reached, link))
      continue;
    before.is_link_usable[index] = false;
    for (const SwitchId id : link.switches) {
      if (remaining.is_link_usable[index] && remaining.can_forward[id]) ends.insert(id);
    }
  }
  if (before == all_links) return std::nullopt;
  for (size_t rack = 0; rack < topology.addresses.rack_count(); ++rack) ends.insert(rack);
  return FindDisconnectedSwitches(topology, before, requirement.ApplyWithdrawal(before),
                                  std::vector(ends.begin(), ends.end()));
}

// Returns why this machine may not decide on `withdrawal`, or has not recorded it; empty if it may.
// `topology` has only the racks that stay. With `is_drained`, the maps must show the links' drains.
std::string FindRecordObstacle(const Fabric& fabric, const Topology& topology,
                               const FabricView& view, const Withdrawal& withdrawal,
                               const PathRequirement& requirement, bool is_drained) {
  if (fabric.local_switches().size() == topology.switches.size()) return "";
  const std::set<SwitchId> reached = FindReachedSwitches(fabric, view);
  const bool is_removal = withdrawal.flooding_switches.empty();
  std::vector<uint32_t> links = withdrawal.links;
  if (withdrawal.transit_switch) links = topology.switches[*withdrawal.transit_switch].links;
  if (is_removal) {
    links = ListUnrecordedLinks(fabric, view, reached, links, topology.addresses.rack_count());
    if (links.empty()) return "";
  }
  if (!HasMostRacks(fabric, reached)) return "this machine reaches too few of the racks";
  if (const auto ids =
          FindSwitchesWithoutCertainPath(fabric, topology, view, reached, links, requirement)) {
    for (const SwitchId id : *ids) {
      if (view[id].transit != Condition::kUnknown) continue;
      return "this machine's switches have not heard of " + topology.switches[id].name;
    }
    return fmt::format("another machine may have removed the other paths between {} and {}",
                       topology.switches[(*ids)[0]].name, topology.switches[(*ids)[1]].name);
  }
  if (!CanFloodDrain(fabric, view,
                     is_removal ? fabric.local_switches() : withdrawal.flooding_switches)) {
    return is_removal ? "its running switches reach too few of the racks to announce the removal"
                      : "the switch to drain, or the link's local end, is not running or reaches "
                        "too few of the "
                        "racks to announce the drain";
  }
  if (is_drained && !RecordLinkDrains(fabric, view, links)) return kUnrecordedCause;
  return "";
}

Duration DrawBackoff(const Transaction& transaction, Duration probe_period) {
  if (!transaction.has_leases()) return {};
  const Duration limit = (transaction.suspension_count() + 1) * kBackoffPeriods * probe_period;
  std::random_device device;
  return Duration(std::uniform_int_distribution<Duration::rep>(0, limit.count())(device));
}

}  // namespace

Duration GetDrainCheckInterval(const Settings& settings) {
  return std::min(kDrainCheckIntervalPeriods * settings.probe_period.value(),
                  GetPathCheckInterval(settings));
}

Duration GetPathCheckInterval(const Settings& settings) {
  return std::min(
      std::max(kMapResponseTimeout, kCheckIntervalPeriods * settings.probe_period.value()),
      settings.hold_timeout / 4);
}

std::optional<std::string> FindDependentRacks(Transaction& transaction, const Fabric& fabric,
                                              const Withdrawal& withdrawal) {
  Topology topology = fabric.topology();
  topology.addresses.first_hosts.resize(
      std::min(topology.addresses.rack_count(), withdrawal.kept_rack_count) + 1);
  // Links are briefly down after a stall or a restart. A short --timeout does not end this wait.
  const Duration dead_interval = kDeadIntervalPeriods * topology.settings.probe_period.value();
  const Duration backoff = DrawBackoff(transaction, topology.settings.probe_period.value());
  const Duration extra_time =
      GetPathCheckInterval(topology.settings) + dead_interval + backoff - transaction.timeout();
  std::optional<std::array<RackId, 2>> dependent_racks;
  // A path that was missing counts only once it has lasted, because a flapping link is up at times.
  TimePoint stable_time;
  PathRequirement requirement(topology, withdrawal);
  std::string unknown_state_cause = "no local switch answers";
  const auto has_other_paths = [&] {
    const auto view = ReadFabricView(fabric);
    if (!view) return false;
    const auto racks = requirement.FindRacksWithWorsePath(*view);
    if (!racks && withdrawal.needs_record) {
      if (const std::string cause =
              FindRecordObstacle(fabric, topology, *view, withdrawal, requirement,
                                 withdrawal.is_leased && !transaction.are_drains_suspended());
          !cause.empty()) {
        unknown_state_cause = cause;
        // The flood takes time to reach the other machines.
        if (cause == kUnrecordedCause) stable_time = GetMonotonicTime() + dead_interval;
        return false;
      }
    }
    if (!racks) return GetMonotonicTime() >= stable_time;
    dependent_racks = racks;
    transaction.SuspendDrains();
    const bool may_resume = transaction.suspension_count() < kMaxSuspensionCount;
    stable_time = may_resume ? GetMonotonicTime() + dead_interval + backoff : kNever;
    return false;
  };
  if (transaction.WaitUntil(has_other_paths, extra_time)) {
    transaction.ResumeDrains();
    return std::nullopt;
  }
  if (!dependent_racks) {
    const bool is_removal = withdrawal.needs_record && withdrawal.flooding_switches.empty();
    throw OperationError("cannot check for a last path: " + unknown_state_cause +
                         ", so the state of the other machines is unknown" +
                         (is_removal ? "; --force removes the links anyway" : ""));
  }
  return topology.switches[(*dependent_racks)[0]].name + " and " +
         topology.switches[(*dependent_racks)[1]].name;
}

bool CanCheckPaths(const Fabric& fabric) { return ReadFabricView(fabric).has_value(); }

}  // namespace suvi
