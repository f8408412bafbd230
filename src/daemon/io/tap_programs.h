// The eBPF programs of a TAP device. They last as long as the device, and share its frame counter,
// an eBPF map. Unless noted, the functions throw std::system_error, and a device index is of the
// calling thread's network namespace.
#pragma once

#include <array>
#include <numeric>
#include <optional>

#include "base/file_descriptor.h"
#include "daemon/io/bpf_program.h"
#include "daemon/io/tap_queue_layout.h"

namespace suvi {

// What the programs count. Unlike the kernel's counters, it has each segment of a large
// packet.
struct SentFrameCounts {
  bool operator==(const SentFrameCounts&) const = default;
  [[nodiscard]] uint64_t GetEnteredCount() const {
    return std::reduce(entered_counts.begin(), entered_counts.end());
  }

  // What the host has passed to the device's egress hook, where its filters can still divert it.
  uint64_t offered_count = 0;
  // What has entered each queue while the device was open: the qdisc of a multi-queue device, and
  // the ring of another.
  std::array<uint64_t, kTapQueueCount> entered_counts{};
};

// A source slot, a flow slot or a group; see tap_steering.h.
struct SteeringChoice {
  static constexpr int kCountShift = 8;
  static constexpr uint32_t kChoiceMask = (1 << kCountShift) - 1;

  // The number of entered frames, modulo 2^24, above the choice: whether a source slot is
  // pausable, a flow slot's class, or a group's queue.
  uint32_t state = 0;
  // The ToR's count, above zeros.
  uint32_t left_state = 0;
};

// TCP has the upper half of the groups and of the flow slots.
inline constexpr size_t kSteeringGroupCount = 2 * size_t{256};
// A flow beside n paused flows of other classes shares the pause of one in n of 4,096 cases.
inline constexpr size_t kFlowSlotCount = 2 * size_t{4096};
inline constexpr size_t kSourceSlotCount = 1024;
// A hash of a datagram's key selects a bucket, which the program searches whole.
inline constexpr size_t kDatagramBucketCount = 256;
inline constexpr size_t kDatagramBucketLength = 32;

// Ethernet's broadcast address, and the multicast address of all IPv6 nodes.
inline constexpr std::array<uint64_t, 2> kBroadcastAddresses = {0xffff'ffff'ffff, 0x3333'0000'0001};

inline constexpr size_t kSourceSuffixOffset = 8;

struct FrameCounterValue {
  SentFrameCounts sent;
  // The steering program counts a frame here before it changes anything else.
  uint64_t begun_count = 0;
  // Of a user's device: the packets that its filter has passed, and those that the ToR has read.
  uint64_t passed_packet_count = 0;
  uint64_t read_packet_count = 0;
  // Of a user's device: the frames that can announce a MAC address, as offered and as read. A
  // broadcast counts, and so does an ARP frame with another source than the previous one's.
  uint64_t offered_announcement_count = 0;
  uint64_t read_announcement_count = 0;
  // The last four bytes of those sources.
  uint64_t offered_arp_source = 0;
  uint64_t read_arp_source = 0;
  // The source of the last frame of ARP or neighbor discovery that was read, and the most unread
  // frames that it has passed.
  uint64_t announced_source = 0;
  uint64_t passed_frame_count = 0;
  // Of a user's device: the offered frames that will never enter the ring, as of the last time that
  // the qdisc was empty.
  uint64_t unentered_count = 0;
  // See TakenFrameLog.
  std::array<uint64_t, kTapQueueCount> taken_counts{};
  // SteeringProgram::hash of the attached program.
  uint64_t steering_hash = 0;
  // Of a user's device that has got the fabric's qdisc: its earlier txqueuelen plus 1.
  uint64_t former_ring_length = 0;
  // Of the group that has last taken each queue.
  std::array<uint64_t, kTapQueueCount> queue_classes{};
  // The incomplete datagrams, with the class whose queues their first fragments have used.
  std::array<uint64_t, kDatagramBucketCount * kDatagramBucketLength> datagram_classes{};
  std::array<PerClass<SteeringChoice>, kSteeringGroupCount> groups{};
  std::array<SteeringChoice, kFlowSlotCount> flow_slots{};
  std::array<SteeringChoice, kSourceSlotCount> source_slots{};
  // Of a user's device, by flow slot: the passed_packet_count after its last pausable packet.
  std::array<uint64_t, kFlowSlotCount> pausable_positions{};
};

FileDescriptor CreateFrameCounter();
// Returns zero if `counter` is not open.
uint32_t GetFrameCounterId(const FileDescriptor& counter);
// The result is not open if no counter has `counter_id`, or the kernel refuses access.
FileDescriptor OpenFrameCounter(uint32_t counter_id);
// Returns nothing if `counter` is not open.
std::optional<SentFrameCounts> ReadFrameCounter(const FileDescriptor& counter);

// Adds the packet's frames to the count at `offset` from register `base`. Overwrites register 2.
bpf::Program CountFrames(uint8_t base, size_t offset);

// For TUNSETFILTEREBPF.
FileDescriptor LoadDroppingFilter();

// Attaches the program that keeps offered_count, and one with which the device accepts frames for
// any MAC address, such as the one that it had until a moment ago. Before Linux 6.6 they need a
// clsact qdisc, which only a device that `is_owned` by the fabric gets. Returns whether it has
// attached them.
bool AttachHookPrograms(int device_index, const FileDescriptor& counter, bool is_owned);
// Makes the thread's namespace keep `counter` beyond the deletion of its device and the end of all
// processes, by a program without effect on the loopback device. Does nothing before Linux 6.6.
void RetainCounterInNamespace(const FileDescriptor& counter);
// Undoes AttachHookPrograms, or with kLoopbackIndex RetainCounterInNamespace. Throws nothing.
void DetachHookPrograms(int device_index, uint32_t counter_id);

inline constexpr int kLoopbackIndex = 1;

}  // namespace suvi
