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
// A driver passes every received frame to HandleFrame, then calls HandleTimers, then SelectClass
// and WriteFrame for as long as the port takes frames. It repeats that when a frame arrives, at
// GetDeadline, when a blocked port becomes writable, and when the session asks it to wake the host.
// Time never goes back.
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
  // Returns the class of the next frame among `writable`, or nothing if none is due. The port takes
  // frames of those classes now. ARP has the default class.
  std::optional<TrafficClass> SelectClass(TimePoint now, ClassSet writable);
  // Writes the Ethernet frame that SelectClass has just chosen, without its length, into `buffer`
  // of at least kMaxHostFrameBytes, counts it as sent, and returns its size.
  size_t WriteFrame(TimePoint now, MutableBytes buffer);
  // Returns when the host next has work, which may be in the past, or kNever. Frames that wait only
  // for the port, because their class is not in `writable`, are left out.
  [[nodiscard]] TimePoint GetDeadline(ClassSet writable) const;
  // The classes that need a connection of their own, so that a pause of one holds no other. The
  // main connection carries the rest, and all frames of a run whose flows have one class.
  [[nodiscard]] ClassSet GetSeparateClasses() const;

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
