// Machines that are lost, replaced and emptied under traffic, while the old ones return.
#pragma once

#include "lab/campaign/scenario_run.h"

namespace suvi {

// Places the topology of `scenario` on several machines, and moves the switches of one, once or
// twice. The others apply each file in a random order, among partitions, restarts and rollbacks.
// Besides the checks of MoveHosts, it requires that the racks which never move lose nothing within
// hold_timeout, that each old instance beside a surviving switch is fenced, and that the healed
// fabric then delivers every packet.
ScenarioResult RunMoves(const Scenario& scenario);

}  // namespace suvi
