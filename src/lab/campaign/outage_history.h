#pragma once

#include <functional>
#include <vector>

#include "lab/campaign/scenario.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Allows an ingress ToR to give a packet up under `reason` from `begin` to `end`, if its host sent
// it by `last_send_time`. Times count from the scenario's time zero.
struct Exemption {
  [[nodiscard]] bool CoversLoss(LossReason loss_reason, Duration send_time, Duration loss_time,
                                bool is_buffer_full = false) const {
    return loss_reason == reason && begin <= loss_time && loss_time <= end &&
           send_time <= std::min(loss_time, last_send_time) &&
           (is_buffer_full || !needs_full_buffer);
  }

  LossReason reason{};
  Duration begin{};
  Duration end{};
  Duration last_send_time = Duration::max();
  // The destination may only be slow, so the hold buffer of the packet's port must be full.
  bool needs_full_buffer = false;
};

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
  // Call after each batch of each switch.
  void RecordBatch(const SimulatedSwitch& process);

  // Throws a Violation if a link has ended more sessions than restarts and silences explain.
  void CheckSessions() const;

  // For the packets that the ToR `source` accepts for the host `destination`, which has received
  // some of them at `receipt_times`.
  [[nodiscard]] std::vector<Exemption> ListExemptions(
      RackId source, HostIndex destination, std::span<const TimePoint> receipt_times) const;

 private:
  struct Interval {
    Duration begin;
    Duration end;
  };
  using Intervals = std::vector<Interval>;

  struct Arrival {
    TimePoint due_time;
    TimePoint read_time;
  };

  // Returns the union of `intervals`, in order of time.
  static Intervals MergeIntervals(Intervals intervals);

  void RecordReception(SwitchId id, const Reception& reception);
  // Returns by when every switch can know of a repair at `time`, if no link is out of service.
  [[nodiscard]] Duration GetRecoveryTime(Duration time) const;
  // The same for news that must wait for a long enough gap between the sorted `interruptions`.
  [[nodiscard]] Duration GetNewsTime(Duration time, const Intervals& interruptions) const;
  // Returns how long the first packet for a host that has just returned can take in `connection`.
  [[nodiscard]] Duration GetFirstWriteDelay(Interval connection,
                                            const Intervals& interruptions) const;
  // The gaps of over `min_duration` between the times `field` of arrivals at either end.
  [[nodiscard]] Intervals ListGaps(size_t link, TimePoint Arrival::*field,
                                   Duration min_duration) const;
  [[nodiscard]] Intervals ListSilences(size_t link) const;
  [[nodiscard]] Intervals ListHostOutages(HostIndex host) const;
  [[nodiscard]] Intervals ListSwitchOutages(SwitchId id, bool includes_pauses = true) const;
  [[nodiscard]] Intervals ListCuts(size_t link) const;
  [[nodiscard]] Intervals ListLinkOutages(size_t link) const;
  // Those outages, and the gaps after which the link is down.
  [[nodiscard]] Intervals ListLinkInterruptions(size_t link) const;
  // From when the link has been cut, or had a dead end, for hold_timeout, until its repair is
  // known.
  [[nodiscard]] Intervals ListLinkClosures(size_t link, const Intervals& interruptions) const;
  // The sorted intervals in which each path between the racks has a link that `list_intervals`
  // excludes.
  [[nodiscard]] Intervals ListPartitions(
      RackId source, RackId destination,
      const std::function<Intervals(size_t link)>& list_intervals) const;
  [[nodiscard]] std::vector<Exemption> ListCrashExemptions(RackId source, RackId destination,
                                                           const Intervals& interruptions) const;
  // All have the reason kHoldTimeout.
  [[nodiscard]] std::vector<Exemption> ListTimeoutExemptions(RackId source, HostIndex destination,
                                                             const Intervals& interruptions) const;
  // For a rack behind closed links, and for a host without any connection. The others need a full
  // buffer, or kRetentionHoldTimeouts times as long.
  [[nodiscard]] std::vector<Exemption> ListGoneExemptions(RackId source, HostIndex destination,
                                                          const Intervals& interruptions) const;
  // For a host that connects only briefly between disconnections, and receives nothing.
  [[nodiscard]] std::vector<Exemption> ListAbsenceExemptions(
      HostIndex destination, std::span<const TimePoint> receipt_times,
      const Intervals& interruptions) const;

  const SimulatedFabric& fabric_;
  const Scenario& scenario_;
  const Topology& topology_;
  TimePoint time_zero_;
  // By link and receiving end.
  std::vector<std::array<std::vector<Arrival>, 2>> arrivals_;
  std::vector<std::array<TimePoint, 2>> last_due_times_;
  // By RackId: the times of the complete batches, and of those that a kill ended.
  std::vector<std::vector<TimePoint>> batch_times_;
  std::vector<std::vector<TimePoint>> killed_batch_times_;
};

}  // namespace suvi
