#include "daemon/io/tap_steering.h"

#include <netinet/in.h>
#include <netinet/ip.h>

#include "base/errors.h"
#include "core/custody/custody_checksum.h"
#include "daemon/io/bpf_classifier.h"

namespace suvi {
namespace {

using bpf::Combine, bpf::Compute, bpf::Compute32, bpf::Join, bpf::LoadFrameBytes, bpf::LoadHalfWord,
    bpf::LoadPacketField, bpf::LoadVariable, bpf::LoadWord, bpf::Program, bpf::SkipIf,
    bpf::SkipIfRegisters, bpf::StoreVariable, bpf::StoreWord, bpf::UpdateAtomically,
    bpf::UpdateAtomically32;

// Each index is the top bits of a product with this factor: Fibonacci hashing.
constexpr uint32_t kHashFactor = 0x9e3779b1;
constexpr int kGroupShift = 32 - std::countr_zero(kSteeringGroupCount);
// TCP has the upper half of the slots, because its queues are seldom paused.
constexpr size_t kFirstTcpSlot = kFlowSlotCount / 2;
constexpr int kSlotShift = 32 - std::countr_zero(kFirstTcpSlot);
// In a flow slot's choice, beside its class: it has had a first fragment since it got that class.
constexpr uint32_t kFragmentFlag = 4;
constexpr uint32_t kClassMask = kTrafficClassCount - 1;
constexpr int kWordShift = 3;

constexpr size_t kMinFrameSize = kEthernetHeaderSize + kMinIpv4HeaderSize;
constexpr size_t kEtherTypeOffset = kEthernetHeaderSize - sizeof kIpv4EtherType;
constexpr size_t kFragmentFieldOffset = kEthernetHeaderSize + offsetof(iphdr, frag_off);
constexpr size_t kProtocolOffset = kEthernetHeaderSize + offsetof(iphdr, protocol);
constexpr size_t kSourceOffset = kEthernetHeaderSize + offsetof(iphdr, saddr);
constexpr size_t kDestinationOffset = kEthernetHeaderSize + offsetof(iphdr, daddr);

constexpr size_t kEnteredOffset = offsetof(FrameCounterValue, sent.entered_counts);
constexpr size_t kTakenOffset = offsetof(FrameCounterValue, taken_counts);
constexpr size_t kQueueClassOffset = offsetof(FrameCounterValue, queue_classes);
constexpr size_t kDatagramOffset = offsetof(FrameCounterValue, datagram_classes);
constexpr size_t kGroupOffset = offsetof(FrameCounterValue, groups);
constexpr size_t kFlowSlotOffset = offsetof(FrameCounterValue, flow_slots);
constexpr size_t kStateOffset = offsetof(SteeringChoice, state);
constexpr size_t kLeftOffset = offsetof(SteeringChoice, left_state);

// The registers that outlast a load from the packet.
constexpr uint8_t kQueue = BPF_REG_7;
constexpr uint8_t kClass = BPF_REG_8;
constexpr uint8_t kCounter = BPF_REG_9;

enum Variable : int {
  kFragmentField = bpf::kClassifierVariableCount,
  // Both ports, also of a first fragment.
  kPorts,
  // Of the addresses and the protocol.
  kPairHash,
  // What the packet adds to a SteeringChoice::state.
  kStateIncrement,
  // The packet's own class.
  kOwnClass,
  // Of datagram_classes, without a class.
  kDatagramKey,
};
using bpf::kDestination, bpf::kProtocol, bpf::kSource;

Program StoreFrameBytes(int variable, uint8_t size_code, size_t offset) {
  return Join({LoadFrameBytes(size_code, offset), StoreVariable(variable, BPF_REG_0)});
}

Program AddVariable(uint8_t target, int variable) {
  return Join({LoadVariable(BPF_REG_5, variable), Combine(BPF_ADD, target, BPF_REG_5)});
}

// Runs `body` unless the packet is a later fragment.
Program SkipIfLaterFragment(std::initializer_list<Program> body) {
  return Join(
      {LoadVariable(BPF_REG_0, kFragmentField), SkipIf(BPF_REG_0, BPF_JSET, IP_OFFMASK, body)});
}

// Runs `body` if the packet is a fragment.
Program SkipUnlessFragment(std::initializer_list<Program> body) {
  return Join({LoadVariable(BPF_REG_0, kFragmentField), SkipIf(BPF_REG_0, BPF_JEQ, 0, body)});
}

Program StorePorts() {
  Program has_ports = Compute(BPF_MOV, BPF_REG_2, 0);
  for (int protocol = 0; protocol <= UINT8_MAX; ++protocol) {
    if (!HasPorts(protocol)) continue;
    has_ports =
        Join({has_ports, SkipIf(BPF_REG_1, BPF_JNE, protocol, {Compute(BPF_MOV, BPF_REG_2, 1)})});
  }
  // kQueue becomes the end of the ports.
  const Program load_ports = Join(
      {LoadFrameBytes(BPF_B, kEthernetHeaderSize), Combine(BPF_MOV, kQueue, BPF_REG_0),
       Compute(BPF_AND, kQueue, 15), Compute(BPF_LSH, kQueue, 2),
       Compute(BPF_ADD, kQueue, kEthernetHeaderSize + sizeof(uint32_t)),
       LoadPacketField(BPF_REG_0, offsetof(__sk_buff, len)),
       SkipIfRegisters(BPF_REG_0, BPF_JLT, kQueue,
                       {Compute(BPF_SUB, kQueue, sizeof(uint32_t)),
                        bpf::LoadFrameBytesAt(BPF_W, kQueue), StoreVariable(kPorts, BPF_REG_0)})});
  return Join({Compute(BPF_MOV, BPF_REG_0, 0), StoreVariable(kPorts, BPF_REG_0),
               SkipIfLaterFragment({LoadVariable(BPF_REG_1, kProtocol), has_ports,
                                    SkipIf(BPF_REG_2, BPF_JEQ, 0, {load_ports})}),
               // No rule sees the ports of a fragment.
               LoadVariable(BPF_REG_1, kPorts),
               SkipUnlessFragment({Compute(BPF_MOV, BPF_REG_1, 0)}),
               Combine(BPF_MOV, BPF_REG_2, BPF_REG_1), Compute(BPF_RSH, BPF_REG_1, 16),
               Compute(BPF_AND, BPF_REG_2, UINT16_MAX), StoreVariable(bpf::kSourcePort, BPF_REG_1),
               StoreVariable(bpf::kDestinationPort, BPF_REG_2)});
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
  return Join({StoreFrameBytes(bpf::kTypeOfService, BPF_B, kEthernetHeaderSize + 1),
               StoreFrameBytes(kDestination, BPF_W, kDestinationOffset),
               LoadFrameBytes(BPF_H, kFragmentFieldOffset),
               Compute(BPF_AND, BPF_REG_0, IP_MF | IP_OFFMASK),
               StoreVariable(kFragmentField, BPF_REG_0), StorePorts(), count_frames,
               Compute(BPF_LSH, BPF_REG_0, SteeringChoice::kCountShift),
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

// For a first fragment that has stayed in another class than its own. If no entry is free, it
// replaces one, which is most likely of a datagram that its sender has abandoned.
Program AddDatagramClass() {
  constexpr uint8_t kEntry = BPF_REG_1;
  Program program = Join({LoadVariable(kEntry, kDatagramKey), Combine(BPF_OR, kEntry, kClass),
                          Compute(BPF_MOV, BPF_REG_0, 1)});
  for (size_t index = 0; index < kOpenDatagramCount; ++index) {
    program = Join(
        {program, SkipIf(BPF_REG_0, BPF_JEQ, 0,
                         {Compute(BPF_MOV, BPF_REG_0, 0),
                          UpdateAtomically(BPF_CMPXCHG, kCounter,
                                           kDatagramOffset + (index << kWordShift), kEntry)})});
  }
  return Join({program, SkipIf(BPF_REG_0, BPF_JEQ, 0,
                               {Combine(BPF_MOV, BPF_REG_2, kEntry),
                                Compute(BPF_AND, BPF_REG_2, (kOpenDatagramCount - 1) << kWordShift),
                                Combine(BPF_ADD, BPF_REG_2, kCounter),
                                StoreWord(BPF_REG_2, kDatagramOffset, kEntry)})});
}

// Gives a later fragment the class of its first. An entry is the hash of the addresses and the
// protocol, the IP identification, a one, and the class.
Program FollowFirstFragment() {
  constexpr uint8_t kKey = BPF_REG_1;
  constexpr uint8_t kField = BPF_REG_2;
  constexpr uint8_t kEntry = BPF_REG_3;
  constexpr uint8_t kZero = BPF_REG_4;
  Program program = Join({LoadFrameBytes(BPF_H, kEthernetHeaderSize + offsetof(iphdr, id)),
                          LoadVariable(kKey, kPairHash), Compute(BPF_LSH, kKey, 16),
                          Combine(BPF_OR, kKey, BPF_REG_0), Compute(BPF_LSH, kKey, kWordShift),
                          Compute(BPF_OR, kKey, kClassMask + 1), StoreVariable(kDatagramKey, kKey),
                          LoadVariable(kField, kFragmentField), Compute(BPF_MOV, kZero, 0)});
  for (size_t index = 0; index < kOpenDatagramCount; ++index) {
    const size_t offset = kDatagramOffset + (index << kWordShift);
    // A last fragment removes the entry, and a first one that of an abandoned datagram.
    program = Join(
        {program, LoadWord(kEntry, kCounter, offset), Combine(BPF_XOR, kEntry, kKey),
         bpf::SkipIf64(kEntry, BPF_JGT, kClassMask,
                       {SkipIf(kField, BPF_JEQ, IP_MF, {Combine(BPF_MOV, kClass, kEntry)}),
                        SkipIf(kField, BPF_JGT, IP_MF, {StoreWord(kCounter, offset, kZero)})})});
  }
  return Join({program, SkipIfLaterFragment(
                            {LoadVariable(BPF_REG_0, kOwnClass),
                             SkipIfRegisters(BPF_REG_0, BPF_JEQ, kClass, {AddDatagramClass()})})});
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
Program FindShortestQueue() {
  constexpr uint8_t kLeastCount = BPF_REG_4;
  // Register 2 has the index of the queue at `offset` from `base`.
  const auto compare_queue = [](uint8_t base, size_t offset, uint8_t comparison) {
    return Join({LoadWord(BPF_REG_5, base, kQueueClassOffset + offset),
                 StoreVariable(kOwnClass, BPF_REG_5), CountPendingFrames(BPF_REG_1, base, offset),
                 LoadVariable(BPF_REG_5, kOwnClass), Combine(BPF_XOR, BPF_REG_5, kClass),
                 // Another class's frames count more than any queue has.
                 Compute(BPF_LSH, BPF_REG_5, 32), Compute(BPF_OR, BPF_REG_5, 1),
                 Combine(BPF_MUL, BPF_REG_1, BPF_REG_5),
                 SkipIfRegisters(BPF_REG_1, comparison, kLeastCount,
                                 {Combine(BPF_MOV, kLeastCount, BPF_REG_1),
                                  Combine(BPF_MOV, kQueue, BPF_REG_2)})});
  };
  Program program =
      Join({SelectClassQueue(kFirstHashedQueue), AddressQueue(BPF_REG_1, kQueue),
            CountPendingFrames(kLeastCount, BPF_REG_1, 0), SelectFirstChoice(BPF_REG_2),
            AddressQueue(BPF_REG_1, BPF_REG_2), compare_queue(BPF_REG_1, 0, BPF_JGT)});
  for (size_t index = kFirstSharedQueue; index < kTapQueueCount; ++index) {
    program = Join({program, Compute(BPF_MOV, BPF_REG_2, index),
                    compare_queue(kCounter, index << kWordShift, BPF_JGE)});
  }
  return program;
}

Program AddressGroup(uint8_t target) {
  return Join({LoadVariable(target, kDestination), AddVariable(target, kProtocol),
               Compute32(BPF_MUL, target, kHashFactor), Compute32(BPF_RSH, target, kGroupShift),
               Compute(BPF_MUL, target, kTrafficClassCount), Combine(BPF_ADD, target, kClass),
               Compute(BPF_LSH, target, kWordShift), Combine(BPF_ADD, target, kCounter),
               Compute(BPF_ADD, target, kGroupOffset)});
}

// Adds the packet to its group, and sets kQueue to that group's.
Program EnterGroup() {
  const Program move_group = SkipUnlessEmpty(
      BPF_REG_1, {FindShortestQueue(), AddressQueue(BPF_REG_1, kQueue),
                  StoreWord(BPF_REG_1, kQueueClassOffset, kClass), AddressGroup(BPF_REG_1),
                  Compute(BPF_SUB, kQueue, kFirstHashedQueue), ChangeChoice(BPF_REG_1, kQueue)});
  // OpenDatagrams expects the rest of a datagram in the queue of its first fragment.
  return Join({AddressGroup(BPF_REG_1), SkipIfLaterFragment({move_group}),
               EnterChoice(kQueue, BPF_REG_1),
               Compute(BPF_AND, kQueue, SteeringChoice::kChoiceMask),
               Compute(BPF_ADD, kQueue, kFirstHashedQueue)});
}

// Without `classes`, all packets have the default class, and their groups do not move.
Program SelectPausableQueue(const ClassPlan* classes) {
  const Program select_class =
      classes == nullptr ? Compute(BPF_MOV, kClass, kDefaultClass)
                         : Join({bpf::Classify(*classes, kClass), StoreVariable(kOwnClass, kClass),
                                 EnterFlowSlot(), SkipUnlessFragment({FollowFirstFragment()})});
  return Join(
      {StoreVariables(), select_class, SelectClassQueue(kTcpQueue),
       LoadVariable(BPF_REG_0, kProtocol),
       SkipIf(BPF_REG_0, BPF_JEQ, IPPROTO_TCP,
              {Compute(BPF_MOV, kQueue, kIcmpQueue),
               Compute(BPF_MUL, BPF_REG_0, kTrafficClassCount), Combine(BPF_ADD, BPF_REG_0, kClass),
               SkipIf(BPF_REG_0, BPF_JEQ, IPPROTO_ICMP * kTrafficClassCount + kDefaultClass,
                      {classes == nullptr ? SelectFirstChoice(kQueue) : EnterGroup()})})});
}

Program SelectIpv4Queue(Ipv4Address host_address, const ClassPlan* classes) {
  // Sets register 0 to zero unless the packet was forwarded. A tunnel's packets have the host's
  // address, whether or not it has forwarded their contents.
  const Program check_forwarding =
      Join({LoadVariable(BPF_REG_0, kSource), Compute32(BPF_XOR, BPF_REG_0, host_address),
            SkipIf(BPF_REG_0, BPF_JEQ, 0,
                   {LoadPacketField(BPF_REG_0, offsetof(__sk_buff, ingress_ifindex))})});
  return Join({StoreFrameBytes(kSource, BPF_W, kSourceOffset),
               StoreFrameBytes(kProtocol, BPF_B, kProtocolOffset),
               Compute(BPF_XOR, BPF_REG_0, IPPROTO_TCP),
               SkipIf(BPF_REG_0, BPF_JEQ, 0, {check_forwarding}),
               SkipIf(BPF_REG_0, BPF_JNE, 0, {SelectPausableQueue(classes)})});
}

bool HasIpv4Header(Bytes frame) {
  return frame.size() >= kMinFrameSize &&
         LoadInteger<uint16_t>(&frame[kEtherTypeOffset]) == kIpv4EtherType;
}

}  // namespace

FileDescriptor LoadSteeringProgram(const FileDescriptor& counter, Ipv4Address host_address,
                                   const ClassPlan& classes) {
  const auto load_program = [&](const ClassPlan* used_classes) {
    return bpf::LoadProgram(
        BPF_PROG_TYPE_SOCKET_FILTER,
        {bpf::LoadMapAddress(kCounter, counter),
         CountFrames(kCounter, offsetof(FrameCounterValue, begun_count)),
         Compute(BPF_MOV, kQueue, kUnpausedQueue),
         LoadPacketField(BPF_REG_0, offsetof(__sk_buff, len)),
         SkipIf(BPF_REG_0, BPF_JLT, kMinFrameSize,
                {LoadFrameBytes(BPF_H, kEtherTypeOffset),
                 SkipIf(BPF_REG_0, BPF_JNE, kIpv4EtherType,
                        {SelectIpv4Queue(host_address, used_classes)})}),
         AddressQueue(BPF_REG_1, kQueue), CountFrames(BPF_REG_1, kEnteredOffset),
         Combine(BPF_MOV, BPF_REG_0, kQueue)});
  };
  try {
    return load_program(&classes);
  } catch (const std::system_error& error) {
    // Atomic operations with a result need Linux 5.12, or 5.18 on arm64.
    FileDescriptor program = load_program(nullptr);
    PrintWarning(std::string("the classes of a TAP host share its queues: ") + error.what());
    return program;
  }
}

uint64_t HashSteeringClasses(const ClassPlan& classes) {
  const Program program = bpf::Classify(classes, kClass);
  return HashStoredBytes(program.data(), std::span(program).size_bytes());
}

std::optional<size_t> GetFlowSlotIndex(Bytes frame) {
  if (!HasIpv4Header(frame)) return std::nullopt;
  const uint8_t protocol = frame[kProtocolOffset];
  uint32_t hash = LoadInteger<uint32_t>(&frame[kSourceOffset]) * kHashFactor;
  hash = (hash + LoadInteger<uint32_t>(&frame[kDestinationOffset])) * kHashFactor;
  hash = (hash + protocol) * kHashFactor;
  const size_t ports_offset = kEthernetHeaderSize + size_t{4} * (frame[kEthernetHeaderSize] & 15);
  if (HasPorts(protocol) && frame.size() >= ports_offset + sizeof(uint32_t) &&
      (LoadInteger<uint16_t>(&frame[kFragmentFieldOffset]) & IP_OFFMASK) == 0) {
    hash += LoadInteger<uint32_t>(&frame[ports_offset]);
  }
  hash *= kHashFactor;
  return ((hash ^ hash >> 16) * kHashFactor >> kSlotShift) +
         (protocol == IPPROTO_TCP ? kFirstTcpSlot : 0);
}

std::optional<size_t> GetGroupIndex(Bytes frame) {
  if (!HasIpv4Header(frame)) return std::nullopt;
  const uint32_t key = LoadInteger<uint32_t>(&frame[kDestinationOffset]) + frame[kProtocolOffset];
  return key * kHashFactor >> kGroupShift;
}

}  // namespace suvi
