#pragma once

#include <chrono>
#include <string>
#include <string_view>
#include <thread>

#include "base/system_time.h"

namespace suvi {

// Reports a long operation on stderr: one line that is rewritten on a terminal, otherwise a new
// line every two seconds. An operation that ends sooner than the first interval prints nothing.
class ProgressReporter {
 public:
  explicit ProgressReporter(std::string label);
  ProgressReporter(const ProgressReporter&) = delete;
  ProgressReporter& operator=(const ProgressReporter&) = delete;
  ~ProgressReporter() { Clear(); }

  // Both are cheap to call often.
  void Update(std::string_view status);
  void Update(size_t done_count, size_t total_count);
  // Erases the terminal line, so that other output can follow.
  void Clear();

 private:
  std::string label_;
  bool is_terminal_;
  bool is_line_visible_ = false;
  TimePoint last_print_time_ = GetMonotonicTime();
};

// Reports the time that an operation without a count of its work has taken, for as long as the
// object lives. Off a terminal, it begins only after five seconds.
class ActivityReporter {
 public:
  explicit ActivityReporter(std::string activity);

 private:
  std::jthread thread_;
};

}  // namespace suvi
