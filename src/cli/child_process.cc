#include "cli/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/text.h"
#include "cli/command.h"

namespace suvi {

ChildProcess::ChildProcess(std::vector<std::string> arguments) : arguments_(std::move(arguments)) {
  pthread_sigmask(SIG_SETMASK, nullptr, &signal_mask_);
  CheckSystemCall(getrlimit(RLIMIT_NOFILE, &descriptor_limit_), "getrlimit");
}

ChildProcess::~ChildProcess() {
  if (!has_started() || exit_status_) return;
  SendSignal(SIGTERM);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

// posix_spawn sets neither a umask nor a limit.
void ChildProcess::Start() {
  std::vector<char*> pointers;
  pointers.reserve(arguments_.size() + 1);
  for (std::string& argument : arguments_) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  std::array<int, 2> descriptors{};
  CheckSystemCall(pipe2(descriptors.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor error_reader(descriptors[0]);
  FileDescriptor error_writer(descriptors[1]);
  pid_ = CheckSystemCall(fork(), "fork");
  if (pid_ == 0) {
    umask(GetInheritedUmask());
    setrlimit(RLIMIT_NOFILE, &descriptor_limit_);
    pthread_sigmask(SIG_SETMASK, &signal_mask_, nullptr);
    execvp(pointers.front(), pointers.data());
    const int error = errno;
    _exit(write(error_writer.get(), &error, sizeof(error)) < 0 ? 126 : 127);
  }
  error_writer = {};
  if (int error = 0; TEMP_FAILURE_RETRY(read(error_reader.get(), &error, sizeof(error))) > 0) {
    throw InputError(fmt::format("cannot run {}: {}", Quote(arguments_.front()), strerror(error)));
  }
}

void ChildProcess::SendSignal(int signal_number) const {
  if (has_started() && !exit_status_) kill(pid_, signal_number);
}

std::optional<int> ChildProcess::PollExitStatus() {
  constexpr int kSignalStatusBase = 128;
  if (int status = 0; has_started() && !exit_status_ &&
                      CheckSystemCall(waitpid(pid_, &status, WNOHANG), "waitpid") != 0) {
    exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : kSignalStatusBase + WTERMSIG(status);
  }
  return exit_status_;
}

}  // namespace suvi
