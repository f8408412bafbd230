#include "cli/stop_signals.h"

#include <exception>
#include <initializer_list>

#include "base/errors.h"

namespace suvi {

StopSignals::StopSignals() {
  sigemptyset(&signals_);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    struct sigaction action = {};
    sigaction(signal_number, nullptr, &action);
    if (action.sa_handler != SIG_IGN) sigaddset(&signals_, signal_number);
  }
  pthread_sigmask(SIG_BLOCK, &signals_, &previous_mask_);
}

StopSignals::~StopSignals() {
  if (keeps_blocked_ && std::uncaught_exceptions() == 0) {
    for (const int signal_number : {SIGINT, SIGTERM, SIGHUP})
      sigaddset(&previous_mask_, signal_number);
  }
  pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
}

std::optional<siginfo_t> StopSignals::TakeSignal() {
  const timespec no_wait = {};
  siginfo_t info = {};
  if (sigtimedwait(&signals_, &info, &no_wait) <= 0) return std::nullopt;
  // One hangup can arrive twice: from the shell, and from the kernel when that exits.
  if (info.si_signo != SIGHUP || request_count_ == 0) ++request_count_;
  return info;
}

int StopSignals::CountStopRequests() {
  while (TakeSignal()) {
  }
  return request_count_;
}

void StopSignals::ThrowIfStopRequested() {
  if (IsStopRequested()) throw OperationError("interrupted");
}

}  // namespace suvi
