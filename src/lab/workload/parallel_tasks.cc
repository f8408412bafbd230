#include "lab/workload/parallel_tasks.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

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
  std::atomic<size_t> next_index = 0;
  const auto run_tasks = [&] {
    for (size_t index = next_index++; index < task_count; index = next_index++) task(index);
  };
  std::vector<std::future<void>> workers;
  while (workers.size() + 1 < thread_count) {
    workers.push_back(std::async(std::launch::async, run_tasks));
  }
  run_tasks();
  for (std::future<void>& worker : workers) worker.get();
}

void RunInParallel(size_t element_count, std::initializer_list<std::function<void()>> tasks) {
  RunInParallel(element_count, tasks.size(), [&](size_t index) { tasks.begin()[index](); });
}

}  // namespace suvi
