#include "base/parallel.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <future>
#include <vector>

namespace suvi {

void RunOnThreads(size_t thread_count, size_t count, const std::function<void(size_t index)>& run,
                  const std::function<void(size_t index)>& report_progress) {
  std::atomic<size_t> next_index = 0;
  const auto run_indexes = [&](bool reports_progress) {
    try {
      for (size_t index = next_index++; index < count; index = next_index++) {
        if (reports_progress) report_progress(index);
        run(index);
      }
    } catch (...) {
      next_index = count;
      throw;
    }
  };
  // Their destructors wait. A call that gets no thread is deferred, and then finds no index left.
  std::vector<std::future<void>> workers;
  for (size_t worker = 1; worker < thread_count; ++worker)
    workers.push_back(std::async(std::launch::async | std::launch::deferred, run_indexes, false));
  run_indexes(static_cast<bool>(report_progress));
  for (std::future<void>& worker : workers) worker.get();
}

void RunInOrder(size_t thread_count, size_t count,
                const std::function<std::function<void()>(size_t index)>& prepare) {
  std::atomic<size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  RunOnThreads(thread_count, count, [&](size_t index) {
    std::function<void()> commit;
    try {
      commit = prepare(index);
    } catch (...) {
      commit = [error = std::current_exception()] { std::rethrow_exception(error); };
    }
    for (size_t turn = next_index; turn != index; turn = next_index) next_index.wait(turn);
    const absl::Cleanup end_turn = [&] {
      ++next_index;
      next_index.notify_all();
    };
    if (has_failed.exchange(true)) return;
    commit();
    has_failed = false;
  });
}

}  // namespace suvi
