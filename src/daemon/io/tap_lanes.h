// The lanes of a TAP device that existed before the fabric; see journal/single-queue-lanes.md.
//
// Such a device has one ring, so not reading it stops all flows. Its qdisc is therefore an `htb`
// with a FIFO for each lane, the packets with one hash of their destination and protocol, and
// TapPacer slows single lanes. A flow never changes its lane, so it stays in order. Routed IPv4
// packets other than TCP block no sender, and have a FIFO that is never slowed. Frames that are not
// IP, and neighbor discovery, pass all others.
#pragma once

#include <array>

#include "core/wire/flow_hash.h"
#include "daemon/io/route_socket.h"

namespace suvi {

inline constexpr size_t kLaneCount = 32;
// In bytes a second.
inline constexpr uint32_t kUnlimitedLaneRate = UINT32_MAX;

// Of a lane's frames in a TapInputQueue, apart from those of kUnpausedQueue.
struct LaneLoad {
  // Both are charges, as for TapInputQueue::GetBacklog. The second never decreases.
  uint64_t backlog = 0;
  uint64_t taken_charge = 0;
  // The bytes that taken_charge stands for.
  uint64_t taken_size = 0;
};

template <typename Value>
using PerLane = std::array<Value, kLaneCount>;

// The program returns the class of an IP packet in the `htb` at `address`, and otherwise zero,
// which selects the direct queue. Throws std::system_error.
FileDescriptor LoadLaneClassifier(const tcmsg& address);
// Repeats the classifier's arithmetic.
size_t GetLaneIndex(const FlowKey& key);

// All three throw std::system_error. `address` is that of the `htb`. The first returns false, and
// changes nothing, if the kernel has no such qdisc. Each FIFO takes `fifo_length` packets.
bool AddLanes(RouteSocket& socket, const tcmsg& address, uint32_t fifo_length);
// Adds a class that gets no packet, and returns it as the parent for another qdisc.
uint32_t AddUnusedLane(RouteSocket& socket, const tcmsg& address);
void SetLaneRate(RouteSocket& socket, const tcmsg& address, size_t index,
                 uint32_t bytes_per_second);

}  // namespace suvi
