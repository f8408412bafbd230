#pragma once

#include <span>
#include <string_view>

#include "management/topology/topology.h"

namespace suvi {

// Sets every switch's endpoint. With at least as many machines as switches, each switch gets its
// own. Otherwise placement groups stay whole where that leaves the machines' port counts balanced.
// The switches of one machine take consecutive UDP ports from `base_port`.
void PlaceSwitches(Topology& topology, std::span<const MachineAddress> machines,
                   uint16_t base_port = kDefaultBasePort);

// Whether the failure of `machine` leaves a path between any two racks of the other machines.
bool AreRacksConnectedWithout(const Topology& topology, MachineAddress machine);
// Returns the machines for which that is false.
std::vector<MachineAddress> ListSeparatingMachines(const Topology& topology);

// Moves the spines, or else all switches without hosts, if that leaves no separating machine and no
// empty one. UDP ports must be assigned afterwards.
void AvoidSeparatingMachines(Topology& topology);

// Sets only the ports, as PlaceSwitches does. Throws InputError if one would exceed 65535.
void AssignUdpPorts(Topology& topology, uint16_t base_port);

// Parses one address of a machine. Throws InputError unless it is a unicast IPv4 address.
MachineAddress ParseMachineAddress(std::string_view text);

}  // namespace suvi
