#include "daemon/io/tap_steering.h"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <sys/mman.h>

#include <atomic>

#include "base/errors.h"
#include "core/wire/ipv4.h"
#include "daemon/io/bpf_program.h"

namespace suvi {
namespace {

using bpf::Combine, bpf::Compute, bpf::Compute32, bpf::LoadFrameBytes, bpf::LoadPacketField,
    bpf::LoadWord, bpf::Program, bpf::SkipIf, bpf::SkipIfRegisters, bpf::UpdateAtomically;

// A group's index is the top bits of (destination + protocol) * kHashFactor: Fibonacci hashing.
constexpr uint32_t kHashFactor = 0x9e3779b1;
constexpr int kGroupShift = 32 - std::countr_zero(kSteeringGroupCount);
// A group's state is its frame count above this many bits of its queue, from kFirstHashedQueue on.
constexpr int kQueueBitCount = 8;
constexpr int kWordShift = 3;

constexpr size_t kProtocolOffset = kEthernetHeaderSize + offsetof(iphdr, protocol);
constexpr size_t kDestinationOffset = kEthernetHeaderSize + offsetof(iphdr, daddr);
constexpr size_t kEnteredOffset = offsetof(FrameCounterValue, sent.entered_counts);
constexpr size_t kGroupStateOffset = offsetof(FrameCounterValue, sent.group_states);
constexpr size_t kTakenOffset = offsetof(FrameCounterValue, taken_counts);
constexpr size_t kGroupTakenOffset = offsetof(FrameCounterValue, group_taken_counts);

// The program's variables.
constexpr uint8_t kQueue = BPF_REG_7;
// The protocol, then its sum with the destination, and then the counter's address plus the group's
// offset.
constexpr uint8_t kGroup = BPF_REG_8;
constexpr uint8_t kCounter = BPF_REG_9;

// Sets `target` to the counter's address plus the offset of kQueue.
Program AddressQueue(uint8_t target) {
  // The verifier needs the bound.
  static_assert(std::has_single_bit(kTapQueueCount));
  return bpf::Join({Combine(BPF_MOV, target, kQueue), Compute(BPF_AND, target, kTapQueueCount - 1),
                    Compute(BPF_LSH, target, kWordShift), Combine(BPF_ADD, target, kCounter)});
}

// Sets `target` to the number of a queue's pending frames. Overwrites register 5.
Program CountPendingFrames(uint8_t target, uint8_t base, size_t queue_index) {
  const size_t offset = queue_index << kWordShift;
  return bpf::Join({LoadWord(BPF_REG_5, base, kTakenOffset + offset),
                    LoadWord(target, base, kEnteredOffset + offset),
                    Combine(BPF_SUB, target, BPF_REG_5)});
}

// Changes kQueue to the hashed queue with the fewest frames, unless it has as few. Keeps the
// registers 0 and 3.
Program FindShortestQueue() {
  Program program =
      bpf::Join({AddressQueue(BPF_REG_1), CountPendingFrames(BPF_REG_4, BPF_REG_1, 0)});
  for (size_t index = kFirstHashedQueue; index < kTapQueueCount; ++index) {
    program = bpf::Join({program, CountPendingFrames(BPF_REG_1, kCounter, index),
                         SkipIfRegisters(BPF_REG_1, BPF_JGE, BPF_REG_4,
                                         {Combine(BPF_MOV, BPF_REG_4, BPF_REG_1),
                                          Compute32(BPF_MOV, kQueue, index)})});
  }
  return program;
}

// The exchange fails if another processor has added a frame meanwhile.
Program MoveGroupIfEmpty() {
  return bpf::Join(
      {LoadWord(BPF_REG_0, kGroup, kGroupStateOffset), Combine(BPF_MOV, BPF_REG_3, BPF_REG_0),
       Compute(BPF_RSH, BPF_REG_3, kQueueBitCount), LoadWord(BPF_REG_4, kGroup, kGroupTakenOffset),
       SkipIfRegisters(
           BPF_REG_3, BPF_JNE, BPF_REG_4,
           {FindShortestQueue(), Compute(BPF_LSH, BPF_REG_3, kQueueBitCount),
            Combine(BPF_ADD, BPF_REG_3, kQueue), Compute(BPF_SUB, BPF_REG_3, kFirstHashedQueue),
            UpdateAtomically(BPF_CMPXCHG, kGroup, kGroupStateOffset, BPF_REG_3)})});
}

// Adds the packet to its group, and sets kQueue to that group's.
Program EnterGroup() {
  return bpf::Join(
      {LoadPacketField(BPF_REG_3, offsetof(__sk_buff, gso_segs)),
       // A large packet from a guest can lack gso_segs. It has fewer frames than bytes.
       SkipIf(
           BPF_REG_3, BPF_JNE, 0,
           {Compute(BPF_MOV, BPF_REG_3, 1),
            LoadPacketField(BPF_REG_4, offsetof(__sk_buff, gso_size)),
            SkipIf(BPF_REG_4, BPF_JEQ, 0, {LoadPacketField(BPF_REG_3, offsetof(__sk_buff, len))})}),
       Compute(BPF_LSH, BPF_REG_3, kQueueBitCount),
       UpdateAtomically(BPF_ADD | BPF_FETCH, kGroup, kGroupStateOffset, BPF_REG_3),
       Compute(BPF_AND, BPF_REG_3, (1 << kQueueBitCount) - 1), Combine(BPF_MOV, kQueue, BPF_REG_3),
       Compute(BPF_ADD, kQueue, kFirstHashedQueue)});
}

Program SelectHashedQueue(bool moves_groups) {
  // Groups that begin at the same moment see the same empty queues, and this choice separates them.
  Program first_choice =
      bpf::Join({LoadFrameBytes(BPF_W, kDestinationOffset), Combine(BPF_ADD, kGroup, BPF_REG_0),
                 Combine(BPF_MOV, kQueue, kGroup), Compute32(BPF_MOD, kQueue, kHashedQueueCount),
                 Compute(BPF_ADD, kQueue, kFirstHashedQueue)});
  if (!moves_groups) return first_choice;
  return bpf::Join(
      {first_choice, Compute32(BPF_MUL, kGroup, kHashFactor),
       Compute32(BPF_RSH, kGroup, kGroupShift), Compute(BPF_LSH, kGroup, kWordShift),
       Combine(BPF_ADD, kGroup, kCounter),
       // OpenDatagrams expects the rest of a datagram in the queue of its first fragment.
       LoadFrameBytes(BPF_H, kEthernetHeaderSize + offsetof(iphdr, frag_off)),
       SkipIf(BPF_REG_0, BPF_JSET, IP_OFFMASK, {MoveGroupIfEmpty()}), EnterGroup()});
}

Program SelectIpv4Queue(Ipv4Address host_address, bool moves_groups) {
  // Sets register 0 to zero unless the packet was forwarded. A tunnel's packets have the host's
  // address, whether or not it has forwarded their contents.
  const Program check_forwarding =
      bpf::Join({LoadFrameBytes(BPF_W, kEthernetHeaderSize + offsetof(iphdr, saddr)),
                 Compute32(BPF_XOR, BPF_REG_0, host_address),
                 SkipIf(BPF_REG_0, BPF_JEQ, 0,
                        {LoadPacketField(BPF_REG_0, offsetof(__sk_buff, ingress_ifindex))})});
  return bpf::Join(
      {LoadFrameBytes(BPF_B, kProtocolOffset), Combine(BPF_MOV, kGroup, BPF_REG_0),
       Compute(BPF_MOV, kQueue, kTcpQueue),
       SkipIf(
           kGroup, BPF_JEQ, IPPROTO_TCP,
           {Compute(BPF_MOV, kQueue, kUnpausedQueue), check_forwarding,
            SkipIf(BPF_REG_0, BPF_JNE, 0,
                   {Compute(BPF_MOV, kQueue, kIcmpQueue),
                    SkipIf(kGroup, BPF_JEQ, IPPROTO_ICMP, {SelectHashedQueue(moves_groups)})})})});
}

uint64_t LoadCount(uint64_t& count) { return std::atomic_ref(count).load(); }

// Only the ToR writes these counts.
void RaiseCount(uint64_t& count, uint64_t value) {
  if (value > count) std::atomic_ref(count).store(value, std::memory_order_release);
}

}  // namespace

FileDescriptor LoadSteeringProgram(const FileDescriptor& counter, Ipv4Address host_address) {
  const auto load_program = [&](bool moves_groups) {
    return bpf::LoadProgram(
        BPF_PROG_TYPE_SOCKET_FILTER,
        {bpf::LoadMapAddress(kCounter, counter), Compute(BPF_MOV, kQueue, kUnpausedQueue),
         LoadPacketField(BPF_REG_0, offsetof(__sk_buff, len)),
         SkipIf(BPF_REG_0, BPF_JLT, kEthernetHeaderSize + kMinIpv4HeaderSize,
                {LoadFrameBytes(BPF_H, kEthernetHeaderSize - sizeof kIpv4EtherType),
                 SkipIf(BPF_REG_0, BPF_JNE, kIpv4EtherType,
                        {SelectIpv4Queue(host_address, moves_groups)})}),
         AddressQueue(BPF_REG_1), CountFrames(BPF_REG_1, kEnteredOffset),
         Combine(BPF_MOV, BPF_REG_0, kQueue)});
  };
  try {
    return load_program(/*moves_groups=*/true);
  } catch (const std::system_error&) {
    // Atomic operations with a result need Linux 5.12, or 5.18 on arm64.
    return load_program(/*moves_groups=*/false);
  }
}

TakenFrameLog::TakenFrameLog(const FileDescriptor& counter) {
  if (!counter.is_open()) return;
  constexpr size_t kSize = sizeof(FrameCounterValue);
  void* address = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, counter.get(), 0);
  CheckSystemCall(address == MAP_FAILED ? -1 : 0, "map the frame counter");
  value_.reset(static_cast<FrameCounterValue*>(address),
               [](FrameCounterValue* value) { munmap(value, kSize); });
}

void TakenFrameLog::Add(size_t queue_index, Bytes frame) {
  if (!value_) return;
  queue_index_ = queue_index;
  // Only XDP can put such a short frame in a hashed queue.
  if (queue_index < kFirstHashedQueue || frame.size() < kDestinationOffset + sizeof(Ipv4Address)) {
    return;
  }
  const uint32_t key = LoadInteger<uint32_t>(&frame[kDestinationOffset]) + frame[kProtocolOffset];
  group_index_ = key * kHashFactor >> kGroupShift;
}

void TakenFrameLog::Flush() {
  if (!queue_index_) return;
  const size_t queue_index = *std::exchange(queue_index_, std::nullopt);
  uint64_t& taken_count = value_->taken_counts[queue_index];
  RaiseCount(taken_count,
             std::min(taken_count + 1, LoadCount(value_->sent.entered_counts[queue_index])));
  if (queue_index < kFirstHashedQueue) return;
  uint64_t& group_count = value_->group_taken_counts[group_index_];
  RaiseCount(group_count,
             std::min(group_count + 1,
                      LoadCount(value_->sent.group_states[group_index_]) >> kQueueBitCount));
}

void TakenFrameLog::Settle(const SentFrameCounts& counts) {
  if (!value_) return;
  for (size_t index = 0; index < kTapQueueCount; ++index) {
    RaiseCount(value_->taken_counts[index], counts.entered_counts[index]);
  }
  for (size_t index = 0; index < kSteeringGroupCount; ++index) {
    RaiseCount(value_->group_taken_counts[index], counts.group_states[index] >> kQueueBitCount);
  }
}

bool TakenFrameLog::HasPendingFrames() const {
  for (size_t index = 0; value_ && index < kTapQueueCount; ++index) {
    if (value_->taken_counts[index] < LoadCount(value_->sent.entered_counts[index])) return true;
  }
  return false;
}

}  // namespace suvi
