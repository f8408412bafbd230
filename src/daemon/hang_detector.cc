#include "daemon/hang_detector.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/wait.h>

#include <atomic>
#include <charconv>
#include <cstring>
#include <vector>

#include "base/system_time.h"
#include "daemon/io/process_lock.h"

namespace suvi {
namespace {

constexpr size_t kChildStackSize = 64 << 10;

// Of RunChildProcess: the current child or zero, and when the last one had exited.
std::atomic<pid_t> child_pid = 0;
std::atomic<TimePoint> child_exit_time;

}  // namespace

bool RunChildProcess(int (*function)(void*), void* argument) {
  std::vector<uint8_t> stack(kChildStackSize);
  // The call returns only when the child exits, so the kernel must store its pid.
  const pid_t pid = clone(function, stack.data() + stack.size(),
                          CLONE_VM | CLONE_VFORK | CLONE_PARENT_SETTID, argument, &child_pid);
  if (pid < 0) return false;
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, __WALL));
  child_exit_time = GetMonotonicTime();
  child_pid = 0;
  return true;
}

HangDetector::HangDetector()
    : status_file_(open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC)) {
  pthread_getcpuclockid(pthread_self(), &cpu_clock_);
}

Duration HangDetector::GetCpuTime() const { return ReadClock(cpu_clock_); }

Duration HangDetector::SampleCpuTime() {
  // In this order, a preemption between the readings makes the result smaller, which is safe.
  const TimePoint now = GetMonotonicTime();
  const Duration cpu_time = ReadClock(CLOCK_THREAD_CPUTIME_ID);
  idle_time_.Set(now - cpu_time);
  return cpu_time;
}

std::optional<uint64_t> HangDetector::ReadSleepCount() const {
  constexpr std::string_view kCountLabel = "\nvoluntary_ctxt_switches:\t";
  // The lists of groups and processors make the file's size vary.
  std::array<char, 16384> buffer;
  const ssize_t size = pread(status_file_.get(), buffer.data(), buffer.size(), 0);
  const std::string_view text(buffer.data(), std::max<ssize_t>(size, 0));
  if (text.find("\nState:\tR") == std::string_view::npos) return std::nullopt;
  uint64_t count = 0;
  if (const size_t offset = text.find(kCountLabel); offset != std::string_view::npos) {
    std::from_chars(&text[offset] + kCountLabel.size(), text.data() + text.size(), count);
  }
  return count;
}

TimePoint HangDetector::GetProgressTime() const {
  return std::max(progress_time_.Get(), child_exit_time.load());
}

bool HangDetector::IsHung(TimePoint now, Duration timeout, Duration max_cpu_time) {
  const TimePoint idle_time = idle_time_.Get();
  const pid_t pid = child_pid;
  const TimePoint progress_time = GetProgressTime();
  if (now - timeout <= progress_time) return false;
  // The state of a child that is gone is the terminating zero.
  if (pid != 0) return std::strchr("RZX", ReadProcessStat(pid).state) == nullptr;
  const Duration cpu_time = GetCpuTime();
  const std::optional<uint64_t> sleep_count = ReadSleepCount();
  if (child_pid != 0 || progress_time != GetProgressTime()) return false;
  if (sample_.progress_time != progress_time) {
    sample_ = {progress_time, std::min(cpu_time, progress_time - idle_time), sleep_count};
  }
  // A thread that wakes up and sleeps again mostly waits for a core on a busy machine.
  const std::optional<uint64_t> previous_count = std::exchange(sample_.sleep_count, sleep_count);
  const bool has_slept = !sleep_count || (previous_count && previous_count != sleep_count);
  return has_slept || cpu_time - sample_.cpu_time > max_cpu_time;
}

}  // namespace suvi
