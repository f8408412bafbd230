#include "cli/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

namespace suvi {
namespace {

constexpr std::chrono::milliseconds kTerminalInterval{200};
constexpr std::chrono::milliseconds kLogInterval{2000};
constexpr std::string_view kEraseLine = "\r\x1b[K";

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

}  // namespace suvi
