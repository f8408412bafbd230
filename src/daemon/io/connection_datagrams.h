#pragma once

#include <functional>
#include <vector>

#include "base/traffic_class.h"
#include "base/units.h"
#include "core/wire/ip_packet.h"

namespace suvi {

// The IPv4 datagrams of which a stream port has taken only some fragments, by connection.
//
// The fabric keeps the order in which a port takes its fragments for one destination. The port can
// pause one connection while others go on, and Linux silently discards a datagram once 64 other
// fragments of its source have come between two of its own.
//
// Invariant: other connections put at most kMaxOvertakingCount fragments between two of a datagram
// that its connection continues. Connections are named by their class.
//
// The others do not wait for a connection that leaves many datagrams incomplete. The port instead
// begins such a connection's datagram only once the host has written all of it, or something else.
class ConnectionDatagrams {
 public:
  // With none, a connection that always has an open datagram would stop the others.
  static constexpr size_t kMaxOvertakingCount = 8;

  // Returns the connection that must be read before `connection` may give `fragment`, or else
  // `connection`. These waits form no cycle.
  [[nodiscard]] TrafficClass FindAwaitedConnection(TrafficClass connection, IpPacket fragment,
                                                   size_t destination) const;
  // Whether `fragment` is of an open datagram of `connection`, and within its greatest size.
  [[nodiscard]] bool IsContinuation(TrafficClass connection, IpPacket fragment);
  // Whether the port must leave `fragment`, the next frame of `connection`, for a later batch.
  // `peek_input` returns the connection's stream from that frame on.
  [[nodiscard]] bool MustDefer(TrafficClass connection, IpPacket fragment, TimePoint now,
                               const std::function<std::vector<uint8_t>()>& peek_input);
  // For each frame that the port takes. `fragment` is empty unless that is an IPv4 fragment.
  void RecordFrame(TrafficClass connection, std::optional<IpPacket> fragment, size_t destination,
                   TimePoint now);
  // For an unread later fragment of a datagram that the port began before it had this object.
  void Reopen(TrafficClass connection, IpPacket fragment, size_t destination, TimePoint now);
  // Stops waiting for the datagrams that `connection` has not continued within kFragmentTimeout,
  // unless that may be because the port has not read it. Returns whether there were any. So that
  // such waits cannot follow each other, there are none while the connection exceeds its budget of
  // timeouts.
  bool Expire(TrafficClass connection, bool has_unread_frame, TimePoint now);

 private:
  // A datagram stays listed in each state, so that a later fragment can still complete it.
  enum class State : uint8_t { kAwaited, kNotAwaited, kTimedOut };

  struct Datagram {
    uint64_t hash = 0;
    size_t destination = 0;
    TrafficClass connection = kDefaultClass;
    // Payload bytes: those that the port has taken, and all, once it has taken the last fragment.
    size_t taken_size = 0;
    size_t total_size = SIZE_MAX;
    // Of its latest fragment.
    TimePoint time;
    // Since then: the connection's frames; its fragments for `destination`; and the others' ones.
    size_t frame_count = 0;
    size_t own_fragment_count = 0;
    size_t overtaking_count = 0;
    State state = State::kAwaited;
  };

  std::vector<Datagram>::iterator FindDatagram(TrafficClass connection, uint64_t hash);
  void AddDatagram(const Datagram& datagram);
  [[nodiscard]] bool HasBudget(TrafficClass connection, TimePoint now) const;

  // By the time of their latest fragment.
  std::vector<Datagram> datagrams_;
  // Each connection has a token bucket of two timeouts, which is full again at this time.
  PerClass<TimePoint> refill_times_ = {};
  // Since when MustDefer has kept each connection's next frame back.
  PerClass<std::optional<TimePoint>> deferral_times_;
};

}  // namespace suvi
