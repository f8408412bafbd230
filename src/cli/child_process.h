#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

namespace suvi {

// A user's program, which runs as if the shell had started it: with this process's descriptors 0 to
// 2, and with the signal mask, umask and descriptor limit that this process inherited.
class ChildProcess {
 public:
  // Call it before the signal mask or the limit changes. `arguments` must not be empty.
  explicit ChildProcess(std::vector<std::string> arguments);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  // Sends a running program SIGTERM, and waits for it.
  ~ChildProcess();

  // Throws InputError if the program cannot be executed.
  void Start();
  [[nodiscard]] bool has_started() const { return pid_ != 0; }
  // Does nothing unless the program is running.
  void SendSignal(int signal_number) const;
  // Returns the program's exit status once it has ended: 128 + N after signal N.
  std::optional<int> PollExitStatus();

 private:
  std::vector<std::string> arguments_;
  sigset_t signal_mask_{};
  rlimit descriptor_limit_{};
  pid_t pid_ = 0;
  std::optional<int> exit_status_;
};

}  // namespace suvi
