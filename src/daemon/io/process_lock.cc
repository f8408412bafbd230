#include "daemon/io/process_lock.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "base/errors.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/descriptor_passing.h"

namespace suvi {
namespace {

// PF_EXITING in ProcessStat::flags.
constexpr uint32_t kExitingFlag = 4;

FileDescriptor OpenPidfd(pid_t pid) {
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
}

struct OwnerRecord {
  pid_t pid = 0;
  uint32_t padding = 0;
  uint64_t program_device = 0;
  uint64_t program_inode = 0;
};

OwnerRecord ReadOwnerRecord(const std::filesystem::path& path) {
  OwnerRecord record;
  std::ifstream(path).read(reinterpret_cast<char*>(&record), sizeof record);
  return record;
}

}  // namespace

ProcessStat ReadProcessStat(pid_t pid) {
  std::string line;
  // For /proc/PID/stat, the kernel would add up the times of all threads; a holder has thousands.
  const std::string id = std::to_string(pid);
  std::getline(std::ifstream("/proc/" + id + "/task/" + id + "/stat"), line);
  // The state follows the command name, which is in parentheses.
  const size_t name_end = line.rfind(") ");
  if (name_end == std::string::npos) return {};
  ProcessStat stat;
  const size_t name_begin = line.find('(') + 1;
  stat.name = line.substr(name_begin, name_end - name_begin);
  int64_t skipped = 0;
  std::istringstream(line.substr(name_end + 2)) >> stat.state >> skipped >> skipped >> skipped >>
      skipped >> skipped >> stat.flags;
  return stat;
}

// The process-wide SIGKILL stays pending from kill(2) until the process is reaped.
bool IsKillPending(pid_t pid) {
  constexpr std::string_view kPrefix = "ShdPnd:";
  std::ifstream status("/proc/" + std::to_string(pid) + "/status");
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(kPrefix)) continue;
    return (std::stoull(line.substr(kPrefix.size()), nullptr, 16) & (1U << (SIGKILL - 1))) != 0;
  }
  return false;
}

void WaitForExit(const FileDescriptor& pidfd) {
  if (!pidfd.is_open()) return;
  WaitForInput(pidfd, -1);
  siginfo_t information;
  waitid(P_PIDFD, pidfd.get(), &information, WEXITED | WNOHANG);
}

pid_t FindLockOwner(const std::filesystem::path& path, off_t offset, off_t size) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() && errno == ENOENT) return 0;
  CheckSystemCall(file.get(), path.c_str());
  struct flock lock = {.l_type = F_WRLCK, .l_start = offset, .l_len = size};
  CheckSystemCall(fcntl(file.get(), F_GETLK, &lock), path.c_str());
  if (lock.l_type == F_UNLCK) return 0;
  if (lock.l_pid <= 0) {
    throw OperationError(path.stem().string() + " runs in another pid namespace");
  }
  return lock.l_pid;
}

pid_t FindSwitchPid(const std::filesystem::path& path) {
  const pid_t owner = FindLockOwner(path, kOwnerLockOffset);
  // A successor may move from its byte to the owner's at any time.
  return owner != 0 ? owner : FindLockOwner(path, kOwnerLockOffset, 2);
}

FileDescriptor SignalLockOwner(const std::filesystem::path& path, off_t offset, int signal_number) {
  const pid_t pid = FindLockOwner(path, offset);
  if (pid == 0) return {};
  FileDescriptor pidfd = OpenPidfd(pid);
  if (!pidfd.is_open() && errno != ESRCH) CheckSystemCall(-1, "pidfd_open");
  // The second query proves that the pid was not reused before pidfd_open.
  if (!pidfd.is_open() || FindLockOwner(path, offset) != pid) return {};
  if (syscall(SYS_pidfd_send_signal, pidfd.get(), signal_number, nullptr, 0) < 0 &&
      errno != ESRCH) {
    CheckSystemCall(-1, "pidfd_send_signal");
  }
  return pidfd;
}

ProgramId ReadProgramId(const std::filesystem::path& program) {
  struct stat status = {};
  stat(program.c_str(), &status);
  return {status.st_dev, status.st_ino};
}

void RecordPid(int lock_file) {
  const auto [device, inode] = ReadProgramId("/proc/self/exe");
  const OwnerRecord record{.pid = getpid(), .program_device = device, .program_inode = inode};
  CheckSystemCall(static_cast<int>(pwrite(lock_file, &record, sizeof record, 0)),
                  "write the lock file");
}

pid_t ReadRecordedPid(const std::filesystem::path& path) { return ReadOwnerRecord(path).pid; }

ProgramId ReadRecordedProgramId(const std::filesystem::path& path) {
  const OwnerRecord record = ReadOwnerRecord(path);
  return {record.program_device, record.program_inode};
}

void WaitForExitingOwner(const std::filesystem::path& path) {
  const pid_t pid = ReadRecordedPid(path);
  // Another program that has reused the pid can be exiting for good, if only its main thread has
  // ended. A switch or a holder cannot.
  const FileDescriptor pidfd = OpenPidfd(pid);
  const ProcessStat stat = ReadProcessStat(pid);
  const bool is_fabric_process = stat.name == kSwitchProgramName || stat.name == kHolderProcessName;
  if (is_fabric_process && ((stat.flags & kExitingFlag) != 0 || IsKillPending(pid)))
    WaitForExit(pidfd);
}

}  // namespace suvi
