#pragma once

#include <memory>

#include "lab/workload/host_records.h"

namespace suvi {

struct TrafficContext;

// The largest frame that a traffic host writes.
inline constexpr size_t kMaxHostFrameBytes = kMaxHostMtu + 14;

// One host that sends its rows of the flow table and checks what it receives. It does no I/O, reads
// no clock, and shares no logic with the switch. A TrafficSession creates it.
//
// A driver passes every received frame to HandleFrame, then calls HandleTimers, then PollFrame for
// as long as the port takes frames. It repeats that when a frame arrives, at GetDeadline, when a
// blocked port becomes writable, and when the session asks it to wake the host. Time never goes
// back.
class TrafficHost {
 public:
  TrafficHost(TrafficContext& context, HostIndex index);
  ~TrafficHost();

  // The port starts disconnected. After each connection the host announces itself by ARP. A
  // disconnection is recorded as a PortFailure.
  void SetConnected(TimePoint now, bool is_connected);
  // Takes one Ethernet frame, without its length.
  void HandleFrame(TimePoint now, Bytes frame);
  // Starts the flows that are due and handles timeouts. Call it also while the port is blocked or
  // disconnected.
  void HandleTimers(TimePoint now);
  // Writes the next Ethernet frame, without its length, into `buffer` of at least
  // kMaxHostFrameBytes, counts it as sent, and returns its size. Returns 0 if no frame is due.
  size_t PollFrame(TimePoint now, MutableBytes buffer);
  // Returns when the host next has work, which may be in the past, or kNever. With
  // `is_port_writable` false, frames that wait only for the port are left out.
  [[nodiscard]] TimePoint GetDeadline(bool is_port_writable) const;

  // Optional hints, which load into the cache the host's own state, that of the flows it will send
  // at `now`, and that of the flow of a frame for HandleFrame.
  void PrefetchState() const;
  void PrefetchDueFlows(TimePoint now) const;
  void PrefetchReceivedFlow(Bytes frame) const;

  [[nodiscard]] const HostTotals& totals() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace suvi
