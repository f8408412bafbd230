// Which frames for a TAP host wait for the rest of their large TCP segment, as in a NIC's receive
// offload. A host acknowledges each write, so one write for each two frames would spend 3.5% of
// every link on acknowledgments; see journal/segmentation-offload.md.
#pragma once

#include "core/runtime/packet.h"

namespace suvi {

// Among the leading `frames` that are ready at `now`, moves those that await no later frame to the
// front, and returns their number. Each flow keeps its order, and nothing passes or is passed by a
// fragment. The frames of a TCP flow become adjacent, so that the port can join them.
size_t MoveCompleteSegmentsToFront(PacketQueue& frames, TimePoint now, size_t host_mtu);

// Returns how long the first of `waiting_size` bytes of incomplete segments may wait.
Duration GetSegmentTimeout(Rate rate, size_t host_mtu, size_t waiting_size);

}  // namespace suvi
