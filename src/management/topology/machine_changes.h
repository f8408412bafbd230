// The next topology of a fabric that gains or loses a machine. Each function moves as few switches
// as it can, leaves every other endpoint as it is, and throws InputError if it cannot.
#pragma once

#include "management/topology/topology.h"

namespace suvi {

// Moves all switches of `machine` to `spare`, which has none, on the same UDP ports.
void ReplaceMachine(Topology& topology, MachineAddress machine, MachineAddress spare);

// Moves switches without hosts from the busiest machines to `machine`, which has none, for as long
// as that evens out their port counts, and at least one. It splits a placement group only if all
// such switches have one.
void AddMachine(Topology& topology, MachineAddress machine);

// Moves each placement group of `machines` to the other machine with the fewest ports, of those
// whose failure would then separate no other racks.
void RemoveMachines(Topology& topology, const std::vector<MachineAddress>& machines);

}  // namespace suvi
