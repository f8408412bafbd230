#pragma once

#include <atomic>
#include <barrier>
#include <exception>
#include <functional>
#include <thread>
#include <vector>

namespace suvi {

// Runs the iterations of a loop on several threads.
class ThreadPool {
 public:
  // `thread_count` includes the caller's thread.
  explicit ThreadPool(size_t thread_count);
  ~ThreadPool();

  // Calls `task` for each index below `count`, in any order. Rethrows an exception of a task.
  void ForEachIndex(size_t count, const std::function<void(size_t)>& task);

 private:
  void RunTasks();

  std::barrier<> barrier_;
  const std::function<void(size_t)>* task_ = nullptr;  // Null tells the workers to exit.
  size_t count_ = 0;
  std::atomic<size_t> next_index_ = 0;
  std::atomic_flag has_failed_;
  std::exception_ptr exception_;
  std::vector<std::jthread> workers_;
};

}  // namespace suvi
