#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"
#include "core/gateway/gateway.h"

namespace suvi {

// The MAC address of one port's host, validated as RFC 1122, section 2.3.2.1 requires.
//
//   State       Packets go to                      ARP request, while there are packets
//   unresolved  nobody for resolution_timeout,     each kRequestInterval
//               then `default_mac`
//   reachable   mac()                              none, for kRequestInterval after Confirm
//   stale       mac()                              each kRequestInterval
//
// With IPv6, a neighbor solicitation follows each request. Requests are broadcast, so the first one
// finds a changed address. Unlike Linux, unanswered requests never delete the address: a stream
// client may ignore ARP, and the answer of a host that backpressure has paused is not read.
class Neighbor {
 public:
  // It bounds the time for which packets go to an address that the host has silently left; see
  // journal/neighbor-resolution.md.
  static constexpr Duration kRequestInterval = std::chrono::seconds(1);
  // Linux ignores TCP that is sent to the broadcast address, so packets wait for an answer first.
  static constexpr Duration kResolutionTimeout = std::chrono::milliseconds(200);

  explicit Neighbor(Duration hold_timeout, const MacAddress& default_mac = kBroadcastMac)
      : resolution_timeout_(std::min(kResolutionTimeout, hold_timeout / 2)), mac_(default_mac) {}

  [[nodiscard]] const MacAddress& mac() const { return mac_; }
  [[nodiscard]] bool is_resolved() const { return is_resolved_; }

  // The host's own IP address was the sender of a frame from the unicast address `mac`. Without
  // `defers_request`, another station may yet answer for the host's default addresses.
  void Confirm(const MacAddress& mac, TimePoint now, bool defers_request = true) {
    mac_ = mac;
    is_resolved_ = true;
    answer_deadline_ = kNever;
    if (defers_request) next_request_time_ = now + kRequestInterval;
  }

  // Whether a station other than `mac` has the host's address, and has yet to leave a request
  // unanswered.
  [[nodiscard]] bool IsOtherStation(const MacAddress& mac, TimePoint now) const {
    return mac_ != kBroadcastMac && mac_ != mac && now < answer_deadline_;
  }

  void DivideResolutionTimeout(int divisor) { resolution_timeout_ /= divisor; }

  // Call while there are packets for the host. Returns true if a request must be sent now.
  bool PollRequest(TimePoint now) {
    if (now < next_request_time_) return false;
    if (!resolution_deadline_) resolution_deadline_ = now + resolution_timeout_;
    answer_deadline_ = std::min(answer_deadline_, now + kRequestInterval);
    next_request_time_ = now + kRequestInterval;
    return true;
  }

  // The host's answer may be unread, or the host may have stalled too.
  void HandleStall(Duration duration) {
    next_request_time_ += duration;
    if (resolution_deadline_) *resolution_deadline_ += duration;
    if (answer_deadline_ != kNever) answer_deadline_ += duration;
  }

  // Call after PollRequest. Returns the time from which packets may be sent to mac().
  [[nodiscard]] TimePoint GetSendTime() const {
    return is_resolved_ ? TimePoint::min() : resolution_deadline_.value_or(kNever);
  }

 private:
  Duration resolution_timeout_;
  MacAddress mac_;
  bool is_resolved_ = false;
  TimePoint next_request_time_ = TimePoint::min();
  std::optional<TimePoint> resolution_deadline_;
  // Of the first request since Confirm.
  TimePoint answer_deadline_ = kNever;
};

}  // namespace suvi
