#pragma once

#include <csignal>
#include <optional>

namespace suvi {

// Defers SIGINT, SIGTERM, SIGHUP and SIGPIPE, so that a command can clean up before it ends. Create
// it before any thread. A signal that the caller ignores, as nohup does, stays ignored.
class StopSignals {
 public:
  StopSignals();
  StopSignals(const StopSignals&) = delete;
  StopSignals& operator=(const StopSignals&) = delete;
  ~StopSignals();

  // Returns the next signal that has arrived, which then counts as a stop request.
  std::optional<siginfo_t> TakeSignal();
  // Counts the signals that have arrived since construction.
  int CountStopRequests();
  bool IsStopRequested() { return CountStopRequests() > 0; }
  // Throws OperationError if IsStopRequested.
  void ThrowIfStopRequested();
  // For a command whose change outlasts it. Otherwise, a signal after its last check would end it
  // at destruction, and its exit status would deny the change. SIGPIPE is still unblocked, and so
  // are all after an exception, since the write of its message may block.
  void KeepBlockedUntilExit() { keeps_blocked_ = true; }

 private:
  bool keeps_blocked_ = false;
  sigset_t signals_{};
  sigset_t previous_mask_{};
  int request_count_ = 0;
};

}  // namespace suvi
