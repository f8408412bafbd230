#include "management/launch/switch_program.h"

#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/errors.h"
#include "base/text.h"
#include "core/config/values.h"
#include "daemon/daemon_interface.h"
#include "management/launch/wait_until.h"

namespace suvi {
namespace {

// Returns why the command did not print kCheckResponse and exit with status 0; empty if it did.
std::string FindCheckFailure(const std::array<const char*, 5>& command, Duration timeout) {
  const FileDescriptor output(CheckSystemCall(memfd_create("output", MFD_CLOEXEC), "memfd_create"));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_adddup2(&actions, output.get(), descriptor);
  }
  pid_t pid = 0;
  const int error = posix_spawn(&pid, command[0], &actions, nullptr,
                                const_cast<char* const*>(command.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return std::strerror(error);

  int status = 0;
  if (!WaitUntil(timeout, [&] { return waitpid(pid, &status, WNOHANG) != 0; })) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
    return "no answer within " + FormatDuration(timeout);
  }
  if (WIFSIGNALED(status)) return strsignal(WTERMSIG(status));
  std::string text(4096, '\0');
  text.resize(std::max<ssize_t>(pread(output.get(), text.data(), text.size(), 0), 0));
  if (status == 0 && text.ends_with(kCheckResponse)) return "";
  return fmt::format("exit status {}, {}", WEXITSTATUS(status),
                     text.empty() ? "no output" : Trim(text));
}

}  // namespace

std::filesystem::path GetSwitchProgramPath() {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(kSwitchProgramName);
}

void CheckSwitchProgram(const std::filesystem::path& directory, const std::string& switch_name,
                        Duration timeout) {
  const std::filesystem::path program = GetSwitchProgramPath();
  const std::string failure = FindCheckFailure(
      {program.c_str(), directory.c_str(), switch_name.c_str(), kCheckOption}, timeout);
  if (failure.empty()) return;
  throw OperationError(fmt::format("{} is left as it is, because {} cannot start: {}", switch_name,
                                   program.string(), failure));
}

}  // namespace suvi
