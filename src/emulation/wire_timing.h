#pragma once

#include <array>
#include <limits>

#include "core/runtime/packet.h"
#include "emulation/delay_line.h"
#include "emulation/shaper.h"
#include "emulation/shared_state.h"
#include "emulation/wire_schedule.h"

namespace suvi {

// The rates of a switch's outgoing links, and of its host links in both directions.
//
// Serialization is computed, not waited for; see journal/exact-wires.md. Each link reserves wire
// time for a packet from its ready_time on, and the record's wire stamp carries the end of that
// reservation to the next switch, where it becomes the next ready_time. Only the destination ToR
// holds the record until then. The waits for batches therefore overlap with serialization, and a
// packet arrives at the later of the two totals.
//
// A Shaper bounds how far a link's sends may lead its schedule. The rest waits in the link's queue.
// A real link would not have begun those records yet, so one of a higher priority passes them. They
// keep their stamps, and the later records of their priorities pay for its time.
//
// A record can take longer on a very slow link than that link stays slow. So the receiver holds a
// record whose ready time is far ahead, and shortens the wait if the rate rises.
class WireTiming {
 public:
  WireTiming(const SwitchConfig& config, SharedState state);

  void BeginBatch(TimePoint now, Duration elapsed, const SwitchLimits& limits);
  // From the next batch on, the switch reads its hosts only once in two batch intervals.
  void SetLongCycle(bool is_long) { is_cycle_long_ = is_long; }
  void PrefetchLinks() const { PrefetchElements(links_); }
  void PrefetchLink(PortIndex port) const {
    PrefetchObject(links_[port]);
    links_[port].schedule.PrefetchLatestGaps();
  }
  // The link sends only this often, or with each probe.
  void SetLinkSpacing(PortIndex port, Duration spacing) { links_[port].spacing = spacing; }

  [[nodiscard]] Rate GetLinkRate(PortIndex port) const {
    return Rate::FromBitsPerSecond(state_.GetWireControl(port).rate_bps.Get());
  }
  [[nodiscard]] double GetLinkBudget(PortIndex port) const { return links_[port].shaper.budget(); }
  // Reserves wire time for the data record or request in `packet`, and writes its wire stamp.
  void ScheduleRecord(PortIndex port, Packet& packet);
  // The same for an acknowledgment. It has priority, so its reservation only delays later records.
  void ScheduleAck(PortIndex port, MutableBytes record, TimePoint ready_time);
  // `byte_count` includes the data records and requests, and what lies around them.
  void RecordLinkOutput(PortIndex port, size_t byte_count);

  // A received record with a later ready time must wait in HoldRecord before it may be routed.
  [[nodiscard]] TimePoint GetHoldTime() const { return now_ + max_lead_time_; }
  // Returns false, and discards the record, if too many are held.
  [[nodiscard]] bool HoldRecord(PortIndex port, Bytes record, TimePoint ready_time) {
    return held_records_.Push(port, record, ready_time - max_lead_time_);
  }
  [[nodiscard]] TimePoint GetReleaseTime() const { return held_records_.deadline(); }
  // Calls `handle(record, ready_time)` for each held record that is due.
  template <typename Handler>
  void ReleaseRecords(Handler handle) {
    held_records_.PopDue(now_, [&](PortIndex /*port*/, Bytes record, TimePoint due_time) {
      handle(record, due_time + max_lead_time_);
    });
  }

  [[nodiscard]] double GetHostBudget(HostPortIndex port) const {
    // Without late batches, the frames' ready times alone keep the rate.
    return config_.is_driver_ideal ? std::numeric_limits<double>::infinity()
                                   : hosts_[port].shaper.budget();
  }
  // Returns when a frame that is ready at `ready_time` has reached the host.
  TimePoint ScheduleHostOutput(HostPortIndex port, size_t frame_size, TimePoint ready_time);
  void RecordHostOutput(HostPortIndex port, size_t byte_count);

  // Returns from when the switch may read the host's next frame.
  [[nodiscard]] TimePoint GetHostInputTime(HostPortIndex port) const {
    const HostLink& host = hosts_[port];
    return host.input_clock.end_time() - (host.is_tap ? kTapInputLookahead : input_lookahead_);
  }
  void SetHostTap(HostPortIndex port, bool is_tap) { hosts_[port].is_tap = is_tap; }
  // Returns when a frame that was first seen at `read_time` has crossed the host link.
  TimePoint ScheduleHostInput(HostPortIndex port, size_t frame_size, TimePoint read_time,
                              TrafficClass traffic_class);

 private:
  // A TAP port dates its queued frames, so its link stays busy without a lookahead, which would
  // only hold small flows behind the frames that were read ahead. This covers a batch's own length.
  static constexpr Duration kTapInputLookahead = std::chrono::microseconds(100);

  struct LinkOutput {
    Shaper shaper;
    WireSchedule schedule;
    // As of the start of the batch.
    Rate rate;
    Duration spacing{};
    // Bytes of records that are scheduled and not yet sent.
    size_t scheduled_size = 0;
    // For each priority, two to a class: when the last record of that or a higher one finishes.
    std::array<TimePoint, 2 * kTrafficClassCount> finish_times = {};
  };

  struct HostLink {
    Shaper shaper;
    WireSchedule schedule;
    SerializationClock input_clock;
    // When the last frame of that class or a higher one has crossed the link.
    PerClass<TimePoint> input_finish_times = {};
    bool is_tap = false;
  };

  const SwitchConfig& config_;
  SharedState state_;
  // How far ahead the ready time of a record in this switch can be.
  Duration max_lead_time_;
  // See emulation/ideal_driver.h.
  Duration ideal_lead_time_;
  TimePoint now_;
  // A socket does not tell when a frame was written, so its serialization starts when it is read.
  // To keep a host link busy until the next batch, the switch reads this far ahead.
  Duration input_lookahead_;
  bool is_cycle_long_ = false;
  std::vector<LinkOutput> links_;
  std::vector<HostLink> hosts_;
  DelayLine held_records_;
};

}  // namespace suvi
