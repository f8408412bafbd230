// How long traffic counts as the backlog of an outage; see journal/backlog-duration.md.
#pragma once

#include <algorithm>
#include <vector>

#include "core/transport/channel_accounts.h"

namespace suvi {

// After an outage the destination's link is full, so an account above its fair share still grows
// while the others drain. At 80% load, all backlogs take this many times the outage to drain.
inline constexpr int kDrainTimeFactor = 4;
// A ToR whose whole backlog takes less time on one link cannot delay other traffic beyond the
// promise, so a brief silence costs no channel its class.
inline constexpr int kMinBacklogPeriods = 10;

// Extends a backlog beyond kDrainTimeFactor for as long as packets keep waiting. Without a bound, a
// host that always has data would never get its class back.
class BacklogExtension {
 public:
  void Allow(Duration outage, TimePoint now) {
    max_end_time_ = std::max(max_end_time_, now + kMaxDrainTimeFactor * outage);
  }
  // Packets of the backlog are waiting. Returns the time until which it lasts at least.
  [[nodiscard]] TimePoint GetEndTime(const SwitchContext& context) const {
    return std::min(context.now + kStepPeriods * context.limits.probe_period, max_end_time_);
  }

 private:
  // A backlog takes 19 times the outage at 95% load.
  static constexpr int kMaxDrainTimeFactor = 20;
  // A backlog waits in every batch. Bursts that are further apart do not extend it.
  static constexpr int kStepPeriods = 3;

  TimePoint max_end_time_ = TimePoint::min();
};

// The host ports that still send what waited for an outage of their own ToR.
class PortBacklogs {
 public:
  PortBacklogs(const SwitchContext& context, const AdmissionLedger& ledger)
      : context_(context), ledger_(ledger), ports_(context.config.host_ports.size()) {}

  // The ToR has just read no host for `duration`.
  void RecordOutage(Duration duration) {
    if (duration <= kMinBacklogPeriods * context_.limits.probe_period) return;
    duration = std::min(duration, context_.limits.give_up_timeout);
    for (size_t index = 0; index < ports_.size(); ++index) {
      Port& port = ports_[index];
      // A congested port has no spare rate, so more time would not end its backlog.
      if (!ledger_.IsPortCongested(index)) port.extension.Allow(duration, context_.now);
      AdvanceEndTime(port, context_.now + kDrainTimeFactor * duration);
    }
  }
  // The batch has left the port's input waiting for its link or for a buffer.
  void RecordInputWait(HostPortIndex index) {
    if (HasBacklog(index))
      AdvanceEndTime(ports_[index], ports_[index].extension.GetEndTime(context_));
  }

  [[nodiscard]] bool HasBacklog(const ChannelAccounts& accounts) const {
    return context_.now < end_time_ &&
           accounts.HasAnyPort([&](HostPortIndex index) { return HasBacklog(index); });
  }

 private:
  struct Port {
    TimePoint end_time = TimePoint::min();
    BacklogExtension extension;
  };

  [[nodiscard]] bool HasBacklog(HostPortIndex index) const {
    return context_.now < end_time_ && context_.now < ports_[index].end_time;
  }
  void AdvanceEndTime(Port& port, TimePoint time) {
    port.end_time = std::max(port.end_time, time);
    end_time_ = std::max(end_time_, time);
  }

  const SwitchContext& context_;
  // The latest of the ports'.
  TimePoint end_time_ = TimePoint::min();
  const AdmissionLedger& ledger_;
  std::vector<Port> ports_;
};

}  // namespace suvi
