#pragma once

#include <algorithm>
#include <cstdint>

#include "core/link/heartbeat_state.h"
#include "core/runtime/switch_limits.h"

namespace suvi {

// Finds a busy link's failure within about its round trip, however long the probe period is.
//
// A switch that has received several data records since it last sent a datagram on their link, and
// has been silent there for the answer interval, sends an empty one. Its neighbor can tell which
// of its records must cause that, and takes any datagram as the answer. Neither end needs a
// wake-up, and a link that is idle or busy in both directions has no answers.
//
// A missing answer only makes the link overdue. It is no evidence for LinkMonitor's grades.
class AnswerTimer {
 public:
  AnswerTimer(const SwitchConfig& config, const SwitchLimits& limits, PortIndex port)
      : limits_(&limits), port_(port), send_group_count_(config.send_group_count) {}

  void RecordDataInput() { ++input_count_; }
  [[nodiscard]] bool IsAnswerDue(TimePoint now) const {
    return input_count_ >= kAnsweredCount && now >= output_time_ + GetInterval() && IsEnabled();
  }
  // Call for any datagram of the session, and with the number of its data records.
  void RecordOutput(size_t data_count, TimePoint now) {
    input_count_ = 0;
    output_time_ = now;
    output_count_ += data_count;
    if (data_count > 0 && output_count_ >= kAnsweredCount && now >= input_time_ + GetInterval())
      unanswered_time_ = std::min(unanswered_time_, now);
  }
  void RecordInput(TimePoint now) {
    // One pause of the neighbor must not make its next failure take much longer to find.
    if (is_overdue_) margin_ += std::min(margin_ + GetMinMargin(), limits_->probe_period);
    is_overdue_ = false;
    output_count_ = 0;
    input_time_ = now;
    unanswered_time_ = kNever;
  }

  // Call once the input is drained. `round_trip` is the link's.
  void Update(TimePoint now, Duration round_trip) {
    // The network between two machines is congested, and answers would add to that.
    has_slow_underlay_ = round_trip > limits_->link_round_trips[port_];
    is_overdue_ |= unanswered_time_ <= now - round_trip - GetMinMargin() - margin_ && IsEnabled();
  }
  void EndPeriod() {
    margin_ = std::min(margin_ - margin_ / kMarginDecayPeriods, limits_->probe_period);
  }
  [[nodiscard]] bool is_overdue() const { return is_overdue_; }

 private:
  // Answers to fewer records would add up to one datagram for each packet and link.
  static constexpr uint32_t kAnsweredCount = 4;
  static constexpr int kMarginDecayPeriods = 64;

  [[nodiscard]] Duration GetInterval() const {
    return std::max(limits_->link_round_trips[port_] / 8,
                    send_group_count_ * limits_->batch_interval);
  }
  // For a batch at each end, and the transfer times.
  [[nodiscard]] Duration GetMinMargin() const { return 2 * GetInterval(); }
  // Otherwise the probes are about as fast.
  [[nodiscard]] bool IsEnabled() const {
    return 4 * GetInterval() < limits_->probe_period && !has_slow_underlay_;
  }

  const SwitchLimits* limits_;
  PortIndex port_;
  int send_group_count_;
  // The data records that have arrived since the latest output, and left since the latest input.
  uint32_t input_count_ = 0;
  size_t output_count_ = 0;
  TimePoint input_time_ = kDistantPast;
  TimePoint output_time_ = kDistantPast;
  // Of the first record since the latest input that must cause an answer.
  TimePoint unanswered_time_ = kNever;
  // It doubles with each late answer, and decays.
  Duration margin_{};
  bool is_overdue_ = false;
  bool has_slow_underlay_ = false;
};

}  // namespace suvi
