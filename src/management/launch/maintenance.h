// Planned work on a running fabric. It moves traffic away first, so no flow waits for a dead
// interval.
#pragma once

#include <string_view>

#include "management/launch/fabric.h"
#include "management/launch/reachability.h"

namespace suvi {

// The switch `id`, or its link to `peer`.
struct DrainTarget {
  SwitchId id = 0;
  std::optional<SwitchId> peer;
};

// Returns the switches and links that can carry traffic now, as far as this machine knows.
UsableGraph ReadUsableGraph(const Fabric& fabric);

// Accepts a switch's name or "A:B". Throws InputError if it is unknown or no part of it is local.
DrainTarget ParseDrainTarget(const Fabric& fabric, std::string_view name);

// Withdraws the routes through `target`, and returns when transit traffic has left it. Throws
// OperationError, and changes nothing, if that would disconnect two racks or takes over `timeout`.
// Returns whether `target` was drained already.
bool DrainTraffic(const Fabric& fabric, const DrainTarget& target, Duration timeout);
void UndrainTraffic(const Fabric& fabric, const DrainTarget& target);

// Drains the switch, hands it over to a new process, waits until that is ready, and restores the
// previous drain state. `timeout` limits each wait. `config_file` is as for HandOverSwitch.
void RestartGracefully(const Fabric& fabric, SwitchId id, Duration timeout,
                       const std::filesystem::path& config_file = {});

}  // namespace suvi
