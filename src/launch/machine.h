// What this machine gives its switches: processors, descriptors and routes.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "config/topology.h"

namespace suvi {

// Returns the switches with the address `machine`. Throws InputError if there is none, or if
// `machine` is empty and the topology has several addresses.
std::vector<SwitchId> SelectLocalSwitches(const Topology& topology,
                                          std::optional<Ipv4Address> machine);

// Returns the processors in this thread's affinity mask.
std::vector<int> ListAllowedCpus();

// Returns the processors that each of `switches` may use. Where switches far outnumber `cpus`, each
// gets one, and a placement group shares one as far as that keeps the processors' loads even.
std::vector<std::vector<int>> AssignCpus(const Topology& topology,
                                         std::span<const SwitchId> switches,
                                         const std::vector<int>& cpus);

// Returns how much to raise the nice value of switch `id`. Where `switches` far outnumber the
// processors, that makes each one's scheduler weight proportional to its ports' total rate. With
// equal weights a spine starves first, and stalls many paths (journal/scheduler-weights.md).
int GetNiceIncrement(const Topology& topology, std::span<const SwitchId> switches, SwitchId id,
                     size_t cpu_count);

// Returns the most descriptors that one of `switches` keeps open.
size_t CountRequiredDescriptors(const Topology& topology, std::span<const SwitchId> switches);
// Raises this process's descriptor limit, which switches inherit, to the hard limit. Throws
// OperationError if that is below `required_count`.
void RaiseDescriptorLimit(size_t required_count);

// Returns the smallest MTU of the routes from `switches` to their neighbors. Sends nothing.
uint32_t GetRouteMtu(const Topology& topology, std::span<const SwitchId> switches);

}  // namespace suvi
