#pragma once

#include <optional>

#include "base/port_set.h"
#include "core/config/switch_config.h"
#include "scheduler/batch_scheduler.h"

namespace suvi {

// Decides when a switch runs the *long cycle* of SendPhases, which halves its datagrams and
// wake-ups; see journal/overload-feedback.md.
//
// A switch *is short of CPU time* from when its wake-ups keep being late. The long cycle ends that
// lateness, so it cannot show when the shortage is over. The switch tries the short cycle again
// once its traffic has fallen, or after a timeout.
//
// The end of a step is the end of its last packets, which need no CPU time that others lack. So a
// punctual switch whose traffic has just fallen is *draining*, and takes the short cycle at once.
// Its request stays, in case the traffic returns.
//
// The scheduler's weights give nearly all lateness to one tier, and tiers with different cycles
// miss each other's phases. So a switch also follows the requests in its neighbors' probes: a ToR
// those of most uplinks, and any other switch those of a quarter of its downlinks. A ToR requests
// only for its own shortage, so no request sustains itself. Links within a tier or to other
// machines do not count.
class LongCycleControl {
 public:
  explicit LongCycleControl(const SwitchConfig& config);

  [[nodiscard]] bool is_long() const {
    return (is_short_of_cpu_ || is_following_) && !is_draining_;
  }
  // For this switch's probes.
  [[nodiscard]] bool has_request() const { return is_short_of_cpu_ || (!is_tor_ && is_following_); }

  // `batches` has yet to begin this batch with `wake_delay`. The neighbors on `requesting_ports`
  // have a request.
  void BeginBatch(TimePoint now, const BatchScheduler& batches, std::optional<Duration> wake_delay,
                  PortSet requesting_ports);
  void RecordTransfer(size_t byte_count) {
    window_byte_count_ += byte_count;
    cycle_byte_count_ += byte_count;
  }

 private:
  void UpdateDraining(TimePoint now, Duration interval, bool is_late);
  void EndWindow(double load, bool is_late);

  bool is_tor_;
  PortSet followed_ports_;
  size_t min_request_count_;

  Duration mean_wake_delay_{};
  bool is_short_of_cpu_ = false;
  bool is_following_ = false;
  bool is_draining_ = false;
  TimePoint cycle_start_time_;
  uint64_t cycle_byte_count_ = 0;
  // In bytes a second, over the recent cycles.
  double mean_rate_ = 0;
  // The rest applies while is_short_of_cpu_.
  TimePoint window_start_time_;
  uint64_t window_byte_count_ = 0;
  // Of the first window.
  std::optional<double> initial_load_;
  // Since wake-ups were last late.
  int punctual_window_count_ = 0;
};

}  // namespace suvi
