#include "management/launch/switch_process.h"

#include <dirent.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <random>

#include "base/errors.h"
#include "daemon/batch_priority.h"
#include "daemon/code_address.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/file_tail.h"
#include "management/launch/switch_program.h"
#include "management/launch/wait_until.h"

namespace suvi {
namespace {

// Shared with the child, which runs in the parent's memory until exec.
struct ChildContext {
  const char* program;
  const char* const* arguments;
  const char* const* environment;
  const char* lock_path;
  off_t lock_offset;
  const char* log_path;
  bool creates_session;
  const char* failed_operation;
  int error_number;
};

bool OpenAs(int descriptor, const char* path, int flags) {
  const int opened = open(path, flags, 0600);
  return opened == descriptor ||
         (opened >= 0 && dup2(opened, descriptor) >= 0 && close(opened) == 0);
}

FileDescriptor OpenOrCreate(const std::filesystem::path& path) {
  return FileDescriptor(
      CheckSystemCall(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600), path.c_str()));
}

void ResetSignals() {
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    static_cast<void>(signal(signal_number, signal_number == SIGHUP ? SIG_IGN : SIG_DFL));
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
}

std::string DrawCodeAddressSetting() {
  std::random_device device;
  return kCodeAddressSeedPrefix + std::to_string(std::uniform_int_distribution<uint64_t>()(device));
}

// Returns only on failure, with the name of the operation that failed.
const char* ExecuteSwitch(const ChildContext& context) {
  if ((context.creates_session ? setsid() : setpgid(0, 0)) < 0) return "create a process group";
  // The caller's StartLock must stay open until the switch's own lock is held.
  const int opened = open(context.lock_path, O_RDWR | O_CREAT, 0600);
  // Closing any descriptor of the file releases the lock, so it must not be a standard stream's.
  const int lock_descriptor = opened < 0 ? -1 : fcntl(opened, F_DUPFD, STDERR_FILENO + 1);
  if (lock_descriptor < 0 || close(opened) < 0) return context.lock_path;
  struct flock lock = {.l_type = F_WRLCK, .l_start = context.lock_offset, .l_len = 1};
  if (fcntl(lock_descriptor, F_SETLK, &lock) < 0) return context.lock_path;
  if (!OpenAs(STDIN_FILENO, "/dev/null", O_RDONLY)) return "/dev/null";
  if (!OpenAs(STDOUT_FILENO, context.log_path, O_WRONLY | O_CREAT | O_APPEND) ||
      dup2(STDOUT_FILENO, STDERR_FILENO) < 0) {
    return context.log_path;
  }
  // An inherited pipe would keep a script that reads this program's output waiting.
  for (int descriptor = STDERR_FILENO + 1; descriptor < lock_descriptor; ++descriptor) {
    close(descriptor);
  }
  close_range(lock_descriptor + 1, ~0U, 0);
  ResetSignals();
  execve(context.program, const_cast<char* const*>(context.arguments),
         const_cast<char* const*>(context.environment));
  return context.program;
}

int RunChild(void* argument) {
  auto& context = *static_cast<ChildContext*>(argument);
  context.failed_operation = ExecuteSwitch(context);
  context.error_number = errno;
  return 1;
}

}  // namespace

std::vector<std::string> SwitchProcess::ListNames(const std::filesystem::path& directory) {
  const std::string extension = GetStateFileName("");
  std::vector<std::string> names;
  // A directory_iterator takes four times as long, for the 14,000 files of 832 switches.
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(directory.c_str()), closedir);
  if (!stream) CheckSystemCall(-1, directory.c_str());
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has the stream.
  while (const dirent* entry = readdir(stream.get())) {
    const std::string_view name = entry->d_name;
    if (name.ends_with(extension))
      names.emplace_back(name.substr(0, name.size() - extension.size()));
  }
  return names;
}

void SwitchProcess::Spawn(const SpawnOptions& options, const std::filesystem::path& program) const {
  const std::filesystem::path installed_program = GetSwitchProgramPath(directory_);
  std::vector arguments = {installed_program.c_str(), directory_.c_str(), name_.c_str()};
  if (!options.successor_config_file.empty()) {
    arguments.insert(arguments.end(), {kTakeOverOption, options.successor_config_file.c_str()});
  } else {
    WaitForExitingOwner();
  }
  SpawnProgram(program.empty() ? installed_program : program, std::move(arguments), options);
}

// posix_spawn cannot take a lock, and fork would copy the page tables of a caller that holds
// millions of flows, so this is the clone that posix_spawn itself makes.
void SwitchProcess::SpawnProgram(const std::filesystem::path& program,
                                 std::vector<const char*> arguments,
                                 const SpawnOptions& options) const {
  const bool is_successor = !options.successor_config_file.empty();
  const auto lock_path = GetPath(kLockExtension);
  const auto log_path = GetPath(kLogExtension);
  arguments.push_back(nullptr);
  const int base_nice = getpriority(PRIO_PROCESS, 0);
  const std::string nice_setting =
      std::string(kBatchNiceVariable) + "=" + std::to_string(base_nice + options.nice_increment);
  static const std::string shared_address_setting = DrawCodeAddressSetting();
  // A switch that has died gets an address of its own, so that no crash tells about the next one.
  const std::string address_setting =
      is_successor || ReadOwnerPid() == 0 ? shared_address_setting : DrawCodeAddressSetting();
  std::vector environment = {address_setting.c_str()};
  if (options.nice_increment > kMaxStartNiceIncrement) environment.push_back(nice_setting.c_str());
  for (char** setting = environ; *setting != nullptr; ++setting) environment.push_back(*setting);
  environment.push_back(nullptr);
  ChildContext context = {.program = program.c_str(),
                          .arguments = arguments.data(),
                          .environment = environment.data(),
                          .lock_path = lock_path.c_str(),
                          .lock_offset = is_successor ? kSuccessorLockOffset : kOwnerLockOffset,
                          .log_path = log_path.c_str(),
                          .creates_session = options.creates_session};

  // No handler of this process may run in the child.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  std::vector<uint8_t> stack(size_t{64} * 1024);
  const pid_t pid =
      clone(RunChild, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | SIGCHLD, &context);
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);

  const std::string operation = "cannot start " + name_;
  CheckSystemCall(pid, operation.c_str());
  if (context.failed_operation != nullptr) {
    waitpid(pid, nullptr, 0);
    throw std::system_error(context.error_number, std::generic_category(),
                            operation + ": " + context.failed_operation);
  }
  setpriority(PRIO_PROCESS, pid,
              base_nice + std::min(options.nice_increment, kMaxStartNiceIncrement));
  // Only now, or each exec would wait for the switches that already start on the same processor.
  // This fails if the caller's cpuset has none of the processors; the inherited mask then stays.
  cpu_set_t mask = {};
  for (const int cpu : options.cpus) CPU_SET(cpu, &mask);
  sched_setaffinity(pid, sizeof(mask), &mask);
}

bool SwitchProcess::HasSuccessor() const { return FindLockHolder(kSuccessorLockOffset) != 0; }

ProcessStatus SwitchProcess::GetStatus() const {
  const pid_t pid = GetPid();
  char state = 0;
  // A traced process has state 't' while it is paused, but also briefly at each system call.
  constexpr Duration kMinTracedPause = std::chrono::milliseconds(500);
  WaitUntil(kMinTracedPause, [&] {
    state = ReadProcessStat(pid).state;
    return state != 't';
  });
  // The process may just have exited at the end of a handover.
  if (state == 0) return pid == 0 || GetPid() == pid ? ProcessStatus() : GetStatus();
  return {state == 'T' || state == 't' ? SwitchState::kPaused : SwitchState::kRunning, pid};
}

std::string SwitchProcess::ReadLastLogLine() const { return ReadLastLine(GetPath(kLogExtension)); }

FileDescriptor SwitchProcess::OpenProgram() const {
  const std::string path = "/proc/" + std::to_string(GetPid()) + "/exe";
  return FileDescriptor(open(path.c_str(), O_PATH | O_CLOEXEC));
}

ProgramId SwitchProcess::ReadOwnerProgramId() const {
  return ReadRecordedProgramId(GetPath(kLockExtension));
}

void SwitchProcess::SetKeptDead(bool is_kept_dead) const {
  if (is_kept_dead) {
    OpenOrCreate(GetPath(kKeptDeadExtension));
  } else {
    std::filesystem::remove(GetPath(kKeptDeadExtension));
  }
}

bool SwitchProcess::IsKeptDead() const {
  return std::filesystem::exists(GetPath(kKeptDeadExtension));
}

void SwitchProcess::MarkSpawned() const { OpenOrCreate(GetPath(kLockExtension)); }

bool SwitchProcess::WasSpawned() const { return std::filesystem::exists(GetPath(kLockExtension)); }

void SwitchProcess::RemoveFiles() const {
  for (const char* extension : {kLogExtension, kKeptDeadExtension, kLockExtension}) {
    std::filesystem::remove(GetPath(extension));
  }
}

// The successor comes first: if it has just become the owner, the second signal finds it.
FileDescriptor SwitchProcess::SendSignal(int signal_number) const {
  FileDescriptor successor = SignalSuccessor(signal_number);
  if (signal_number == SIGKILL) WaitForExit(successor);
  FileDescriptor owner = SignalLockHolder(kOwnerLockOffset, signal_number);
  if (signal_number == SIGKILL && !owner.is_open()) WaitForExitingOwner();
  return owner.is_open() ? std::move(owner) : std::move(successor);
}

FileDescriptor SwitchProcess::SignalSuccessor(int signal_number) const {
  return SignalLockHolder(kSuccessorLockOffset, signal_number);
}

FileDescriptor SwitchProcess::SignalLockHolder(off_t offset, int signal_number) const {
  return SignalLockOwner(GetPath(kLockExtension), offset, signal_number);
}

pid_t SwitchProcess::ReadOwnerPid() const { return ReadRecordedPid(GetPath(kLockExtension)); }

void SwitchProcess::WaitForExitingOwner() const {
  suvi::WaitForExitingOwner(GetPath(kLockExtension));
}

pid_t SwitchProcess::GetPid() const { return FindSwitchPid(GetPath(kLockExtension)); }

pid_t SwitchProcess::FindLockHolder(off_t offset) const {
  return FindLockOwner(GetPath(kLockExtension), offset);
}

std::filesystem::path SwitchProcess::GetPath(const char* extension) const {
  return directory_ / (name_ + extension);
}

}  // namespace suvi
