#include "cli/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <iostream>

namespace suvi {
namespace {

constexpr std::chrono::milliseconds kTerminalInterval{200};
constexpr std::chrono::milliseconds kLogInterval{2000};
constexpr std::chrono::seconds kActivityLogDelay{5};
constexpr std::string_view kEraseLine = "\r\x1b[K";

void ReportActivity(const std::stop_token& stop_token, std::string activity) {
  ProgressReporter progress(std::move(activity));
  const TimePoint start_time = GetMonotonicTime();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (Duration delay = isatty(STDERR_FILENO) != 0 ? std::chrono::seconds(1) : kActivityLogDelay;
       !std::condition_variable_any().wait_for(lock, stop_token, delay,
                                               [&] { return stop_token.stop_requested(); });
       delay = kTerminalInterval) {
    progress.Update(fmt::format("{:.0f} s", ToSeconds(GetMonotonicTime() - start_time)));
  }
}

}  // namespace

ProgressReporter::ProgressReporter(std::string label)
    : label_(std::move(label)), is_terminal_(isatty(STDERR_FILENO) != 0) {}

void ProgressReporter::Update(std::string_view status) {
  const auto now = GetMonotonicTime();
  if (now - last_print_time_ < (is_terminal_ ? kTerminalInterval : kLogInterval)) return;
  last_print_time_ = now;
  is_line_visible_ = is_terminal_;
  std::cerr << (is_terminal_ ? fmt::format("{}{}: {}", kEraseLine, label_, status)
                             : fmt::format("{}: {}\n", label_, status));
}

void ProgressReporter::Update(size_t done_count, size_t total_count) {
  Update(fmt::format("{}/{}", done_count, total_count));
}

void ProgressReporter::Clear() {
  if (is_line_visible_) std::cerr << kEraseLine;
  is_line_visible_ = false;
}

ActivityReporter::ActivityReporter(std::string activity) {
  // The thread must not take a signal that the caller blocks later.
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  try {
    thread_ = std::jthread(ReportActivity, std::move(activity));
  } catch (const std::system_error&) {
    // At the limit on tasks, the operation runs without reports.
  }
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
}

}  // namespace suvi
