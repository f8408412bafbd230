#include "daemon/io/tap_steering.h"

#include <linux/if_packet.h>
#include <netinet/in.h>
#include <netinet/ip.h>

#include "base/errors.h"
#include "core/custody/custody_checksum.h"

namespace suvi {
namespace {

using bpf::Combine, bpf::Compute, bpf::Compute32, bpf::Join, bpf::LoadHalfWord,
    bpf::LoadPacketField, bpf::LoadVariable, bpf::LoadWord, bpf::Program, bpf::SkipIf,
    bpf::SkipIfLaterFragment, bpf::SkipIfRegisters, bpf::SkipUnlessFragment, bpf::StoreVariable,
    bpf::StoreWord, bpf::UpdateAtomically, bpf::UpdateAtomically32;

constexpr uint32_t kHashFactor = kSteeringHashFactor;
constexpr size_t kFirstTcpGroup = kSteeringGroupCount / 2;
constexpr int kGroupShift = 32 - std::countr_zero(kFirstTcpGroup);
// TCP has its own slots, because its queues are seldom paused.
constexpr size_t kFirstTcpSlot = kFlowSlotCount / 2;
constexpr int kSlotShift = 32 - std::countr_zero(kFirstTcpSlot);
constexpr int kSourceShift = 32 - std::countr_zero(kSourceSlotCount);
// In a flow slot's choice, beside its class: it has had a first fragment since it got that class.
constexpr uint32_t kFragmentFlag = 4;
constexpr uint32_t kClassMask = kTrafficClassCount - 1;
constexpr int kWordShift = 3;

constexpr size_t kEnteredOffset = offsetof(FrameCounterValue, sent.entered_counts);
constexpr size_t kTakenOffset = offsetof(FrameCounterValue, taken_counts);
constexpr size_t kQueueClassOffset = offsetof(FrameCounterValue, queue_classes);
constexpr size_t kDatagramOffset = offsetof(FrameCounterValue, datagram_classes);
constexpr size_t kGroupOffset = offsetof(FrameCounterValue, groups);
constexpr size_t kFlowSlotOffset = offsetof(FrameCounterValue, flow_slots);
constexpr size_t kSourceSlotOffset = offsetof(FrameCounterValue, source_slots);
constexpr size_t kStateOffset = offsetof(SteeringChoice, state);
constexpr size_t kLeftOffset = offsetof(SteeringChoice, left_state);

// The queues among which the groups of a protocol choose.
struct QueuePool {
  [[nodiscard]] bool is_tcp() const { return first_class_queue == kTcpQueue; }

  size_t first_class_queue;
  size_t first_shared_queue;
  size_t shared_count;
};
constexpr QueuePool kTcpPool{kTcpQueue, kFirstSharedTcpQueue, kSharedTcpQueueCount};
constexpr QueuePool kIcmpPool{kIcmpQueue, kFirstSharedQueue, kSharedQueueCount};
constexpr QueuePool kHashedPool{kFirstHashedQueue, kFirstSharedQueue, kSharedQueueCount};

// The registers that outlast a load from the packet.
constexpr uint8_t kQueue = BPF_REG_7;
constexpr uint8_t kClass = BPF_REG_8;
constexpr uint8_t kCounter = BPF_REG_9;

enum Variable : int {
  // Of the addresses and the protocol.
  kPairHash = bpf::kPacketVariableCount,
  // What the packet adds to a SteeringChoice::state.
  kStateIncrement,
  // Of the queue that FindShortestQueue examines.
  kQueueClass,
  // Of datagram_classes, without a class.
  kDatagramKey,
};
using bpf::kDestination, bpf::kFragmentField, bpf::kPorts, bpf::kProtocol, bpf::kSource;

Program AddVariable(uint8_t target, int variable) {
  return Join({LoadVariable(BPF_REG_5, variable), Combine(BPF_ADD, target, BPF_REG_5)});
}

Program StoreVariables() {
  // A large packet from a guest can lack gso_segs. It has fewer frames than bytes.
  const Program count_frames =
      Join({LoadPacketField(BPF_REG_0, offsetof(__sk_buff, gso_segs)),
            SkipIf(BPF_REG_0, BPF_JNE, 0,
                   {Compute(BPF_MOV, BPF_REG_0, 1),
                    LoadPacketField(BPF_REG_1, offsetof(__sk_buff, gso_size)),
                    SkipIf(BPF_REG_1, BPF_JEQ, 0,
                           {LoadPacketField(BPF_REG_0, offsetof(__sk_buff, len))})})});
  return Join({count_frames, Compute(BPF_LSH, BPF_REG_0, SteeringChoice::kCountShift),
               StoreVariable(kStateIncrement, BPF_REG_0), LoadVariable(BPF_REG_0, kSource),
               Compute32(BPF_MUL, BPF_REG_0, kHashFactor), AddVariable(BPF_REG_0, kDestination),
               Compute32(BPF_MUL, BPF_REG_0, kHashFactor), AddVariable(BPF_REG_0, kProtocol),
               Compute32(BPF_MUL, BPF_REG_0, kHashFactor), StoreVariable(kPairHash, BPF_REG_0)});
}

// Sets `target` to the address of the packet's flow slot, or of that of its later fragments.
Program AddressFlowSlot(uint8_t target, bool uses_ports) {
  return Join({LoadVariable(target, kPairHash),
               uses_ports ? AddVariable(target, kPorts) : Program(),
               // One multiplication would leave ports in an arithmetic progression few slots.
               Compute32(BPF_MUL, target, kHashFactor), Combine(BPF_MOV, BPF_REG_5, target),
               Compute(BPF_RSH, BPF_REG_5, 16), Combine(BPF_XOR, target, BPF_REG_5),
               Compute32(BPF_MUL, target, kHashFactor), Compute32(BPF_RSH, target, kSlotShift),
               LoadVariable(BPF_REG_5, kProtocol),
               SkipIf(BPF_REG_5, BPF_JNE, IPPROTO_TCP, {Compute(BPF_ADD, target, kFirstTcpSlot)}),
               Compute(BPF_LSH, target, kWordShift), Combine(BPF_ADD, target, kCounter),
               Compute(BPF_ADD, target, kFlowSlotOffset)});
}

// Runs `body` if all frames of the SteeringChoice at `base` have left. Register 0 then has its
// state, and register 3 that without the choice. Overwrites register 5.
Program SkipUnlessEmpty(uint8_t base, std::initializer_list<Program> body) {
  return Join({LoadHalfWord(BPF_REG_0, base, kStateOffset), Combine(BPF_MOV, BPF_REG_3, BPF_REG_0),
               Compute32(BPF_AND, BPF_REG_3, ~SteeringChoice::kChoiceMask),
               LoadHalfWord(BPF_REG_5, base, kLeftOffset),
               SkipIfRegisters(BPF_REG_3, BPF_JNE, BPF_REG_5, body)});
}

// Within SkipUnlessEmpty. The exchange fails if another processor has added a frame meanwhile.
Program ChangeChoice(uint8_t base, uint8_t choice) {
  return Join({Combine(BPF_OR, BPF_REG_3, choice),
               UpdateAtomically32(BPF_CMPXCHG, base, kStateOffset, BPF_REG_3)});
}

// Adds the packet's frames to the SteeringChoice at `base`, and sets `target` to its state.
Program EnterChoice(uint8_t target, uint8_t base) {
  return Join({LoadVariable(target, kStateIncrement),
               UpdateAtomically32(BPF_ADD | BPF_FETCH, base, kStateOffset, target)});
}

// Sets kClass to that of the flow slot. Later fragments have no ports, and count in another slot.
Program EnterFlowSlot() {
  constexpr uint8_t kSlot = BPF_REG_1;
  constexpr uint8_t kFragmentSlot = BPF_REG_2;
  constexpr uint8_t kMustStay = BPF_REG_4;
  // Register 0 has the slot's state.
  const Program check_later_fragments =
      Join({Combine(BPF_MOV, kMustStay, BPF_REG_0), Compute(BPF_AND, kMustStay, kFragmentFlag),
            AddressFlowSlot(kFragmentSlot, /*uses_ports=*/false),
            LoadHalfWord(BPF_REG_5, kFragmentSlot, kLeftOffset),
            LoadHalfWord(kFragmentSlot, kFragmentSlot, kStateOffset),
            Combine(BPF_XOR, kFragmentSlot, BPF_REG_5),
            SkipIf(kFragmentSlot, BPF_JGT, SteeringChoice::kChoiceMask,
                   {Compute(BPF_MOV, kMustStay, 0)})});
  const Program change_class = SkipUnlessEmpty(
      kSlot, {Combine(BPF_MOV, BPF_REG_4, BPF_REG_0), Compute(BPF_AND, BPF_REG_4, kClassMask),
              SkipIfRegisters(BPF_REG_4, BPF_JEQ, kClass,
                              {check_later_fragments,
                               SkipIf(kMustStay, BPF_JNE, 0, {ChangeChoice(kSlot, kClass)})})});
  return Join(
      {AddressFlowSlot(kSlot, /*uses_ports=*/true), SkipIfLaterFragment({change_class}),
       EnterChoice(BPF_REG_3, kSlot),
       SkipIfLaterFragment(
           {Combine(BPF_MOV, kClass, BPF_REG_3), Compute(BPF_AND, kClass, kClassMask),
            SkipUnlessFragment({Compute(BPF_MOV, BPF_REG_3, kFragmentFlag),
                                UpdateAtomically32(BPF_OR, kSlot, kStateOffset, BPF_REG_3)})})});
}

// Within FollowFirstFragment: the counter's address plus the offset of the datagram's bucket.
constexpr uint8_t kBucket = BPF_REG_5;

// For a first fragment, even in its own class: new rules can replace the program before the rest.
// If no entry of the bucket in kBucket is free, it replaces one, which is most likely of a datagram
// that its sender has abandoned.
Program AddDatagramClass() {
  constexpr uint8_t kEntry = BPF_REG_1;
  Program program = Join({LoadVariable(kEntry, kDatagramKey), Combine(BPF_OR, kEntry, kClass),
                          Compute(BPF_MOV, BPF_REG_0, 1)});
  for (size_t index = 0; index < kDatagramBucketLength; ++index) {
    program = Join(
        {program, SkipIf(BPF_REG_0, BPF_JEQ, 0,
                         {Compute(BPF_MOV, BPF_REG_0, 0),
                          UpdateAtomically(BPF_CMPXCHG, kBucket,
                                           kDatagramOffset + (index << kWordShift), kEntry)})});
  }
  return Join(
      {program, SkipIf(BPF_REG_0, BPF_JEQ, 0,
                       {Combine(BPF_MOV, BPF_REG_2, kEntry),
                        Compute(BPF_AND, BPF_REG_2, (kDatagramBucketLength - 1) << kWordShift),
                        Combine(BPF_ADD, BPF_REG_2, kBucket),
                        StoreWord(BPF_REG_2, kDatagramOffset, kEntry)})});
}

// Gives a later fragment the class of its first. An entry is the hash of the addresses and the
// protocol, the DSCP, the IP identification, a one, and the class. Two sockets can use one
// identification at once.
Program FollowFirstFragment() {
  constexpr uint8_t kKey = BPF_REG_1;
  constexpr uint8_t kField = BPF_REG_2;
  constexpr uint8_t kEntry = BPF_REG_3;
  constexpr uint8_t kZero = BPF_REG_4;
  Program program = Join({LoadVariable(BPF_REG_0, bpf::kTypeOfService),
                          Compute(BPF_AND, BPF_REG_0, 0xfc), LoadVariable(kKey, kPairHash),
                          Compute(BPF_LSH, kKey, 8), Combine(BPF_OR, kKey, BPF_REG_0),
                          LoadVariable(BPF_REG_0, bpf::kDatagramId), Compute(BPF_LSH, kKey, 16),
                          Combine(BPF_OR, kKey, BPF_REG_0), Compute(BPF_LSH, kKey, kWordShift),
                          Compute(BPF_OR, kKey, kClassMask + 1), StoreVariable(kDatagramKey, kKey),
                          LoadVariable(kField, kFragmentField), Compute(BPF_MOV, kZero, 0)});
  program = Join({program, Combine(BPF_MOV, kBucket, kKey), Compute(BPF_RSH, kBucket, 32),
                  Combine(BPF_ADD, kBucket, kKey), Compute32(BPF_MUL, kBucket, kHashFactor),
                  Compute32(BPF_RSH, kBucket, 32 - std::countr_zero(kDatagramBucketCount)),
                  Compute(BPF_MUL, kBucket, kDatagramBucketLength << kWordShift),
                  Combine(BPF_ADD, kBucket, kCounter)});
  for (size_t index = 0; index < kDatagramBucketLength; ++index) {
    const size_t offset = kDatagramOffset + (index << kWordShift);
    // A last fragment removes the entry, and a first one that of an abandoned datagram.
    program = Join(
        {program, LoadWord(kEntry, kBucket, offset), Combine(BPF_XOR, kEntry, kKey),
         bpf::SkipIf64(kEntry, BPF_JGT, kClassMask,
                       {SkipIf(kField, BPF_JEQ, IP_MF, {Combine(BPF_MOV, kClass, kEntry)}),
                        SkipIf(kField, BPF_JGT, IP_MF, {StoreWord(kBucket, offset, kZero)})})});
  }
  return Join({program, SkipIfLaterFragment({AddDatagramClass()})});
}

// Sets `target` to the counter's address plus the offset of the queue in register `queue`.
Program AddressQueue(uint8_t target, uint8_t queue) {
  // The verifier needs the bound.
  return Join({Combine(BPF_MOV, target, queue),
               Compute(BPF_AND, target, std::bit_ceil(kTapQueueCount) - 1),
               Compute(BPF_LSH, target, kWordShift), Combine(BPF_ADD, target, kCounter)});
}

// Sets `target` to the number of a queue's pending frames. Overwrites register 5.
Program CountPendingFrames(uint8_t target, uint8_t base, size_t offset) {
  return Join({LoadWord(BPF_REG_5, base, kTakenOffset + offset),
               LoadWord(target, base, kEnteredOffset + offset),
               Combine(BPF_SUB, target, BPF_REG_5)});
}

Program SelectClassQueue(size_t first_queue) {
  static_assert(GetQueueOffset(0) == kDefaultClass);
  return Join({Combine(BPF_MOV, kQueue, kClass), Compute(BPF_XOR, kQueue, kDefaultClass),
               Compute(BPF_ADD, kQueue, first_queue)});
}

// Groups that begin at the same moment see the same empty queues, and this choice separates them.
Program SelectFirstChoice(uint8_t target) {
  return Join({LoadVariable(target, kDestination), AddVariable(target, kProtocol),
               Combine(BPF_ADD, target, kClass), Compute32(BPF_MOD, target, kSharedQueueCount),
               Compute(BPF_ADD, target, kFirstSharedQueue)});
}

// Sets kQueue to the shortest queue that is empty or has kClass. Keeps the registers 0 and 3.
Program FindShortestQueue(const QueuePool& pool) {
  constexpr uint8_t kLeastCount = BPF_REG_4;
  // Register 2 has the index of the queue at `offset` from `base`.
  const auto compare_queue = [](uint8_t base, size_t offset, uint8_t comparison) {
    return Join({LoadWord(BPF_REG_5, base, kQueueClassOffset + offset),
                 StoreVariable(kQueueClass, BPF_REG_5), CountPendingFrames(BPF_REG_1, base, offset),
                 LoadVariable(BPF_REG_5, kQueueClass), Combine(BPF_XOR, BPF_REG_5, kClass),
                 // Another class's frames count more than any queue has.
                 Compute(BPF_LSH, BPF_REG_5, 32), Compute(BPF_OR, BPF_REG_5, 1),
                 Combine(BPF_MUL, BPF_REG_1, BPF_REG_5),
                 SkipIfRegisters(BPF_REG_1, comparison, kLeastCount,
                                 {Combine(BPF_MOV, kLeastCount, BPF_REG_1),
                                  Combine(BPF_MOV, kQueue, BPF_REG_2)})});
  };
  Program program = Join({SelectClassQueue(pool.first_class_queue), AddressQueue(BPF_REG_1, kQueue),
                          CountPendingFrames(kLeastCount, BPF_REG_1, 0)});
  if (pool.first_class_queue == kFirstHashedQueue) {
    program = Join({program, SelectFirstChoice(BPF_REG_2), AddressQueue(BPF_REG_1, BPF_REG_2),
                    compare_queue(BPF_REG_1, 0, BPF_JGT)});
  }
  for (size_t count = 0; count < pool.shared_count; ++count) {
    const size_t index = pool.first_shared_queue + count;
    program = Join({program, Compute(BPF_MOV, BPF_REG_2, index),
                    compare_queue(kCounter, index << kWordShift, BPF_JGE)});
  }
  return program;
}

Program AddressGroup(uint8_t target, const QueuePool& pool) {
  return Join({LoadVariable(target, kDestination), AddVariable(target, kProtocol),
               Compute32(BPF_MUL, target, kHashFactor), Compute32(BPF_RSH, target, kGroupShift),
               Compute(BPF_ADD, target, pool.is_tcp() ? kFirstTcpGroup : 0),
               Compute(BPF_MUL, target, kTrafficClassCount), Combine(BPF_ADD, target, kClass),
               Compute(BPF_LSH, target, kWordShift), Combine(BPF_ADD, target, kCounter),
               Compute(BPF_ADD, target, kGroupOffset)});
}

// Adds the packet to its group, and sets kQueue to that group's.
Program EnterGroup(const QueuePool& pool) {
  const Program move_group = SkipUnlessEmpty(
      BPF_REG_1,
      {FindShortestQueue(pool), AddressQueue(BPF_REG_1, kQueue),
       StoreWord(BPF_REG_1, kQueueClassOffset, kClass), AddressGroup(BPF_REG_1, pool),
       Compute(BPF_XOR, kQueue, GetInitialQueue(pool.is_tcp())), ChangeChoice(BPF_REG_1, kQueue)});
  // OpenDatagrams expects the rest of a datagram in the queue of its first fragment.
  return Join({AddressGroup(BPF_REG_1, pool), SkipIfLaterFragment({move_group}),
               EnterChoice(kQueue, BPF_REG_1),
               Compute(BPF_AND, kQueue, SteeringChoice::kChoiceMask),
               Compute(BPF_XOR, kQueue, GetInitialQueue(pool.is_tcp()))});
}

// Counts the packet in kQueue, and makes that the program's result.
Program EnterQueue() {
  return Join({AddressQueue(BPF_REG_1, kQueue), CountFrames(BPF_REG_1, kEnteredOffset),
               Combine(BPF_MOV, BPF_REG_0, kQueue)});
}

// Runs `body` if a queue that is not read fills the send buffer of the packet's socket. Routing
// detaches a packet from its socket, as do a bridge's flooding and br_netfilter. A
// guest's packet belongs to the socket of its own TAP device, which has no family and a buffer of
// 2 GB.
Program SkipUnlessSocket(const Program& body) {
  return Join({LoadWord(BPF_REG_0, BPF_REG_6, offsetof(__sk_buff, sk)),
               bpf::SkipIf64(BPF_REG_0, BPF_JEQ, 0,
                             {LoadHalfWord(BPF_REG_0, BPF_REG_0, offsetof(bpf_sock, family)),
                              SkipIf(BPF_REG_0, BPF_JEQ, AF_UNSPEC, {body})})});
}

// No send buffer bounds the packets without a socket in kQueue. The excess takes kDiscardQueue, and
// leaves its flow slot and group if it `has_entered` them.
Program DiscardExcess(const QueuePool& pool, bool has_entered) {
  const Program subtract = UpdateAtomically32(BPF_ADD, BPF_REG_1, kStateOffset, BPF_REG_2);
  const Program leave_choices =
      Join({LoadVariable(BPF_REG_2, kStateIncrement), Compute(BPF_MUL, BPF_REG_2, -1),
            AddressFlowSlot(BPF_REG_1, /*uses_ports=*/true), subtract,
            AddressGroup(BPF_REG_1, pool), subtract});
  return Join(
      {AddressQueue(BPF_REG_1, kQueue), CountPendingFrames(BPF_REG_1, BPF_REG_1, 0),
       SkipUnlessSocket(Compute(BPF_MOV, BPF_REG_1, 0)),
       SkipIf(BPF_REG_1, BPF_JLT, kMaxSocketlessBacklog,
              {has_entered ? leave_choices : Program(), Compute(BPF_MOV, kQueue, kDiscardQueue)})});
}

// Without `classes`, all packets have the default class, and their groups do not move.
Program SelectPausableQueue(const HostAddresses& host, const ClassPlan* classes) {
  const Program select_class =
      classes == nullptr ? Compute(BPF_MOV, kClass, kDefaultClass)
                         : Join({bpf::Classify(*classes, host.has_ipv6(), kClass), EnterFlowSlot(),
                                 SkipUnlessFragment({FollowFirstFragment()})});
  const auto finish = [&](const QueuePool& pool) {
    return Join({classes == nullptr ? SelectClassQueue(pool.first_class_queue) : EnterGroup(pool),
                 pool.is_tcp() ? Program() : DiscardExcess(pool, classes != nullptr), EnterQueue(),
                 bpf::Exit()});
  };
  return Join(
      {select_class, LoadVariable(BPF_REG_0, kProtocol),
       SkipIf(BPF_REG_0, BPF_JNE, IPPROTO_TCP, {finish(kTcpPool)}),
       SkipIf(BPF_REG_0, BPF_JNE, IPPROTO_ICMPV6, {Compute(BPF_MOV, BPF_REG_0, IPPROTO_ICMP)}),
       SkipIf(BPF_REG_0, BPF_JNE, IPPROTO_ICMP,
              {SkipIf(kClass, BPF_JNE, kDefaultClass, {finish(kIcmpPool)})}),
       classes == nullptr ? SelectFirstChoice(kQueue) : EnterGroup(kHashedPool),
       DiscardExcess(kHashedPool, classes != nullptr)});
}

// Sets `target` to the choice of the packet's source slot.
Program EnterSourceSlot(uint8_t target) {
  constexpr uint8_t kSlot = BPF_REG_1;
  const Program make_pausable =
      SkipUnlessEmpty(kSlot, {Compute(BPF_MOV, BPF_REG_2, 1), ChangeChoice(kSlot, BPF_REG_2)});
  return Join({LoadVariable(kSlot, kSource), Compute32(BPF_MUL, kSlot, kHashFactor),
               Compute32(BPF_RSH, kSlot, kSourceShift), Compute(BPF_LSH, kSlot, kWordShift),
               Combine(BPF_ADD, kSlot, kCounter), Compute(BPF_ADD, kSlot, kSourceSlotOffset),
               SkipIfLaterFragment({SkipUnlessSocket(make_pausable)}), EnterChoice(target, kSlot),
               Compute(BPF_AND, target, SteeringChoice::kChoiceMask)});
}

// Runs `body` if the packet's source is an address of the host.
Program SkipUnlessOwnSource(const HostAddresses& host, const Program& body) {
  const auto skip_unless_equal = [](int variable, uint32_t value, const Program& program) {
    return Join({LoadVariable(BPF_REG_0, variable), SkipIf(BPF_REG_0, BPF_JNE, value, {program})});
  };
  return Join(
      {skip_unless_equal(kSource, host.ipv4, body),
       host.has_ipv6()
           ? skip_unless_equal(bpf::kSourceWords, host.port_prefix >> 32,
                               skip_unless_equal(bpf::kSourceWords + 1,
                                                 static_cast<uint32_t>(host.port_prefix), body))
           : Program()});
}

// Sets `target` to whether an IP packet takes a pausable queue: TCP, which its window pauses, and
// the host's own packets. Those have entered by no device, or only crossed a bridge, whereas a
// routed packet was addressed to the device that received it.
Program CheckPausable(uint8_t target, const HostAddresses& host, bool has_source_slots) {
  const Program set_pausable = Compute(BPF_MOV, target, 1);
  return Join(
      {Compute(BPF_MOV, target, 0), LoadVariable(BPF_REG_0, kProtocol),
       SkipIf(BPF_REG_0, BPF_JNE, IPPROTO_TCP, {set_pausable}),
       LoadPacketField(BPF_REG_0, offsetof(__sk_buff, ingress_ifindex)),
       SkipIf(BPF_REG_0, BPF_JNE, 0, {set_pausable}),
       LoadPacketField(BPF_REG_0, offsetof(__sk_buff, pkt_type)),
       SkipIf(BPF_REG_0, BPF_JEQ, PACKET_HOST, {SkipUnlessOwnSource(host, set_pausable)}),
       has_source_slots ? SkipIf(target, BPF_JNE, 0, {EnterSourceSlot(target)}) : Program()});
}

// No jump crosses the classifier, which can be longer than the offset of a jump.
FileDescriptor LoadProgram(const FileDescriptor& counter, const HostAddresses& host,
                           const ClassPlan* classes) {
  constexpr uint8_t kIsPausable = kQueue;
  return bpf::LoadProgram(
      BPF_PROG_TYPE_SOCKET_FILTER,
      {bpf::LoadMapAddress(kCounter, counter),
       CountFrames(kCounter, offsetof(FrameCounterValue, begun_count)),
       Compute(BPF_MOV, kIsPausable, 0),
       bpf::SkipUnlessIpPacket(
           host.has_ipv6(),
           {StoreVariables(), CheckPausable(kIsPausable, host, classes != nullptr)}),
       SkipIf(kIsPausable, BPF_JNE, 0,
              {Compute(BPF_MOV, kQueue, kUnpausedQueue), EnterQueue(), bpf::Exit()}),
       SelectPausableQueue(host, classes), EnterQueue()});
}

}  // namespace

SteeringProgram LoadSteeringProgram(const FileDescriptor& counter, const HostAddresses& host,
                                    const ClassPlan& classes) try {
  return {LoadProgram(counter, host, &classes), HashSteeringProgram(host, classes)};
} catch (const std::system_error& error) {
  if (classes.rules.empty()) throw;
  ClassPlan dscp_classes = classes;
  dscp_classes.rules.clear();
  SteeringProgram program = LoadSteeringProgram(counter, host, dscp_classes);
  PrintWarning(std::string("a TAP host's queues follow the DSCP alone: ") + error.what());
  return program;
}

SteeringProgram LoadFirstSteeringProgram(const FileDescriptor& counter, const HostAddresses& host,
                                         const ClassPlan& classes) try {
  return LoadSteeringProgram(counter, host, classes);
} catch (const std::system_error& error) {
  SteeringProgram program{LoadProgram(counter, host, nullptr), kStatelessSteeringHash};
  PrintWarning(std::string("the classes of a TAP host share its queues: ") + error.what());
  return program;
}

FileDescriptor LoadCountingFilter(const FileDescriptor& counter) {
  constexpr size_t kPassedOffset = offsetof(FrameCounterValue, passed_packet_count);
  const Program store_position =
      Join({StoreVariables(), AddressFlowSlot(BPF_REG_1, /*uses_ports=*/true),
            Compute(BPF_ADD, BPF_REG_1,
                    offsetof(FrameCounterValue, pausable_positions) - kFlowSlotOffset),
            LoadWord(BPF_REG_2, kCounter, kPassedOffset), StoreWord(BPF_REG_1, 0, BPF_REG_2)});
  return bpf::LoadProgram(
      BPF_PROG_TYPE_SOCKET_FILTER,
      {bpf::LoadMapAddress(kCounter, counter), CountFrames(kCounter, kEnteredOffset),
       Compute(BPF_MOV, BPF_REG_2, 1),
       UpdateAtomically(BPF_ADD, kCounter, kPassedOffset, BPF_REG_2),
       bpf::SkipUnlessIpPacket(
           /*has_ipv6=*/true, {SkipUnlessSocket(store_position), LoadVariable(BPF_REG_0, kProtocol),
                               SkipIf(BPF_REG_0, BPF_JNE, IPPROTO_TCP, {store_position})}),
       LoadPacketField(BPF_REG_0, offsetof(__sk_buff, len))});
}

uint64_t HashSteeringProgram(const HostAddresses& host, const ClassPlan& classes) {
  const Program program =
      Join({bpf::SkipUnlessIpPacket(host.has_ipv6(), {SkipUnlessOwnSource(host, {})}),
            bpf::Classify(classes, host.has_ipv6(), kClass)});
  return HashStoredBytes(program.data(), std::span(program).size_bytes());
}

std::optional<size_t> GetSourceSlotIndex(Bytes frame) {
  const std::optional<PacketFields> fields = PacketFields::Read(frame);
  if (!fields) return std::nullopt;
  return fields->source * kHashFactor >> kSourceShift;
}

std::optional<size_t> GetFlowSlotIndex(Bytes frame) {
  const std::optional<PacketFields> fields = PacketFields::Read(frame);
  if (!fields) return std::nullopt;
  uint32_t hash = (fields->source * kHashFactor + fields->destination) * kHashFactor;
  hash = ((hash + fields->protocol) * kHashFactor + fields->ports) * kHashFactor;
  return ((hash ^ hash >> 16) * kHashFactor >> kSlotShift) +
         (fields->protocol == IPPROTO_TCP ? kFirstTcpSlot : 0);
}

std::optional<size_t> GetGroupIndex(Bytes frame) {
  const std::optional<PacketFields> fields = PacketFields::Read(frame);
  if (!fields) return std::nullopt;
  return ((fields->destination + fields->protocol) * kHashFactor >> kGroupShift) +
         (fields->protocol == IPPROTO_TCP ? kFirstTcpGroup : 0);
}

}  // namespace suvi
