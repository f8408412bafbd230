#include "management/launch/generation.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "core/config/values.h"
#include "management/launch/maintenance/drain_record.h"
#include "management/topology/topology_change.h"

namespace suvi {
namespace {

void RequireNewGeneration(const Fabric& fabric, const FabricView& view,
                          const std::map<SwitchId, Placement>& contradicted_moves,
                          TopologyRevision next) {
  const TopologyRevision running = ReadRevision(fabric);
  const auto refuse = [&](const std::string& reason) {
    throw OperationError(
        fmt::format("refusing to apply generation {}: {}; give the file a higher generation",
                    next.generation, reason));
  };
  if (next.generation < running.generation) {
    refuse(fmt::format("this machine already runs generation {}", running.generation));
  }
  if (next.generation == running.generation)
    refuse("this machine runs another file with that number");
  for (const auto& [id, placement] : contradicted_moves) {
    if (placement.generation < next.generation) continue;
    refuse(fmt::format("generation {} has moved a switch to machine {}", placement.generation,
                       FormatIpv4Address(placement.address)));
  }
  if (view.empty()) return;
  for (const SwitchId id : FindReachedSwitches(fabric, view)) {
    const TopologyRevision other = view[id].revision;
    if (other.generation != next.generation || other.digest == next.digest) continue;
    refuse(fmt::format("machine {} runs another file with that number",
                       FormatIpv4Address(fabric.topology().switches[id].endpoint.address)));
  }
}

// Whether this machine is in the majority, all of which runs the file with `digest`.
bool IsOnlyFileOfMajority(const Fabric& fabric, const FabricView& view, uint32_t digest) {
  if (view.empty()) return false;
  const std::set<SwitchId> reached = FindReachedSwitches(fabric, view);
  return HasMostRacks(fabric, reached) && std::ranges::all_of(reached, [&](SwitchId id) {
           // The entry of a fenced neighbor is that of its other instance, which may be gone.
           return fabric.IsLocal(id) || view[id].revision.digest == digest ||
                  view[id].address != fabric.topology().switches[id].endpoint.address;
         });
}

}  // namespace

TopologyRevision ReadRevision(const Fabric& fabric) {
  TopologyRevision newest;
  for (const SwitchId id : fabric.local_switches()) {
    const TopologyRevision revision = fabric.GetSharedState(id).counters().topology_revision.Get();
    if (revision.generation >= newest.generation) newest = revision;
  }
  return newest;
}

void PublishRevision(const Fabric& fabric, TopologyRevision revision) {
  for (const SwitchId id : fabric.local_switches()) {
    fabric.GetSharedState(id).counters().topology_revision.Configure(revision);
  }
}

FloodedMoves RequestMoves(const Fabric& fabric) {
  for (const SwitchId id : ListLocalSwitchesByReach(fabric)) {
    try {
      const nlohmann::json response =
          fabric.SendRequest(id, {{"command", "list_moves"}}, kMapResponseTimeout);
      FloodedMoves moves;
      for (const nlohmann::json& move : response.at("moves"))
        moves[move.at("label")] = {move.at("generation"), move.at("address")};
      return moves;
    } catch (const OperationError&) {
      continue;
    }
  }
  return {};
}

std::map<SwitchId, Placement> ListContradictedMoves(const FloodedMoves& moves,
                                                    const Topology& topology) {
  if (moves.empty()) return {};
  const SwitchLabels labels(topology);
  std::map<SwitchId, Placement> contradicted_moves;
  for (const auto& [label, placement] : moves) {
    const std::optional<SwitchId> id = labels.FindSwitch(label);
    if (id && topology.switches[*id].endpoint.address != placement.address)
      contradicted_moves[*id] = placement;
  }
  return contradicted_moves;
}

TopologyRevision ChooseRevision(const Fabric& fabric, const FloodedMoves& moves,
                                const Topology& target) {
  const TopologyRevision running = ReadRevision(fabric);
  const TopologyRevision unchanged{running.generation, running.digest};
  TopologyRevision next{target.generation, ComputeTopologyDigest(target)};
  const std::map<SwitchId, Placement> contradicted_moves = ListContradictedMoves(moves, target);
  const bool is_running = next.digest == running.digest;
  if (is_running && (contradicted_moves.empty() || target.generation != 0)) return unchanged;
  const bool has_remote_switches =
      fabric.local_switches().size() < fabric.topology().switches.size();
  const FabricView view =
      has_remote_switches ? ReadFabricView(fabric).value_or(FabricView()) : FabricView();
  // Otherwise no machine has the file of those moves any longer, and a new generation ends them.
  if (is_running && !IsOnlyFileOfMajority(fabric, view, next.digest)) return unchanged;
  if (target.generation != 0) {
    RequireNewGeneration(fabric, view, contradicted_moves, next);
    return next;
  }
  uint32_t highest_generation = running.generation;
  for (const auto& [label, placement] : moves)
    highest_generation = std::max(highest_generation, placement.generation);
  for (const SwitchConditions& other : view) {
    highest_generation = std::max(highest_generation, other.revision.generation);
    if (other.revision.digest != next.digest) continue;
    next.generation = std::max(next.generation, other.revision.generation);
  }
  if (next.generation > running.generation) return next;
  if (highest_generation == UINT32_MAX) {
    throw OperationError(
        fmt::format("no generation follows {}; stop the fabric with `suvi down` on every machine",
                    highest_generation));
  }
  next.generation = highest_generation + 1;
  return next;
}

std::string DescribeFence(const Fabric& fabric, SwitchId id) {
  const Placement placement = fabric.GetSharedState(id).counters().placement.Get();
  if (placement.generation == 0 ||
      placement.address == fabric.topology().switches[id].endpoint.address)
    return "";
  return fmt::format(
      "is fenced: generation {} has moved it to machine {}; apply a newer file on the other "
      "machines, or stop this one with `suvi down`",
      placement.generation, FormatIpv4Address(placement.address));
}

std::vector<RemoteRevision> ListRemoteRevisions(const Fabric& fabric, SwitchId id) {
  if (fabric.local_switches().size() == fabric.topology().switches.size()) return {};
  const std::optional<FabricView> view = RequestMap(fabric, id);
  if (!view) return {};
  std::vector<RemoteRevision> revisions;
  std::set<MachineAddress> machines;
  for (const SwitchId other : FindFloodedSwitches(fabric, *view, {id})) {
    if (fabric.IsLocal(other) || !(*view)[other].is_in_map) continue;
    if (machines.insert(fabric.topology().switches[other].endpoint.address).second) {
      revisions.push_back({other, (*view)[other].revision});
    }
  }
  return revisions;
}

std::vector<RemoteRevision> ListReportedRevisions(const Fabric& fabric) {
  std::vector<RemoteRevision> revisions;
  std::set<Ipv4Address> machines;
  for (const auto& [id, report] : fabric.reports()) {
    if (machines.insert(fabric.topology().switches[id].endpoint.address).second)
      revisions.push_back({id, fabric.GetSharedState(id).counters().topology_revision.Get()});
  }
  return revisions;
}

}  // namespace suvi
