// The transmit queues of a TAP device that the fabric has created; see journal/pausable-ports.md
// and journal/port-classes.md.
//
// A queue is a FIFO qdisc, whose packets stay charged to their sockets, followed by a short ring
// that the ToR reads. The ToR pauses the senders of one queue by not reading it, so a queue has the
// packets of one traffic class at a time.
#pragma once

#include <bitset>
#include <cstddef>

#include "base/traffic_class.h"

namespace suvi {

// Frames that are not IP, neighbor discovery, and forwarded packets other than TCP whose source has
// no sockets. Nothing can be blocked for them, so the ToR always reads this queue, and drops from
// its largest flows. It is also the only queue of a user's device that cannot be paused.
inline constexpr size_t kUnpausedQueue = 0;
// The first of one for each class. TCP slows down on ECN marks, so its backlog can be in the ToR,
// where each flow has its turn. Further destinations take an empty one from kFirstSharedTcpQueue.
inline constexpr size_t kTcpQueue = 1;
// Only of the default class. Further destinations take a shared queue.
inline constexpr size_t kIcmpQueue = kTcpQueue + kTrafficClassCount;
// Other packets use these, by their class, destination and protocol; see tap_steering.h. Each class
// has one of its own, and can take any of the shared ones that is empty.
inline constexpr size_t kFirstHashedQueue = kIcmpQueue + 1;
inline constexpr size_t kFirstSharedQueue = kFirstHashedQueue + kTrafficClassCount;
inline constexpr size_t kSharedQueueCount = 14;
inline constexpr size_t kFirstSharedTcpQueue = kFirstSharedQueue + kSharedQueueCount;
inline constexpr size_t kSharedTcpQueueCount = 8;
// A steering program cannot drop a packet, so the ToR drops all that this queue gets.
inline constexpr size_t kDiscardQueue = kFirstSharedTcpQueue + kSharedTcpQueueCount;
inline constexpr size_t kTapQueueCount = kDiscardQueue + 1;

using TapQueueSet = std::bitset<kTapQueueCount>;

constexpr bool IsTcpQueue(size_t index) {
  return (index >= kTcpQueue && index < kIcmpQueue) ||
         (index >= kFirstSharedTcpQueue && index < kDiscardQueue);
}

constexpr bool IsPausableQueue(size_t index) {
  return index != kUnpausedQueue && index != kDiscardQueue;
}

// Of a class's queue from kTcpQueue, or from kFirstHashedQueue. The default class comes first.
constexpr size_t GetQueueOffset(TrafficClass traffic_class) {
  return traffic_class ^ kDefaultClass;
}

// In frames, of the backlog that cannot be paused: 50 ms of full-size frames at 1 Gbit/s.
inline constexpr int kTapQueueLength = 4096;
// A pausable queue with this many frames takes only TCP and packets that have a socket. The backlog
// that cannot be paused holds as many with the host's own source address.
inline constexpr int kMaxSocketlessBacklog = 65536;

}  // namespace suvi
