#pragma once

#include <future>
#include <stop_token>
#include <vector>

namespace suvi {

// Threads that stop together, and whose exceptions reach the thread that owns them.
class WorkerThreads {
 public:
  WorkerThreads() = default;
  WorkerThreads(const WorkerThreads&) = delete;
  WorkerThreads& operator=(const WorkerThreads&) = delete;
  // The futures' destructors then wait for the threads.
  ~WorkerThreads() { stop_source_.request_stop(); }

  // `function` takes a std::stop_token.
  template <typename Function>
  void Start(Function function) {
    results_.push_back(std::async(std::launch::async, function, stop_source_.get_token()));
  }

  // Returns the number of threads that still run. Rethrows the exception of one that failed.
  size_t CountRunning() {
    for (std::future<void>& result : results_) {
      if (result.wait_for(std::chrono::seconds(0)) == std::future_status::ready) result.get();
    }
    std::erase_if(results_, [](const std::future<void>& result) { return !result.valid(); });
    return results_.size();
  }

  // Waits for all threads. Rethrows the exception of one that failed.
  void Stop() {
    stop_source_.request_stop();
    for (std::future<void>& result : std::exchange(results_, {})) result.get();
  }

 private:
  std::stop_source stop_source_;
  std::vector<std::future<void>> results_;
};

}  // namespace suvi
