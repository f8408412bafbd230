// How the switches of one machine share its processors.
#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

#include "management/topology/topology.h"

namespace suvi {

// Both act on the affinity mask of `pid`, or of the calling thread if that is 0. A process that has
// exited has no processors. The mask stays if the caller's cpuset has none of `cpus`.
std::vector<int> ListAllowedCpus(pid_t pid = 0);
void SetAllowedCpus(const std::vector<int>& cpus, pid_t pid = 0);

// The threads that create the files or the processes of `switch_count` switches.
size_t CountStartThreads(size_t switch_count);

// Whether so many switches share each processor that they are pinned and weighted.
bool ArePacked(size_t switch_count, size_t cpu_count);

// Returns the processors that each of `switches` may use. Where switches far outnumber `cpus`, each
// gets one, and a placement group shares one as far as that keeps the processors' loads even.
std::vector<std::vector<int>> AssignCpus(const Topology& topology,
                                         std::span<const SwitchId> switches,
                                         const std::vector<int>& cpus);

// Returns how much to raise the nice value of switch `id`. Where `switches` far outnumber the
// processors, that makes each one's scheduler weight grow with the square root of its ports' total
// rate, as its CPU time roughly does. With equal weights a spine starves first, and with
// proportional ones a ToR (journal/scheduler-weights.md).
int GetNiceIncrement(const Topology& topology, std::span<const SwitchId> switches, SwitchId id,
                     size_t cpu_count);

}  // namespace suvi
