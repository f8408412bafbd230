#pragma once

#include "base/units.h"
#include "daemon/io/background_task.h"
#include "daemon/io/tap_lanes.h"

namespace suvi {

// Chooses the rates of a device's lanes. Once the port's backlog nears the limit at which the ToR
// stops reading the ring, each lane whose own backlog drains slowly gets less than the rate at
// which it drains, until that backlog is short again. So its sockets block, and its frames in the
// port need not count toward the limit.
class LaneRatePolicy {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(50);

  // `backlog_limit` is TapQueueReader::Limits::tcp_backlog.
  explicit LaneRatePolicy(size_t backlog_limit) : backlog_limit_(backlog_limit) {
    rates_.fill(kUnlimitedLaneRate);
  }

  // Call it once in kInterval.
  void Update(const PerLane<LaneLoad>& loads, TimePoint now);
  [[nodiscard]] const PerLane<uint32_t>& rates() const { return rates_; }
  [[nodiscard]] TimePoint update_time() const { return update_time_; }

 private:
  size_t backlog_limit_;
  PerLane<uint32_t> rates_{};
  // Both are of the last Update.
  PerLane<LaneLoad> loads_{};
  TimePoint update_time_;
};

// Gives a device's lanes the rates of a LaneRatePolicy. It first replaces those of an earlier ToR.
class TapPacer {
 public:
  // The device is in the calling thread's network namespace. `address` is as for AddLanes.
  TapPacer(const tcmsg& address, size_t backlog_limit)
      : address_(address), policy_(backlog_limit) {}

  // Returns the backlog of the lanes that the kernel is known to slow. The requests wait for its
  // RTNL lock, and so run on a thread.
  size_t Poll(const PerLane<LaneLoad>& loads, TimePoint now);

 private:
  tcmsg address_;
  LaneRatePolicy policy_;
  // Zero while unknown. The task only reads it.
  PerLane<uint32_t> device_rates_{};
  RouteSocket socket_;
  BackgroundTask<PerLane<uint32_t>> task_;
};

}  // namespace suvi
