#include "core/link/probe_pacer.h"

namespace suvi {
namespace {

constexpr int kWindowPeriods = 16;
// One stall, however long, shows in at most two windows.
constexpr int kMinSlowWindows = 3;
// The failover promise counts on round trips under the dead interval, so the period returns below
// that delay. It goes to its maximum above twice that, where a live link is as late as a dead one.
constexpr int kSlowPeriods = 2 * kDeadIntervalPeriods;
// If the short period itself causes the delay, a return fails and unbalances the traffic. A return
// therefore needs this many windows in a row with short delays, and twice as many after each return
// that failed, up to the maximum.
constexpr int kMinRetryWindows = 16;
constexpr int kMaxRetryWindows = 256;
constexpr Duration kNoDelay{-1};

}  // namespace

ProbePacer::ProbePacer(const SwitchConfig& config)
    : configured_period_(config.probe_period()), longest_delays_(config.ports.size(), kNoDelay) {
  UpdateMaxScale(config);
}

void ProbePacer::UpdateMaxScale(const SwitchConfig& config) {
  const Duration max_period = config.settings.max_probe_period.value_or(Duration());
  max_scale_ = std::max(static_cast<int>(max_period / configured_period_), 1);
  scale_ = std::min(scale_, max_scale_);
}

std::optional<Duration> ProbePacer::TakeMedianDelay() {
  std::ranges::sort(longest_delays_);
  const auto first = std::ranges::upper_bound(longest_delays_, kNoDelay);
  const auto count = longest_delays_.end() - first;
  if (count == 0) return std::nullopt;
  const Duration median = first[count == 2 ? 0 : count / 2];
  std::ranges::fill(longest_delays_, kNoDelay);
  return median;
}

void ProbePacer::FallBack() {
  scale_ = max_scale_;
  if (retry_window_count_ == 0) lasting_window_count_ = 0;
  retry_window_count_ = std::clamp(2 * retry_window_count_, kMinRetryWindows, kMaxRetryWindows);
}

void ProbePacer::EndPeriod() {
  if (++period_count_ < kWindowPeriods) return;
  period_count_ = 0;
  const std::optional<Duration> delay = TakeMedianDelay();
  if (!delay) return;
  if (*delay < kDeadIntervalPeriods * configured_period_) {
    slow_window_count_ = 0;
    lasting_window_count_.reset();
    fast_window_count_ = std::min(fast_window_count_ + 1, retry_window_count_);
    if (fast_window_count_ == retry_window_count_) scale_ = std::max(scale_ / 2, 1);
    return;
  }
  fast_window_count_ = 0;
  // A delay that outlasts the first fallback has another cause, and its end allows a return at
  // once.
  if (lasting_window_count_ && ++*lasting_window_count_ == kMinSlowWindows) {
    lasting_window_count_.reset();
    retry_window_count_ = 1;
  }
  if (*delay <= kSlowPeriods * configured_period_) return;
  slow_window_count_ = std::min(slow_window_count_ + 1, kMinSlowWindows);
  if (slow_window_count_ == kMinSlowWindows && scale_ < max_scale_) FallBack();
}

}  // namespace suvi
