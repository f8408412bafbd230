#include "daemon/io/sent_frame_counter.h"

#include <fmt/core.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/mman.h>

#include <array>
#include <cstddef>
#include <system_error>

#include "base/errors.h"
#include "daemon/io/bpf_objects.h"
#include "daemon/io/route_socket.h"

namespace suvi {
namespace {

// BPF_TCX_EGRESS and TCX_NEXT, which headers before Linux 6.6 lack. Unlike a clsact filter, this
// hook leaves the device's ingress qdisc to the host.
constexpr uint32_t kTcxEgress = 47;
constexpr int32_t kTcxNext = -1;
// Of one hook.
constexpr uint32_t kMaxProgramCount = 64;
// No device sends this many frames.
constexpr uint64_t kFirstInvalidCount = uint64_t{1} << 63;

template <typename Information>
Information QueryBpfObject(const FileDescriptor& object, Information information = {}) {
  bpf_attr request = MakeBpfRequest();
  request.info.bpf_fd = object.get();
  request.info.info_len = sizeof information;
  request.info.info = reinterpret_cast<uintptr_t>(&information);
  CallBpf(BPF_OBJ_GET_INFO_BY_FD, request, "query an eBPF object");
  return information;
}

// `command` is BPF_PROG_ATTACH or BPF_PROG_DETACH.
void ChangeEgressHook(bpf_cmd command, uint32_t device_index, const FileDescriptor& program) {
  bpf_attr request = MakeBpfRequest();
  request.target_fd = device_index;
  request.attach_bpf_fd = program.get();
  request.attach_type = kTcxEgress;
  CallBpf(command, request, "change the eBPF programs of the egress hook");
}

// kTcxNext is also TC_ACT_UNSPEC. The filter comes last, so that every priority before it is free.
void AddClsactFilter(int device_index, const FileDescriptor& program) {
  constexpr uint32_t kLastPriority = 0xffff0000;
  struct Request {
    tcmsg qdisc;
    rtattr kind_header = {RTA_LENGTH(sizeof kind), TCA_KIND};
    std::array<char, 8> kind = {"clsact"};
  };
  RouteSocket().SendRequest(RTM_NEWQDISC, NLM_F_CREATE | NLM_F_EXCL | NLM_F_ACK,
                            Request{.qdisc = {.tcm_ifindex = device_index,
                                              .tcm_handle = TC_H_MAJ(TC_H_CLSACT),
                                              .tcm_parent = TC_H_CLSACT}});
  AddBpfFilter({.tcm_ifindex = device_index,
                .tcm_parent = TC_H_MAKE(TC_H_CLSACT, TC_H_MIN_EGRESS),
                .tcm_info = kLastPriority | htons(ETH_P_ALL)},
               program, TCA_BPF_FLAG_ACT_DIRECT);
}

// `command` is BPF_MAP_LOOKUP_ELEM or BPF_MAP_UPDATE_ELEM. Returns the counter's value.
uint64_t AccessCounter(bpf_cmd command, const FileDescriptor& counter, uint64_t frame_count = 0) {
  const uint32_t key = 0;
  bpf_attr request = MakeBpfRequest();
  request.map_fd = counter.get();
  request.key = reinterpret_cast<uintptr_t>(&key);
  request.value = reinterpret_cast<uintptr_t>(&frame_count);
  CallBpf(command, request, "access an eBPF map");
  return frame_count;
}

}  // namespace

uint32_t AddSentFrameCounter(const std::string& device_name, bool is_owned) try {
  const FileDescriptor map = CreateBpfMap(BPF_MAP_TYPE_ARRAY, sizeof(uint32_t), sizeof(uint64_t),
                                          /*entry_count=*/1, BPF_F_MMAPABLE);
  const FileDescriptor program = LoadClassifierProgram(std::to_array<bpf_insn>({
      {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_0, BPF_REG_1, offsetof(__sk_buff, gso_segs)},
      // gso_segs is zero for an ordinary frame.
      {.code = BPF_JMP | BPF_JNE, .off = 1, .imm = 0},
      {.code = BPF_ALU | BPF_MOV, .imm = 1},
      // The address of the map's value takes two instructions.
      {BPF_LD | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_VALUE, 0, map.get()},
      {},
      {BPF_STX | BPF_XADD | BPF_DW, BPF_REG_1, BPF_REG_0},
      {.code = BPF_ALU | BPF_MOV, .imm = kTcxNext},
      {.code = BPF_JMP | BPF_EXIT},
  }));
  const uint32_t device_index = if_nametoindex(device_name.c_str());
  try {
    ChangeEgressHook(BPF_PROG_ATTACH, device_index, program);
  } catch (const std::system_error&) {
    if (!is_owned) throw;
    AddClsactFilter(static_cast<int>(device_index), program);
  }
  return QueryBpfObject<bpf_map_info>(map).id;
} catch (const std::system_error& error) {
  PrintWarning(fmt::format("tap_kernel_drop may omit frames of {}: {}", device_name, error.what()));
  return 0;
}

void RemoveSentFrameCounter(int device_index, uint32_t counter_id) try {
  if (counter_id == 0) return;
  std::array<uint32_t, kMaxProgramCount> program_ids{};
  bpf_attr query = MakeBpfRequest();
  query.query.target_fd = device_index;
  query.query.attach_type = kTcxEgress;
  query.query.prog_ids = reinterpret_cast<uintptr_t>(program_ids.data());
  query.query.prog_cnt = program_ids.size();
  CallBpf(BPF_PROG_QUERY, query, "list the eBPF programs of the egress hook");
  for (const uint32_t program_id : std::span(program_ids).first(query.query.prog_cnt)) {
    bpf_attr request = MakeBpfRequest();
    request.prog_id = program_id;
    const FileDescriptor program(CallBpf(BPF_PROG_GET_FD_BY_ID, request, "open an eBPF program"));
    uint32_t map_id = 0;
    QueryBpfObject<bpf_prog_info>(
        program, {.nr_map_ids = 1, .map_ids = reinterpret_cast<uintptr_t>(&map_id)});
    if (map_id == counter_id) ChangeEgressHook(BPF_PROG_DETACH, device_index, program);
  }
} catch (const std::system_error& error) {
  PrintWarning(fmt::format("a TAP device keeps its eBPF frame counter: {}", error.what()));
}

FileDescriptor OpenSentFrameCounter(uint32_t counter_id) try {
  if (counter_id == 0) return {};
  bpf_attr request = MakeBpfRequest();
  request.map_id = counter_id;
  return FileDescriptor(CallBpf(BPF_MAP_GET_FD_BY_ID, request, "open an eBPF map"));
} catch (const std::system_error&) {
  return {};
}

std::shared_ptr<void> RetainSentFrameCounter(uint32_t counter_id) {
  const FileDescriptor counter = OpenSentFrameCounter(counter_id);
  void* address = mmap(nullptr, sizeof(uint64_t), PROT_READ, MAP_SHARED, counter.get(), 0);
  if (address == MAP_FAILED) return nullptr;
  return {address, [](void* mapping) { munmap(mapping, sizeof(uint64_t)); }};
}

void RetainCounterInNamespace(uint32_t counter_id, uint32_t old_counter_id) try {
  constexpr int kLoopbackIndex = 1;
  const FileDescriptor map = OpenSentFrameCounter(counter_id);
  const FileDescriptor program = LoadClassifierProgram(std::to_array<bpf_insn>({
      // A program holds each map whose address it loads.
      {BPF_LD | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map.get()},
      {},
      {.code = BPF_ALU | BPF_MOV, .imm = kTcxNext},
      {.code = BPF_JMP | BPF_EXIT},
  }));
  ChangeEgressHook(BPF_PROG_ATTACH, kLoopbackIndex, program);
  RemoveSentFrameCounter(kLoopbackIndex, old_counter_id);
} catch (const std::system_error&) {
  // There is no counter, or no tcx hook. The launcher still retains a counter that exists.
}

void InvalidateSentFrameCounter(const FileDescriptor& counter) try {
  AccessCounter(BPF_MAP_UPDATE_ELEM, counter, kFirstInvalidCount);
} catch (const std::system_error& error) {
  PrintWarning(fmt::format("tap_kernel_drop may count redirected frames: {}", error.what()));
}

std::optional<uint64_t> ReadSentFrameCount(const FileDescriptor& counter) try {
  if (!counter.is_open()) return std::nullopt;
  const uint64_t frame_count = AccessCounter(BPF_MAP_LOOKUP_ELEM, counter);
  if (frame_count >= kFirstInvalidCount) return std::nullopt;
  return frame_count;
} catch (const std::system_error&) {
  return std::nullopt;
}

}  // namespace suvi
