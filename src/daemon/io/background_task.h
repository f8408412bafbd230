#pragma once

#include <future>
#include <optional>
#include <utility>

namespace suvi {

// Runs a call that can block, such as one that takes the kernel's RTNL lock, outside the event
// loop. The destructor waits for a running call.
template <typename Result>
class BackgroundTask {
 public:
  // Returns the result of a call that has finished since the last Poll. With `needs_run`, a later
  // Poll returns that of a call of `function` that begins no earlier than now.
  template <typename Function>
  std::optional<Result> Poll(bool needs_run, Function function) {
    needs_run_ |= needs_run;
    std::optional<Result> result;
    if (call_.valid() && call_.wait_for(std::chrono::seconds(0)) != std::future_status::timeout) {
      result = call_.get();
    }
    if (!call_.valid() && std::exchange(needs_run_, false)) {
      // If no thread can be created, the call is deferred, and the next Poll runs it.
      call_ = std::async(std::launch::async | std::launch::deferred, std::move(function));
    }
    return result;
  }
  [[nodiscard]] bool is_running() const { return call_.valid(); }
  // Waits for a running call, and discards its result.
  void Discard() { call_ = {}; }

 private:
  bool needs_run_ = false;
  std::future<Result> call_;
};

}  // namespace suvi
