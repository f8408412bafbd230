#pragma once

#include "core/runtime/packet.h"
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
class WireTiming {
 public:
  WireTiming(const SwitchConfig& config, SharedState state);

  void BeginBatch(TimePoint now, Duration elapsed, const SwitchLimits& limits);
  // The link sends only this often, or with each probe.
  void SetLinkSpacing(PortIndex port, Duration spacing) { links_[port].spacing = spacing; }

  [[nodiscard]] Rate GetLinkRate(PortIndex port) const {
    return Rate::FromBitsPerSecond(state_.GetWireControl(port).rate_bps.Get());
  }
  [[nodiscard]] double GetLinkBudget(PortIndex port) const { return links_[port].shaper.budget(); }
  // Reserves wire time for the routed record in `packet`, and writes its wire stamp.
  void ScheduleRecord(PortIndex port, Packet& packet);
  // `byte_count` includes the scheduled records, and the headers and probes around them.
  void RecordLinkOutput(PortIndex port, size_t byte_count);

  [[nodiscard]] double GetHostBudget(HostPortIndex port) const {
    return hosts_[port].shaper.budget();
  }
  // Returns when a frame that is ready at `ready_time` has reached the host.
  TimePoint ScheduleHostOutput(HostPortIndex port, size_t frame_size, TimePoint ready_time);
  void RecordHostOutput(HostPortIndex port, size_t byte_count);

  // Returns from when the switch may read the host's next frame.
  [[nodiscard]] TimePoint GetHostInputTime(HostPortIndex port) const {
    const HostLink& host = hosts_[port];
    return host.input_end_time - (host.is_tap ? kTapInputLookahead : input_lookahead_);
  }
  void SetHostTap(HostPortIndex port, bool is_tap) { hosts_[port].is_tap = is_tap; }
  // Returns when a frame that was first seen at `read_time` has crossed the host link.
  TimePoint ScheduleHostInput(HostPortIndex port, size_t frame_size, TimePoint read_time);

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
  };

  struct HostLink {
    Shaper shaper;
    WireSchedule schedule;
    TimePoint input_end_time;
    bool is_tap = false;
  };

  const SwitchConfig& config_;
  SharedState state_;
  TimePoint now_;
  // A socket does not tell when a frame was written, so its serialization starts when it is read.
  // To keep a host link busy until the next batch, the switch reads this far ahead.
  Duration input_lookahead_{};
  std::vector<LinkOutput> links_;
  std::vector<HostLink> hosts_;
};

}  // namespace suvi
