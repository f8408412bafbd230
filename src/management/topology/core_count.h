#pragma once

#include <cstddef>

namespace suvi {

// Returns the number of cores that this process may use: its affinity mask, capped by its cgroup's
// CPU quota.
double GetCoreCount();

// Returns GetCoreCount rounded up: the default number of threads or processes for parallel work.
size_t GetWorkerCount();

}  // namespace suvi
