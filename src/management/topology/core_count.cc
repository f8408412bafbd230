#include "management/topology/core_count.h"

#include <sched.h>

#include <algorithm>
#include <cmath>

#include "base/cgroup_limits.h"
#include "base/errors.h"

namespace suvi {

double GetCoreCount() {
  cpu_set_t cores;
  CheckSystemCall(sched_getaffinity(0, sizeof(cores), &cores), "sched_getaffinity");
  return std::min<double>(CPU_COUNT(&cores), GetCpuQuota());
}

size_t GetWorkerCount() { return std::lround(std::ceil(GetCoreCount())); }

}  // namespace suvi
