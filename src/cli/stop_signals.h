#pragma once

#include <csignal>

namespace suvi {

// Defers SIGINT, SIGTERM, SIGHUP and SIGPIPE, so that a command can clean up before it ends. Create
// it before any thread. A signal that the caller ignores, as nohup does, stays ignored.
class StopSignals {
 public:
  StopSignals();
  StopSignals(const StopSignals&) = delete;
  StopSignals& operator=(const StopSignals&) = delete;
  ~StopSignals();

  // Whether one of the signals has arrived since construction.
  bool IsStopRequested();
  // Throws OperationError if IsStopRequested.
  void ThrowIfStopRequested();

 private:
  sigset_t signals_{};
  sigset_t previous_mask_{};
  bool is_stop_requested_ = false;
};

}  // namespace suvi
