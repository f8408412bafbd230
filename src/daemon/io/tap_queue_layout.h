// The transmit queues of a TAP device that the fabric has created; see journal/pausable-ports.md.
//
// A queue is a FIFO qdisc, whose packets stay charged to their sockets, followed by a short ring
// that the ToR reads. The ToR pauses the senders of one queue by not reading it. All packets of a
// flow use one queue, so only fields that fragments also have select it.
//
// Traffic classes would each get a copy of the queues from kTcpQueue on; Linux allows 256 queues.
#pragma once

#include <bitset>
#include <cstddef>

namespace suvi {

// Frames that are not IPv4, and packets other than TCP that the host forwards from another source
// address. No socket can be blocked for them, so the ToR always reads this queue, and drops from
// its largest flows. It is also the only queue of a device that the user has created.
inline constexpr size_t kUnpausedQueue = 0;
// TCP slows down on ECN marks, so its backlog can be in the ToR, where each flow has its turn.
inline constexpr size_t kTcpQueue = 1;
inline constexpr size_t kIcmpQueue = 2;
// Other protocols use these, by their destination and protocol; see tap_steering.h.
inline constexpr size_t kFirstHashedQueue = 3;
inline constexpr size_t kHashedQueueCount = 13;
inline constexpr size_t kSteeringGroupCount = 256;
inline constexpr size_t kTapQueueCount = kFirstHashedQueue + kHashedQueueCount;

using TapQueueSet = std::bitset<kTapQueueCount>;

// In frames, of the backlog that cannot be paused: 50 ms of full-size frames at 1 Gbit/s.
inline constexpr int kTapQueueLength = 4096;

}  // namespace suvi
