#include "daemon/io/process_clock.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include "base/system_time.h"
#include "daemon/io/process_lock.h"

namespace suvi {
namespace {

// A longer gap between two calls is a stall, which may have stopped the process too.
constexpr Duration kMaxInterval = std::chrono::milliseconds(100);

Duration ReadCpuTime(pid_t pid) {
  clockid_t clock = 0;
  timespec time = {};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return ToDuration(time);
}

}  // namespace

Duration ProcessClock::Advance(pid_t pid, std::span<const pid_t> awaited_pids) {
  const TimePoint previous_time = std::exchange(time_, GetMonotonicTime());
  const Duration previous_cpu_time = std::exchange(cpu_time_, ReadCpuTime(pid));
  if (std::exchange(pid_, pid) != pid || pid == 0) return {};
  const Duration interval = std::min(time_ - previous_time, kMaxInterval);
  const auto has_waiting_thread = [this](pid_t other_pid) { return HasWaitingThread(other_pid); };
  if (!HasWaitingThread(pid) && std::ranges::none_of(awaited_pids, has_waiting_thread)) {
    return interval;
  }
  return std::clamp(cpu_time_ - previous_cpu_time, Duration::zero(), interval);
}

bool ProcessClock::HasWaitingThread(pid_t pid) const {
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/" + std::to_string(pid) + "/task", error);
       task != end(task); task.increment(error)) {
    const char state = ReadProcessStat(std::stoi(task->path().filename())).state;
    if (waiting_states_.find(state) != std::string_view::npos) return true;
  }
  return false;
}

}  // namespace suvi
