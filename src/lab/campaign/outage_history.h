#pragma once

#include <vector>

#include "lab/campaign/scenario.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// When links and hosts were out of service, from the scenario and from the datagrams that really
// arrived. Loss, delay and slow machines are no outage, unless they silence a link for longer than
// hold_timeout. Times count from the scenario's time zero.
class OutageHistory {
 public:
  // `fabric` and `scenario` must outlive the object.
  OutageHistory(SimulatedFabric& fabric, const Scenario& scenario);
  OutageHistory(const OutageHistory&) = delete;
  OutageHistory& operator=(const OutageHistory&) = delete;

  [[nodiscard]] TimePoint time_zero() const { return time_zero_; }
  void SetTimeZero(TimePoint time) { time_zero_ = time; }

  // Throws a Violation if a link has ended more sessions than restarts and silences explain.
  void CheckSessions() const;

  // Each returns the last time at which a packet could be sent and then be lost to the named cause,
  // or Duration::min() if that cause never occurred.
  [[nodiscard]] Duration GetLastWipeTime(RackId source) const;
  [[nodiscard]] Duration GetLastEgressRestartTime(RackId destination) const;
  [[nodiscard]] Duration GetLastDisconnectionTime(RackId source, HostIndex destination) const;
  [[nodiscard]] Duration GetLastTimeoutTime(RackId source, HostIndex destination) const;

 private:
  struct Interval {
    Duration begin;
    Duration end;
  };
  using Intervals = std::vector<Interval>;

  void RecordReception(SwitchId id, const Reception& reception);
  // Returns by when every switch can know of a repair at `time`, if no link is out of service.
  [[nodiscard]] Duration GetRecoveryTime(Duration time) const;
  // The same with the outages that intervene. Returns Duration::min() for Duration::min().
  [[nodiscard]] Duration GetNewsTime(Duration time) const;
  [[nodiscard]] Intervals ListSilences(size_t link) const;
  [[nodiscard]] Intervals ListSwitchOutages(SwitchId id) const;
  // Those of them in which the switch crashed.
  [[nodiscard]] Intervals ListCrashOutages(SwitchId id) const;
  [[nodiscard]] Intervals ListLinkOutages(size_t link) const;
  // The intervals in which no path joins the racks.
  [[nodiscard]] Intervals ListPartitions(RackId source, RackId destination) const;

  const SimulatedFabric& fabric_;
  const Scenario& scenario_;
  const Topology& topology_;
  TimePoint time_zero_;
  // By link and receiving end.
  std::vector<std::array<std::vector<TimePoint>, 2>> arrival_times_;
  std::vector<std::array<TimePoint, 2>> last_due_times_;
};

}  // namespace suvi
