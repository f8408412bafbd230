// How the switches of one machine share its processors.
#pragma once

#include <span>
#include <vector>

#include "management/topology/topology.h"

namespace suvi {

// Returns the processors in this thread's affinity mask.
std::vector<int> ListAllowedCpus();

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
// processors, that makes each one's scheduler weight follow its work. That is the larger of two
// parts, each relative to the busiest switch: the ports' total rate for packets, and their number
// for probes and system calls. See journal/scheduler-weights.md.
int GetNiceIncrement(const Topology& topology, std::span<const SwitchId> switches, SwitchId id,
                     size_t cpu_count);

}  // namespace suvi
