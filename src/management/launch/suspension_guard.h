#pragma once

namespace suvi {

// While any instance exists, the process and the programs that it starts ignore SIGTSTP, SIGTTIN
// and SIGTTOU. Blocking them would cover only one thread.
class SuspensionGuard {
 public:
  SuspensionGuard();
  ~SuspensionGuard();
  SuspensionGuard(const SuspensionGuard&) = delete;
  SuspensionGuard& operator=(const SuspensionGuard&) = delete;
};

}  // namespace suvi
