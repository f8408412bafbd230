#include "management/launch/generation.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "core/config/values.h"
#include "management/launch/maintenance/fabric_view.h"
#include "management/topology/topology_change.h"

namespace suvi {
namespace {

void RequireNewGeneration(const Fabric& fabric, const FabricView& view, TopologyRevision next) {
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
  if (view.empty()) return;
  for (const SwitchId id : FindReachedSwitches(fabric, view)) {
    const TopologyRevision other = view[id].revision;
    if (other.generation != next.generation || other.digest == next.digest) continue;
    refuse(fmt::format("machine {} runs another file with that number",
                       FormatIpv4Address(fabric.topology().switches[id].endpoint.address)));
  }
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

TopologyRevision ChooseRevision(const Fabric& fabric, const Topology& target) {
  const TopologyRevision running = ReadRevision(fabric);
  TopologyRevision next{target.generation, ComputeTopologyDigest(target)};
  if (next.digest == running.digest) return {running.generation, running.digest};
  const bool has_remote_switches =
      fabric.local_switches().size() < fabric.topology().switches.size();
  const FabricView view =
      has_remote_switches ? ReadFabricView(fabric).value_or(FabricView()) : FabricView();
  if (target.generation != 0) {
    RequireNewGeneration(fabric, view, next);
    return next;
  }
  uint32_t highest_generation = running.generation;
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
