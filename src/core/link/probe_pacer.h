#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/config/switch_config.h"

namespace suvi {

// Lengthens a switch's probe period while its machine or network cannot keep the configured one.
// Every timeout that counts periods follows, so probes and changes of trust both slow down.
//
// A probe's *delay* is its round trip plus its wait in this switch's socket. In each window of
// periods the pacer takes each link's longest delay, and then the median of the links. One slow
// neighbor therefore delays no failover, and a dead one gives no sample.
class ProbePacer {
 public:
  explicit ProbePacer(const SwitchConfig& config);

  // The period in use, in configured periods.
  [[nodiscard]] int scale() const { return scale_; }
  [[nodiscard]] int max_scale() const { return max_scale_; }

  // Takes the max_probe_period of `config`.
  void UpdateMaxScale(const SwitchConfig& config);
  void RecordDelay(PortIndex port, Duration delay) {
    longest_delays_[port] = std::max(longest_delays_[port], delay);
  }
  void EndPeriod();

 private:
  // Empty if no probe has arrived. It starts the next window.
  std::optional<Duration> TakeMedianDelay();
  void FallBack();

  Duration configured_period_;
  int max_scale_ = 1;
  // In the current window; negative for a link without a probe.
  std::vector<Duration> longest_delays_;
  int period_count_ = 0;
  // Windows with a long delay since the last one with a short delay.
  int slow_window_count_ = 0;
  // Consecutive windows with a short delay.
  int fast_window_count_ = 0;
  // How many of those a return needs; zero before the first fallback.
  int retry_window_count_ = 0;
  // The windows since the first fallback, while none had a short delay.
  std::optional<int> lasting_window_count_;
  int scale_ = 1;
};

}  // namespace suvi
