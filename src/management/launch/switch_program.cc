#include "management/launch/switch_program.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <memory>
#include <set>

#include "base/errors.h"
#include "base/text.h"
#include "daemon/daemon_interface.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

constexpr const char* kInstallationLinkName = "fabric.program";

fs::path GetDescriptorPath(const FileDescriptor& file) {
  return fmt::format("/proc/{}/fd/{}", getpid(), file.get());
}

// Returns why the command did not print kCheckResponse and exit with status 0; empty if it did.
std::string FindCheckFailure(const std::array<const char*, 5>& command,
                             const WaitFunction& wait_until) {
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

  absl::Cleanup kill_child = [pid] {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  };
  int status = 0;
  if (!wait_until([&] { return waitpid(pid, &status, WNOHANG) != 0; })) {
    return "no answer before the timeout";
  }
  std::move(kill_child).Cancel();
  if (WIFSIGNALED(status)) return strsignal(WTERMSIG(status));
  std::string text(4096, '\0');
  text.resize(std::max<ssize_t>(pread(output.get(), text.data(), text.size(), 0), 0));
  if (status == 0 && text.ends_with(kCheckResponse)) return "";
  return fmt::format("exit status {}, {}", WEXITSTATUS(status),
                     text.empty() ? "no output" : Trim(text));
}

}  // namespace

void RecordInstallation(const fs::path& directory) {
  // Unlike getcwd and /proc/self/exe, these two resolve no symbolic link.
  const std::unique_ptr<char, void (*)(void*)> working_directory(get_current_dir_name(), std::free);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const fs::path program = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  fs::remove(directory / kInstallationLinkName);
  fs::create_symlink(working_directory ? working_directory.get() / program : program,
                     directory / kInstallationLinkName);
}

fs::path GetSwitchProgramPath(const fs::path& directory) {
  return fs::weakly_canonical(fs::read_symlink(directory / kInstallationLinkName))
      .replace_filename(kSwitchProgramName);
}

void CheckSwitchProgram(const fs::path& directory, const std::string& switch_name,
                        const WaitFunction& wait_until) {
  const fs::path program = GetSwitchProgramPath(directory);
  const std::string failure = FindCheckFailure(
      {program.c_str(), directory.c_str(), switch_name.c_str(), kCheckOption}, wait_until);
  if (failure.empty()) return;
  throw OperationError(fmt::format("{} is left as it is, because {} cannot start: {}", switch_name,
                                   program.string(), failure));
}

FileDescriptor OpenProgramFile(const fs::path& path) {
  return FileDescriptor(open(path.c_str(), O_PATH | O_CLOEXEC));
}

void RetainedPrograms::Record(const std::string& switch_name, FileDescriptor program) {
  programs_.erase(switch_name);
  if (!program.is_open()) return;
  const auto same = std::ranges::find_if(programs_, [&](const auto& entry) {
    return fs::equivalent(GetDescriptorPath(*entry.second), GetDescriptorPath(program));
  });
  programs_[switch_name] =
      same != programs_.end() ? same->second : std::make_shared<FileDescriptor>(std::move(program));
}

fs::path RetainedPrograms::FindPath(ProgramId id) const {
  std::set<const FileDescriptor*> examined_files;
  for (const auto& [name, file] : programs_) {
    if (!examined_files.insert(file.get()).second) continue;
    if (fs::path path = GetDescriptorPath(*file); ReadProgramId(path) == id) return path;
  }
  return {};
}

}  // namespace suvi
