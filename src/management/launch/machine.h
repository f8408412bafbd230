// This machine's switches, their descriptor limit and their routes' MTU.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "management/topology/topology.h"

namespace suvi {

// Returns the switches with the address `machine`. Throws InputError if there is none, or if
// `machine` is empty and the topology has several addresses.
std::vector<SwitchId> SelectLocalSwitches(const Topology& topology,
                                          std::optional<MachineAddress> machine);

// Both return the most descriptors that a switch keeps open. The second counts only `taps` devices.
size_t CountSwitchDescriptors(const TopologySwitch& node, size_t tap_port_count);
size_t CountRequiredDescriptors(const Topology& topology, std::span<const SwitchId> switches);
// Raises this process's descriptor limit, which switches inherit, to the hard limit. Throws
// OperationError if that is below `required_count`.
void RaiseDescriptorLimit(size_t required_count);

// Throws std::system_error if the switch could not bind its UDP endpoint now. Sends nothing.
void RequireFreeEndpoint(const SwitchConfig& config);

// Returns the smallest MTU of the usable routes from `switches` to their neighbors. Sends nothing.
uint32_t GetRouteMtu(const Topology& topology, std::span<const SwitchId> switches);

}  // namespace suvi
