#include "management/launch/apply/missed_moves.h"

#include "base/errors.h"
#include "management/launch/apply/config_files.h"
#include "management/launch/apply/live_update.h"
#include "management/launch/generation.h"
#include "management/launch/maintenance/drain_record.h"
#include "management/launch/maintenance/fabric_view.h"
#include "management/launch/maintenance/last_path.h"
#include "management/topology/topology_change.h"

namespace suvi {
namespace {

using Endpoints = std::map<SwitchLabel, Endpoint>;

// Returns the endpoint in `target` of each switch that has moved, and that is not among `reached`.
Endpoints ListUnreachedEndpoints(const Fabric& finished, const Topology& target,
                                 const std::set<SwitchId>& reached) {
  const SwitchLabels labels(target);
  Endpoints endpoints;
  for (const SwitchId id : ListMovedSwitches(target, finished.topology())) {
    const SwitchLabel label = labels.GetLabel(id);
    if (!reached.contains(finished.labels().FindSwitch(label).value()))
      endpoints[label] = target.switches[id].endpoint;
  }
  return endpoints;
}

// Drains the links of the local switch `id` to other machines that `endpoints` changes. Returns
// `config` with those endpoints, or nothing if there is no such link.
std::optional<SwitchConfig> RedirectLinks(Transaction& transaction, SwitchId id,
                                          SwitchConfig config, const Endpoints& endpoints) {
  bool is_changed = false;
  for (PortConfig& link : config.ports) {
    const auto entry = endpoints.find(link.neighbor_label);
    if (entry == endpoints.end() || entry->second.address == config.endpoint.address) continue;
    transaction.LeaseDrain(transaction.fabric(), id, link.neighbor_label);
    link.neighbor_endpoint = entry->second;
    is_changed = true;
  }
  return is_changed ? std::optional(std::move(config)) : std::nullopt;
}

void UpdateSwitches(Transaction& transaction, const std::vector<SwitchConfig>& configs) {
  const std::vector<ConfigFile> files = FormatConfigFiles(configs);
  std::vector<const ConfigFile*> pointers;
  pointers.reserve(files.size());
  for (const ConfigFile& file : files) pointers.push_back(&file);
  UpdateRunningSwitches(transaction, pointers);
}

}  // namespace

void FetchMissedMoves(Transaction& transaction, const Fabric& finished, const Topology& target) {
  const std::vector<SwitchId> moved_ids = ListMovedSwitches(target, finished.topology());
  const SwitchLabels labels(target);
  const auto are_moves_known = [&] {
    const FloodedMoves moves = RequestMoves(finished);
    return std::ranges::all_of(moved_ids, [&](SwitchId id) {
      const auto move = moves.find(labels.GetLabel(id));
      return move != moves.end() && move->second.address == target.switches[id].endpoint.address;
    });
  };
  if (moved_ids.empty() || are_moves_known()) return;
  std::set<SwitchId> reached;
  const auto is_in_minority = [&] {
    const std::optional<FabricView> view = ReadFabricView(finished);
    if (view) reached = FindReachedSwitches(finished, *view);
    return view && !HasMostRacks(finished, reached);
  };
  // Links are briefly down after a stall or a restart.
  const Duration interval = GetPathCheckInterval(finished.topology().settings);
  if (transaction.WaitUntil([&] { return !is_in_minority(); }, interval - transaction.timeout()))
    return;

  const Endpoints endpoints = ListUnreachedEndpoints(finished, target, reached);
  const Fabric& fabric = transaction.fabric();
  std::vector<SwitchConfig> running_configs;
  std::vector<SwitchConfig> redirected_configs;
  for (const SwitchId id : fabric.local_switches()) {
    if (fabric.GetProcessStatus(id).state != SwitchState::kRunning) continue;
    SwitchConfig config = ReadRunningConfig(fabric, id);
    if (auto redirected = RedirectLinks(transaction, id, config, endpoints)) {
      running_configs.push_back(std::move(config));
      redirected_configs.push_back(std::move(*redirected));
    }
  }
  if (running_configs.empty()) return;
  try {
    UpdateSwitches(transaction, redirected_configs);
    // The wait is short, because the end of a partition would not bring these links up.
    std::ignore = transaction.WaitUntil(are_moves_known, 2 * interval - transaction.timeout());
    UpdateSwitches(transaction, running_configs);
  } catch (const OperationError&) {
    transaction.BeginRollback();
    UpdateSwitches(transaction, running_configs);
    throw;
  }
  transaction.EndDrains();
}

}  // namespace suvi
