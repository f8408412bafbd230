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
//   reachable   mac()                              none, for an interval after Confirm
//   stale       mac()                              each kRequestInterval
//   in doubt    nobody for resolution_timeout,     at once
//               then the address from Propose
//
// An announcement, which is ARP, neighbor discovery or DHCP, tells the current address. The source
// of another frame tells only the address that the host had before that frame began to wait.
//
// With IPv6, a neighbor solicitation follows each request. Requests are broadcast, so the first one
// finds a changed address. Unlike Linux, unanswered requests never delete the address: a stream
// client may ignore ARP, and the answer of a host that backpressure has paused is not read.
class Neighbor {
 public:
  // After a request without an answer, so that requests do not fill a slow reader's socket.
  static constexpr Duration kRequestInterval = std::chrono::seconds(1);
  // After an announcement. It bounds the time for which packets go to an address that the host has
  // silently left; see journal/neighbor-resolution.md.
  static constexpr Duration kMinRefreshInterval = std::chrono::milliseconds(100);
  // Linux ignores TCP that is sent to the broadcast address, so packets wait for an answer first.
  static constexpr Duration kResolutionTimeout = std::chrono::milliseconds(200);

  explicit Neighbor(Duration hold_timeout, const MacAddress& default_mac = kBroadcastMac)
      : resolution_timeout_(std::min(kResolutionTimeout, hold_timeout / 2)), mac_(default_mac) {}

  [[nodiscard]] const MacAddress& mac() const { return mac_; }
  [[nodiscard]] bool is_resolved() const { return is_resolved_; }

  // The host's own IP address was the sender of a frame from the unicast address `mac`. Without
  // `defers_request`, the frame may be old, or another station may yet answer for the host's
  // default addresses.
  void Confirm(const MacAddress& mac, TimePoint now, bool defers_request = true) {
    mac_ = mac;
    is_resolved_ = true;
    answer_deadline_ = kNever;
    proposed_mac_.reset();
    if (defers_request) next_request_time_ = now + refresh_interval_;
  }

  // Call it before Confirm if `mac` is certain to be the current address.
  void RecordAnnouncement(const MacAddress& mac, TimePoint now, Duration refresh_interval) {
    if (const MacAddress other = mac != mac_ ? mac_ : proposed_mac_.value_or(mac); other != mac) {
      former_mac_ = other == kBroadcastMac ? proposed_mac_.value_or(other) : other;
      former_expiry_time_ = now + kRequestInterval;
    }
    refresh_interval_ = refresh_interval;
    next_request_time_ = std::min(next_request_time_, now + refresh_interval);
  }

  // For the source of a frame other than mac(). Returns true if an announcement has contradicted
  // it, and the frame is thus part of a backlog.
  bool RenewFormerAddress(const MacAddress& mac, TimePoint now) {
    if (mac != former_mac_ || now >= std::min(former_expiry_time_, answer_deadline_)) return false;
    former_expiry_time_ = now + kRequestInterval;
    return true;
  }

  // For the source of a frame whose age is unknown. The host's answer decides.
  void Propose(const MacAddress& mac) {
    if (!proposed_mac_ || mac != mac_) proposed_mac_ = mac;
    if (is_resolved_) RestartResolution();
  }
  [[nodiscard]] const std::optional<MacAddress>& proposed_mac() const { return proposed_mac_; }

  void RestartResolution() {
    is_resolved_ = false;
    resolution_deadline_.reset();
    next_request_time_ = TimePoint::min();
  }

  // Whether a station other than `mac` has the host's address, and has yet to leave a request
  // unanswered.
  [[nodiscard]] bool IsOtherStation(const MacAddress& mac, TimePoint now) const {
    const MacAddress station = mac_ != kBroadcastMac ? mac_ : proposed_mac_.value_or(mac);
    return station != mac && now < answer_deadline_;
  }

  void DivideResolutionTimeout(int divisor) { resolution_timeout_ /= divisor; }

  // Call while there are packets for the host. Returns true if a request must be sent now.
  bool PollRequest(TimePoint now) {
    if (now < next_request_time_) return false;
    if (!resolution_deadline_) resolution_deadline_ = now + resolution_timeout_;
    answer_deadline_ = std::min(answer_deadline_, now + kRequestInterval);
    refresh_interval_ = kRequestInterval;
    next_request_time_ = now + kRequestInterval;
    return true;
  }

  // The host's answer may be unread, or the host may have stalled too.
  void HandleStall(Duration duration) {
    next_request_time_ += duration;
    former_expiry_time_ += duration;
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
  std::optional<MacAddress> proposed_mac_;
  MacAddress former_mac_{};
  TimePoint former_expiry_time_ = TimePoint::min();
  Duration refresh_interval_ = kRequestInterval;
  TimePoint next_request_time_ = TimePoint::min();
  std::optional<TimePoint> resolution_deadline_;
  // Of the first request since Confirm.
  TimePoint answer_deadline_ = kNever;
};

}  // namespace suvi
