#include "daemon/hang_detector.h"

#include <fcntl.h>
#include <pthread.h>

#include <charconv>

#include "base/system_time.h"

namespace suvi {

HangDetector::HangDetector()
    : status_file_(open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC)) {
  pthread_getcpuclockid(pthread_self(), &cpu_clock_);
}

Duration HangDetector::GetCpuTime() const { return ReadClock(cpu_clock_); }

void HangDetector::SampleCpuTime() {
  // In this order, a preemption between the readings makes the result smaller, which is safe.
  const TimePoint now = GetMonotonicTime();
  idle_time_.Set(now - GetCpuTime());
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

bool HangDetector::IsHung(TimePoint now, Duration timeout, Duration max_cpu_time) {
  const TimePoint idle_time = idle_time_.Get();
  const TimePoint progress_time = progress_time_.Get();
  if (now - timeout <= progress_time) return false;
  const Duration cpu_time = GetCpuTime();
  const std::optional<uint64_t> sleep_count = ReadSleepCount();
  if (progress_time != progress_time_.Get()) return false;
  if (sample_.progress_time != progress_time) {
    sample_ = {progress_time, std::min(cpu_time, progress_time - idle_time), sleep_count};
  }
  // A thread that wakes up and sleeps again mostly waits for a core on a busy machine.
  const std::optional<uint64_t> previous_count = std::exchange(sample_.sleep_count, sleep_count);
  const bool has_slept = !sleep_count || (previous_count && previous_count != sleep_count);
  return has_slept || cpu_time - sample_.cpu_time > max_cpu_time;
}

}  // namespace suvi
