#pragma once

#include "core/link/heartbeat_state.h"
#include "core/link/link_ports.h"
#include "core/runtime/switch_context.h"

namespace suvi {

// Decides when a link leaves the topology, and whether the packets behind it have a destination.
//
// A session with an echo lasts until none of its datagrams has arrived for the *timeout*; if only
// the outgoing direction fails, the neighbor ends it. Without an echo, the link is removed once the
// neighbor has been silent for the timeout, or the handshake has taken restart_timeout.
//
// A slow neighbor advances the handshake whenever it runs. One that keeps sending without an answer
// to this switch, beyond the link's last round trips, does not hear it, and counts as silent. A
// heartbeat with an echo is an answer, with or without a session.
//
// Silence does not show that the neighbor is gone. A removed link is *closed* if all checks of its
// port during hold_timeout have shown that.
//
// This switch's own restart neither adds to a silence nor ends it. Its stall counts, since the
// socket keeps what arrives meanwhile, unless that socket overflowed.
class LinkExpiry {
 public:
  LinkExpiry(SwitchContext& context, PortIndex port);

  [[nodiscard]] bool IsSessionExpired() const {
    return context_.now - receive_time_ > GetTimeout();
  }
  // Only while the link has no session with an echo.
  [[nodiscard]] bool IsRemoved() const;
  // Only while it is removed.
  [[nodiscard]] bool is_closed() const { return is_closed_; }

  // A datagram came from a neighbor with which a session is possible.
  void RecordInput();
  void RecordSessionDatagram(bool has_echo) {
    if (!has_echo) RecordInput();
    receive_time_ = input_time_ = context_.now;
    unanswered_period_count_ = 0;
  }
  // A heartbeat has echoed the one that this switch sent at `send_time`.
  void RecordAnswer(TimePoint send_time);
  // A datagram started a session, or ended one, which a restart of the neighbor would not.
  void RecordSessionChange(bool has_session);
  void RecordNeighborScale(uint64_t period_scale);
  // The neighbor may have stalled too, so the link gets two dead intervals after the stall.
  void HandleStall(Duration duration);
  // Call it in every batch.
  void Update(bool has_echo) {
    if (has_echo) session_time_ = context_.now;
  }
  void EndPeriod();
  // Call it in every period.
  void CheckClosure(bool is_up, LinkPorts& ports);

 private:
  // It has a margin for a pause that is just shorter than hold_timeout, in the longer of the two
  // ends' probe periods, and one for the ARP resolution that follows such an outage.
  [[nodiscard]] Duration GetTimeout() const {
    return context_.config.settings.hold_timeout + arp_margin_ +
           std::max(context_.limits.dead_interval, neighbor_dead_interval_);
  }
  void DiscountStallsAfterOverflow();
  // The neighbor has returned from a silence, or has answered.
  void RestartHandshakeTimers();

  SwitchContext& context_;
  LinkCounters& counters_;
  PortIndex port_;
  Duration arp_margin_;
  Duration neighbor_dead_interval_{};
  // When the last datagram of the session arrived, and the last of any kind that counts.
  TimePoint receive_time_;
  TimePoint input_time_;
  // Of the last RecordInput.
  TimePoint arrival_time_ = context_.now;
  // Of the last RecordAnswer.
  TimePoint answer_time_ = kDistantPast;
  // When the link last had a session with an echo, or returned from its removal.
  TimePoint session_time_;
  // Of the first of the checks in a row that have found the port closed, or kNever.
  TimePoint closure_time_ = kNever;
  TimePoint next_check_time_;
  bool is_closed_ = false;
  // The last two stalls, until they are discounted: the kernel reports an overflow only with the
  // next datagram, which a starved switch reads after another stall.
  std::array<Duration, 2> stall_durations_{};
  uint64_t overflow_count_ = 0;
  // Periods with input since the last datagram of a current session.
  uint64_t unanswered_period_count_;
  bool has_unanswered_input_ = false;
  bool is_session_closed_ = false;
};

}  // namespace suvi
