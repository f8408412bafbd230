#include "lab/sim/thread_pool.h"

#include <utility>

namespace suvi {
namespace {

// Waking the workers costs about as much as this many switch batches.
constexpr size_t kMinParallelCount = 16;

}  // namespace

ThreadPool::ThreadPool(size_t thread_count) : barrier_(static_cast<ptrdiff_t>(thread_count)) {
  while (workers_.size() + 1 < thread_count) {
    workers_.emplace_back([this] {
      for (barrier_.arrive_and_wait(); task_ != nullptr; barrier_.arrive_and_wait()) {
        RunTasks();
        barrier_.arrive_and_wait();
      }
    });
  }
}

ThreadPool::~ThreadPool() {
  task_ = nullptr;
  barrier_.arrive_and_wait();
}

void ThreadPool::ForEachIndex(size_t count, const std::function<void(size_t)>& task) {
  if (workers_.empty() || count < kMinParallelCount) {
    for (size_t index = 0; index < count; ++index) task(index);
    return;
  }
  task_ = &task;
  count_ = count;
  next_index_ = 0;
  barrier_.arrive_and_wait();
  RunTasks();
  barrier_.arrive_and_wait();
  has_failed_.clear();
  if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
}

void ThreadPool::RunTasks() {
  try {
    for (size_t index = next_index_++; index < count_; index = next_index_++) (*task_)(index);
  } catch (...) {
    if (!has_failed_.test_and_set()) exception_ = std::current_exception();
  }
}

}  // namespace suvi
