#include "daemon/io/tap_programs.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_packet.h>
#include <netinet/in.h>
#include <netinet/ip.h>

#include <span>
#include <vector>

#include "base/errors.h"
#include "core/wire/ipv4.h"

namespace suvi {
namespace {

using Program = std::vector<bpf_insn>;

// BPF_TCX_INGRESS, BPF_TCX_EGRESS and TCX_NEXT, which headers before Linux 6.6 lack. Unlike a
// clsact filter, these hooks leave the device's ingress qdisc to the host. TCX_NEXT is also
// TC_ACT_UNSPEC.
constexpr uint32_t kTcxIngress = 46;
constexpr uint32_t kTcxEgress = 47;
constexpr int32_t kTcxNext = -1;
// Of one hook.
constexpr uint32_t kMaxProgramCount = 64;
constexpr uint32_t kCounterKey = 0;

// Each program begins by saving its argument, where BPF_ABS expects it.
constexpr bpf_insn kSavePacket{BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_6, BPF_REG_1};
constexpr bpf_insn kExit{BPF_JMP | BPF_EXIT};

constexpr bpf_insn Move(uint8_t target, int32_t value) {
  return {BPF_ALU | BPF_MOV | BPF_K, target, 0, 0, value};
}

constexpr bpf_insn LoadField(uint8_t target, int16_t offset) {
  return {BPF_LDX | BPF_MEM | BPF_W, target, BPF_REG_6, offset};
}

// Into register 0. A load beyond the frame's end exits with 0, before the frame is counted.
constexpr bpf_insn LoadFrameBytes(uint8_t size_code, size_t offset) {
  return {static_cast<uint8_t>(BPF_LD | BPF_ABS | size_code), 0, 0, 0,
          static_cast<int32_t>(offset)};
}

constexpr bpf_insn SkipIf(uint8_t condition, uint8_t source, uint32_t value, int16_t skip_count) {
  return {static_cast<uint8_t>(BPF_JMP32 | BPF_K | condition), source, 0, skip_count,
          static_cast<int32_t>(value)};
}

// Loads the address of the counter's value into register 1, which makes the program hold the map.
Program LoadCounterAddress(const FileDescriptor& counter, int32_t offset = 0) {
  return {{BPF_LD | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_VALUE, 0, counter.get()}, {.imm = offset}};
}

// Adds the frames of the packet to the count at the address in register 1. gso_segs is zero for an
// ordinary frame.
Program AddFrameCount() {
  return {LoadField(BPF_REG_2, offsetof(__sk_buff, gso_segs)),
          SkipIf(BPF_JNE, BPF_REG_2, 0, 1),
          Move(BPF_REG_2, 1),
          {BPF_STX | BPF_XADD | BPF_DW, BPF_REG_1, BPF_REG_2}};
}

// Leaves the index of the frame's queue in register 7. Each jump counts the instructions that it
// skips; those of 7 and more end after the last.
Program SelectQueue(Ipv4Address host_address) {
  constexpr size_t kIp = kEthernetHeaderSize;
  return {Move(BPF_REG_7, kUnpausedQueue),
          LoadField(BPF_REG_0, offsetof(__sk_buff, len)),
          SkipIf(BPF_JLT, BPF_REG_0, kIp + kMinIpv4HeaderSize, 18),
          LoadFrameBytes(BPF_H, kIp - sizeof kIpv4EtherType),
          SkipIf(BPF_JNE, BPF_REG_0, kIpv4EtherType, 16),
          LoadFrameBytes(BPF_B, kIp + offsetof(iphdr, protocol)),
          {BPF_ALU | BPF_MOV | BPF_X, BPF_REG_8, BPF_REG_0},
          Move(BPF_REG_7, kTcpQueue),
          SkipIf(BPF_JEQ, BPF_REG_8, IPPROTO_TCP, 12),
          Move(BPF_REG_7, kUnpausedQueue),
          // A tunnel's packets have the host's address, whether or not it has forwarded them.
          LoadFrameBytes(BPF_W, kIp + offsetof(iphdr, saddr)),
          SkipIf(BPF_JEQ, BPF_REG_0, host_address, 2),
          LoadField(BPF_REG_0, offsetof(__sk_buff, ingress_ifindex)),
          SkipIf(BPF_JNE, BPF_REG_0, 0, 7),
          Move(BPF_REG_7, kIcmpQueue),
          SkipIf(BPF_JEQ, BPF_REG_8, IPPROTO_ICMP, 5),
          LoadFrameBytes(BPF_W, kIp + offsetof(iphdr, daddr)),
          {BPF_ALU | BPF_ADD | BPF_X, BPF_REG_0, BPF_REG_8},
          {BPF_ALU | BPF_MOD | BPF_K, BPF_REG_0, 0, 0, kHashedQueueCount},
          {BPF_ALU | BPF_ADD | BPF_K, BPF_REG_0, 0, 0, kFirstHashedQueue},
          {BPF_ALU | BPF_MOV | BPF_X, BPF_REG_7, BPF_REG_0}};
}

FileDescriptor LoadProgram(bpf_prog_type type, std::initializer_list<Program> parts) {
  Program program{kSavePacket};
  for (const Program& part : parts) program.insert(program.end(), part.begin(), part.end());
  program.push_back(kExit);
  return FileDescriptor(
      CheckSystemCall(bpf_prog_load(type, "suvi", "", program.data(), program.size(), nullptr),
                      "load an eBPF program"));
}

bool AttachToTcx(int device_index, uint32_t hook, const FileDescriptor& program) {
  return bpf_prog_attach(program.get(), device_index, static_cast<bpf_attach_type>(hook), 0) == 0;
}

// The filter comes last, so that every priority before it is free.
bool AttachToClsact(int device_index, bpf_tc_attach_point point, const FileDescriptor& program) {
  libbpf_set_print(nullptr);
  bpf_tc_hook hook{.sz = sizeof hook, .ifindex = device_index, .attach_point = point};
  bpf_tc_opts options{.sz = sizeof options, .prog_fd = program.get(), .priority = UINT16_MAX};
  // This fails if the qdisc exists.
  bpf_tc_hook_create(&hook);
  return bpf_tc_attach(&hook, &options) == 0;
}

}  // namespace

FileDescriptor CreateFrameCounter() {
  return FileDescriptor(CheckSystemCall(
      bpf_map_create(BPF_MAP_TYPE_ARRAY, "suvi", sizeof kCounterKey, sizeof(SentFrameCounts),
                     /*max_entries=*/1, nullptr),
      "create an eBPF map"));
}

uint32_t GetFrameCounterId(const FileDescriptor& counter) {
  bpf_map_info information{};
  uint32_t size = sizeof information;
  if (counter.is_open()) bpf_obj_get_info_by_fd(counter.get(), &information, &size);
  return information.id;
}

FileDescriptor OpenFrameCounter(uint32_t counter_id) {
  return FileDescriptor(counter_id == 0 ? -1 : std::max(bpf_map_get_fd_by_id(counter_id), -1));
}

std::optional<SentFrameCounts> ReadFrameCounter(const FileDescriptor& counter) {
  SentFrameCounts counts;
  if (!counter.is_open() || bpf_map_lookup_elem(counter.get(), &kCounterKey, &counts) != 0) {
    return std::nullopt;
  }
  return counts;
}

FileDescriptor LoadSteeringProgram(const FileDescriptor& counter, Ipv4Address host_address) {
  return LoadProgram(BPF_PROG_TYPE_SOCKET_FILTER,
                     {SelectQueue(host_address),
                      // The verifier needs this bound.
                      {SkipIf(BPF_JLT, BPF_REG_7, kTapQueueCount, 1),
                       Move(BPF_REG_7, kUnpausedQueue),
                       {BPF_ALU | BPF_MOV | BPF_X, BPF_REG_0, BPF_REG_7},
                       {BPF_ALU | BPF_LSH | BPF_K, BPF_REG_7, 0, 0, 3}},
                      LoadCounterAddress(counter, offsetof(SentFrameCounts, entered_counts)),
                      {{BPF_ALU64 | BPF_ADD | BPF_X, BPF_REG_1, BPF_REG_7}},
                      AddFrameCount()});
}

FileDescriptor LoadCountingFilter(const FileDescriptor& counter) {
  return LoadProgram(BPF_PROG_TYPE_SOCKET_FILTER,
                     {LoadCounterAddress(counter, offsetof(SentFrameCounts, entered_counts)),
                      AddFrameCount(),
                      {LoadField(BPF_REG_0, offsetof(__sk_buff, len))}});
}

FileDescriptor LoadDroppingFilter() {
  return LoadProgram(BPF_PROG_TYPE_SOCKET_FILTER, {{Move(BPF_REG_0, 0)}});
}

bool AttachHookPrograms(int device_index, const FileDescriptor& counter, bool is_owned) {
  const FileDescriptor egress_program =
      LoadProgram(BPF_PROG_TYPE_SCHED_CLS,
                  {LoadCounterAddress(counter), AddFrameCount(), {Move(BPF_REG_0, kTcxNext)}});
  // DetachHookPrograms recognizes it by the counter.
  const FileDescriptor ingress_program = LoadProgram(
      BPF_PROG_TYPE_SCHED_CLS, {LoadCounterAddress(counter),
                                {LoadField(BPF_REG_0, offsetof(__sk_buff, pkt_type)),
                                 SkipIf(BPF_JNE, BPF_REG_0, PACKET_OTHERHOST, 3),
                                 {BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_1, BPF_REG_6},
                                 Move(BPF_REG_2, PACKET_HOST),
                                 {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_skb_change_type},
                                 Move(BPF_REG_0, kTcxNext)}});
  if (AttachToTcx(device_index, kTcxEgress, egress_program)) {
    return AttachToTcx(device_index, kTcxIngress, ingress_program);
  }
  return is_owned && AttachToClsact(device_index, BPF_TC_EGRESS, egress_program) &&
         AttachToClsact(device_index, BPF_TC_INGRESS, ingress_program);
}

void RetainCounterInNamespace(const FileDescriptor& counter) {
  AttachToTcx(kLoopbackIndex, kTcxEgress,
              LoadProgram(BPF_PROG_TYPE_SCHED_CLS,
                          {LoadCounterAddress(counter), {Move(BPF_REG_0, kTcxNext)}}));
}

void DetachHookPrograms(int device_index, uint32_t counter_id) {
  if (counter_id == 0) return;
  for (const uint32_t hook_number : {kTcxIngress, kTcxEgress}) {
    const auto hook = static_cast<bpf_attach_type>(hook_number);
    std::array<uint32_t, kMaxProgramCount> program_ids{};
    uint32_t count = program_ids.size();
    if (bpf_prog_query(device_index, hook, 0, nullptr, program_ids.data(), &count) != 0) continue;
    for (const uint32_t program_id : std::span(program_ids).first(count)) {
      const FileDescriptor program(bpf_prog_get_fd_by_id(program_id));
      uint32_t map_id = 0;
      bpf_prog_info information{.nr_map_ids = 1, .map_ids = reinterpret_cast<uintptr_t>(&map_id)};
      uint32_t size = sizeof information;
      bpf_obj_get_info_by_fd(program.get(), &information, &size);
      if (map_id == counter_id) bpf_prog_detach2(program.get(), device_index, hook);
    }
  }
}

}  // namespace suvi
