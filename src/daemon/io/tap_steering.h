// Selects the queue of a TAP device for each packet, as tap_queue_layout.h describes.
//
// Three choices would reorder a flow if they changed at any time. So the program counts the frames
// that each choice has covered, the ToR counts those that have left, and a choice changes only
// while both counts are equal. If the ToR's count lags, after a kill or a loss, the choice stays.
//
// 1. The class of a flow slot, the packets with one hash of their addresses, protocol and ports.
//    It follows the packet's own class whenever the ToR has read all the slot's datagrams. The ToR
//    classifies each frame again, so a slot's class decides only which pause applies.
// 2. The queue of a group, the packets of one class with one hash of their destination and
//    protocol. A slow destination pauses its queue, so it should have that queue to itself. A group
//    takes the shortest queue whenever none of its frames is left in the device or the ToR.
// 3. Whether a source slot, the packets of others than the host with one hash of their source,
//    uses the pausable queues. It does from its first packet with a socket on, as a container on
//    a bridge sends them. TCP and the host's own packets always do. A single packet's socket must
//    not decide, because a flow's packets lose theirs while a bridge floods.
#pragma once

#include "daemon/io/bpf_packet_fields.h"
#include "daemon/io/tap_programs.h"

namespace suvi {

// A group's choice is its queue's index XOR this, so that a new group has the default class's
// queue.
constexpr size_t GetInitialQueue(bool is_tcp) { return is_tcp ? kTcpQueue : kFirstHashedQueue; }

struct SteeringProgram {
  // For TUNSETSTEERINGEBPF. It also counts the entered frames.
  FileDescriptor descriptor;
  // HashSteeringProgram of the classes that it applies, or kStatelessSteeringHash.
  uint64_t hash = 0;
};

// Of the only program that cannot replace another or be replaced, because it counts no choices.
inline constexpr uint64_t kStatelessSteeringHash = 1;

// Omits the rules of `classes`, after a warning, if the kernel refuses them. Both throw
// std::system_error.
SteeringProgram LoadSteeringProgram(const FileDescriptor& counter, const HostAddresses& host,
                                    const ClassPlan& classes);
// For a new device. If the kernel lacks the atomic operations of Linux 5.12, or 5.18 on arm64, the
// result gives all packets the default class and a fixed queue.
SteeringProgram LoadFirstSteeringProgram(const FileDescriptor& counter, const HostAddresses& host,
                                         const ClassPlan& classes);
// For TUNSETFILTEREBPF, on a user's device. It counts and passes each frame, and sets
// pausable_positions for one that is TCP or has a socket.
FileDescriptor LoadCountingFilter(const FileDescriptor& counter);
// Differs for arguments that give different programs.
uint64_t HashSteeringProgram(const HostAddresses& host, const ClassPlan& classes);

// These repeat the program's arithmetic. They return nothing if PacketFields::Read does.
std::optional<size_t> GetSourceSlotIndex(Bytes frame);
std::optional<size_t> GetFlowSlotIndex(Bytes frame);
// Within the groups of one class.
std::optional<size_t> GetGroupIndex(Bytes frame);

}  // namespace suvi
