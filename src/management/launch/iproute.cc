#include "management/launch/iproute.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

#include "base/errors.h"
#include "base/file_descriptor.h"

namespace suvi {
namespace {

std::vector<char*> MakeArgumentVector(const std::vector<std::string>& command) {
  std::vector<char*> pointers(command.size() + 1);
  std::transform(command.begin(), command.end(), pointers.begin(),
                 [](const std::string& word) { return const_cast<char*>(word.c_str()); });
  return pointers;
}

void CheckProgramStart(int result, const std::string& program) {
  CheckSystemCall(result, fmt::format("run `{}` (package iproute2)", program).c_str());
}

}  // namespace

void RunIprouteCommand(const std::vector<std::string>& command, const std::string& input) {
  const FileDescriptor input_file(
      CheckSystemCall(memfd_create("commands", MFD_CLOEXEC), "memfd_create"));
  CheckSystemCall(static_cast<int>(pwrite(input_file.get(), input.data(), input.size(), 0)),
                  "pwrite");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input_file.get(), STDIN_FILENO);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, command[0].c_str(), &actions, nullptr,
                                 MakeArgumentVector(command).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  CheckProgramStart(-error, command[0]);
  int status = 0;
  CheckSystemCall(TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)), "waitpid");
  if (status != 0) throw OperationError(fmt::format("`{}` failed", fmt::join(command, " ")));
}

void ExecuteIprouteCommand(const std::vector<std::string>& command) {
  CheckProgramStart(execvp(command[0].c_str(), MakeArgumentVector(command).data()), command[0]);
}

}  // namespace suvi
