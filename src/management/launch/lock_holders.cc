#include "management/launch/lock_holders.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <sstream>

#include "base/cgroup_limits.h"
#include "base/errors.h"
#include "base/system_time.h"
#include "daemon/io/process_lock.h"
#include "management/launch/supervisor_warning.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;

// Longer than a tracer takes for one system call, and a fifth of the default hold_timeout.
constexpr std::chrono::seconds kMaxSuspension{1};

fs::path GetProcPath(pid_t pid, const char* name) { return fmt::format("/proc/{}/{}", pid, name); }

// Returns the processes that have taken a flock on `file`; see proc_locks(5).
std::vector<pid_t> ListLockHolders(const FileDescriptor& file) {
  struct stat status = {};
  CheckSystemCall(fstat(file.get(), &status), "fstat");
  const std::string file_id =
      fmt::format("{:02x}:{:02x}:{}", major(status.st_dev), minor(status.st_dev), status.st_ino);
  std::vector<pid_t> pids;
  std::ifstream locks("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    std::string skipped;
    std::string type;
    std::string locked_file_id;
    pid_t pid = 0;
    // The line of a waiting process has "->" as its second field.
    std::istringstream(line) >> skipped >> type >> skipped >> skipped >> pid >> locked_file_id;
    if (type == "FLOCK" && locked_file_id == file_id && pid > 0) pids.push_back(pid);
  }
  return pids;
}

// A child can keep a lock after its parent has exited, whose pid may then be another program's.
bool HasFileOpen(pid_t pid, const FileDescriptor& file) {
  const fs::path path = fmt::format("/proc/self/fd/{}", file.get());
  std::error_code error;
  for (fs::directory_iterator entry(GetProcPath(pid, "fd"), error), end; entry != end;
       entry.increment(error)) {
    if (fs::equivalent(*entry, path, error)) return true;
  }
  return false;
}

// Returns the lines of `path` that contain `text`.
std::string ReadMatchingLines(const fs::path& path, std::string_view text) {
  std::string lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.find(text) != std::string::npos) lines += line;
  }
  return lines;
}

bool IsFrozenInCgroupV1(pid_t pid) {
  constexpr std::string_view kField = ":freezer:/";
  const std::string line = ReadMatchingLines(GetProcPath(pid, "cgroup"), kField);
  if (line.empty()) return false;
  const fs::path cgroup =
      FindCgroupRoot() / "freezer" / line.substr(line.find(kField) + kField.size());
  return !ReadMatchingLines(cgroup / "freezer.state", "FROZEN").empty();
}

bool IsTracedOrFrozen(pid_t pid) {
  return ReadProcessStat(pid).state == 't' || IsFrozenInCgroupV1(pid) ||
         std::ranges::any_of(
             ListCgroups(FindCgroupRoot(), GetProcPath(pid, "cgroup")), [](const fs::path& cgroup) {
               return !ReadMatchingLines(cgroup / "cgroup.events", "frozen 1").empty();
             });
}

}  // namespace

void LockHolderWatch::UnblockHolders() {
  const TimePoint now = GetMonotonicTime();
  const std::map<pid_t, Suspension> previous_suspensions = std::exchange(suspensions_, {});
  for (const pid_t pid : ListLockHolders(file_)) {
    kill(pid, SIGCONT);
    if (IsKillPending(pid) || !IsTracedOrFrozen(pid)) continue;
    Suspension suspension{now, ReadMatchingLines(GetProcPath(pid, "status"), "ctxt_switches")};
    if (const auto previous = previous_suspensions.find(pid);
        previous != previous_suspensions.end() &&
        previous->second.context_switch_counts == suspension.context_switch_counts) {
      suspension = previous->second;
    }
    if (now - suspension.start_time < kMaxSuspension || !HasFileOpen(pid, file_)) {
      suspensions_[pid] = suspension;
      continue;
    }
    PrintWarningUnlessBlocked(fmt::format(
        "killing process {}, which holds the fabric's lock while it is traced or frozen", pid));
    kill(pid, SIGKILL);
  }
}

bool LockHolderWatch::AreHoldersKilled() const {
  const std::vector<pid_t> pids = ListLockHolders(file_);
  return !pids.empty() && std::ranges::all_of(pids, [](pid_t pid) {
    return IsKillPending(pid) && IsTracedOrFrozen(pid);
  });
}

}  // namespace suvi
