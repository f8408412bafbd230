#include "management/launch/suspension_guard.h"

#include <array>
#include <csignal>
#include <mutex>

namespace suvi {
namespace {

constexpr std::array kTerminalStopSignals = {SIGTSTP, SIGTTIN, SIGTTOU};

struct GuardState {
  std::mutex mutex;
  int guard_count = 0;
  std::array<struct sigaction, kTerminalStopSignals.size()> previous_actions{};
};

GuardState& GetGuardState() {
  static GuardState state;
  return state;
}

}  // namespace

SuspensionGuard::SuspensionGuard() {
  GuardState& state = GetGuardState();
  const std::lock_guard lock(state.mutex);
  if (state.guard_count++ > 0) return;
  struct sigaction action = {};
  action.sa_handler = SIG_IGN;
  for (size_t index = 0; index < kTerminalStopSignals.size(); ++index) {
    sigaction(kTerminalStopSignals[index], &action, &state.previous_actions[index]);
  }
}

SuspensionGuard::~SuspensionGuard() {
  GuardState& state = GetGuardState();
  const std::lock_guard lock(state.mutex);
  if (--state.guard_count > 0) return;
  for (size_t index = 0; index < kTerminalStopSignals.size(); ++index) {
    sigaction(kTerminalStopSignals[index], &state.previous_actions[index], nullptr);
  }
}

}  // namespace suvi
