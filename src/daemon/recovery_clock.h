#pragma once

#include "base/system_time.h"
#include "emulation/shared_state.h"

namespace suvi {

// Advances `batch_time` while a ToR recovers many packets, so that a recovery that is killed is no
// downtime for the next one.
class RecoveryClock {
 public:
  // With `has_tap_ports`, whose opening waits for the kernel's RTNL lock, a start that recovers few
  // packets gets the same once it has taken an eighth of hold_timeout.
  RecoveryClock(const SwitchConfig& config, SharedState state, bool has_tap_ports)
      : batch_time_(&state.counters().commits.batch_time),
        interval_(std::min(config.probe_period(), config.settings.hold_timeout / 12)) {
    const Duration hold_timeout = config.settings.hold_timeout;
    const TimePoint now = GetMonotonicTime();
    // The recovery must then find the old time, and give the packets up.
    if (now - batch_time_->Get() > hold_timeout) return;
    if (state.counters().GetInCustody() >= kMinPacketCount) {
      start_time_ = now;
    } else if (has_tap_ports) {
      start_time_ = now + hold_timeout / 8;
    }
  }

  // Returns when to call it again.
  TimePoint Advance(TimePoint now) {
    if (now < start_time_) return start_time_;
    batch_time_->Set(now);
    return now + interval_;
  }

 private:
  // Fewer take a few milliseconds to recover.
  static constexpr uint64_t kMinPacketCount = 10'000;

  SharedValue<TimePoint>* batch_time_;
  Duration interval_;
  TimePoint start_time_ = kNever;
};

}  // namespace suvi
