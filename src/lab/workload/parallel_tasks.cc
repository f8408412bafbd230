#include "lab/workload/parallel_tasks.h"

#include <algorithm>

#include "base/parallel.h"
#include "management/topology/core_count.h"

namespace suvi {
namespace {

// About a millisecond of work, which repays the start of a thread.
constexpr size_t kMinElementsPerThread = 50'000;
// Each thread adds its temporary data to the peak memory.
constexpr size_t kMaxThreadCount = 12;

}  // namespace

void RunInParallel(size_t element_count, size_t task_count,
                   const std::function<void(size_t)>& task) {
  size_t thread_count =
      std::min({element_count / kMinElementsPerThread, task_count, kMaxThreadCount});
  if (thread_count > 1) thread_count = std::min(thread_count, GetWorkerCount());
  RunOnThreads(thread_count, task_count, task);
}

void RunInParallel(size_t element_count, std::initializer_list<std::function<void()>> tasks) {
  RunInParallel(element_count, tasks.size(), [&](size_t index) { tasks.begin()[index](); });
}

}  // namespace suvi
