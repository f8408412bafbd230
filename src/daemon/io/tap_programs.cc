#include "daemon/io/tap_programs.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>

#include <memory>
#include <span>

#include "base/errors.h"

namespace suvi {
namespace {

using bpf::Compute, bpf::LoadMapAddress, bpf::LoadPacketField, bpf::LoadProgram;

// BPF_TCX_INGRESS, BPF_TCX_EGRESS and TCX_NEXT, which headers before Linux 6.6 lack. Unlike a
// clsact filter, these hooks leave the device's ingress qdisc to the host. TCX_NEXT is also
// TC_ACT_UNSPEC.
constexpr uint32_t kTcxIngress = 46;
constexpr uint32_t kTcxEgress = 47;
constexpr int32_t kTcxNext = -1;
constexpr int32_t kTcxDrop = 2;
// Of one hook.
constexpr uint32_t kMaxProgramCount = 64;
constexpr uint32_t kCounterKey = 0;

// Runs `body` if the frame's destination is `address`.
bpf::Program SkipUnlessDestination(uint64_t address, const bpf::Program& body) {
  return bpf::Join({bpf::LoadFrameBytes(BPF_W, 0),
                    bpf::SkipIf(BPF_REG_0, BPF_JNE, address >> 16,
                                {bpf::LoadFrameBytes(BPF_H, 4),
                                 bpf::SkipIf(BPF_REG_0, BPF_JNE, address & UINT16_MAX, {body})})});
}

bpf::Program CountAnnouncement(const FileDescriptor& counter) {
  const bpf::Program count =
      bpf::Join({LoadMapAddress(BPF_REG_1, counter),
                 CountFrames(BPF_REG_1, offsetof(FrameCounterValue, offered_announcement_count))});
  constexpr size_t kSourceOffset = offsetof(FrameCounterValue, offered_arp_source);
  const bpf::Program count_new_source = bpf::Join(
      {bpf::LoadFrameBytes(BPF_W, kSourceSuffixOffset), LoadMapAddress(BPF_REG_1, counter),
       bpf::LoadWord(BPF_REG_2, BPF_REG_1, kSourceOffset),
       bpf::StoreWord(BPF_REG_1, kSourceOffset, BPF_REG_0),
       bpf::SkipIfRegisters(BPF_REG_0, BPF_JEQ, BPF_REG_2, {count})});
  return bpf::Join({bpf::LoadFrameBytes(BPF_H, offsetof(ethhdr, h_proto)),
                    bpf::SkipIf(BPF_REG_0, BPF_JNE, ETH_P_ARP, {count_new_source}),
                    SkipUnlessDestination(kBroadcastAddresses[0], count),
                    SkipUnlessDestination(kBroadcastAddresses[1], count)});
}

// Linux sends an MLD report when a device gets an IPv6 address or its carrier, which is before the
// ToR reads it. No ToR needs one, and it would count as a lost frame.
bpf::Program DropListenerReport() {
  // RFC 3810, section 5.2.14.
  return SkipUnlessDestination(0x3333'0000'0016,
                               bpf::Join({Compute(BPF_MOV, BPF_REG_0, kTcxDrop), bpf::Exit()}));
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
  const bpf_map_create_opts options{.sz = sizeof options, .map_flags = BPF_F_MMAPABLE};
  return FileDescriptor(
      CheckSystemCall(bpf_map_create(BPF_MAP_TYPE_ARRAY, "suvi", sizeof kCounterKey,
                                     sizeof(FrameCounterValue), /*max_entries=*/1, &options),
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
  if (!counter.is_open()) return std::nullopt;
  const auto value = std::make_unique<FrameCounterValue>();
  if (bpf_map_lookup_elem(counter.get(), &kCounterKey, value.get()) != 0) return std::nullopt;
  return value->sent;
}

// gso_segs is zero for an ordinary frame.
bpf::Program CountFrames(uint8_t base, size_t offset) {
  return bpf::Join({LoadPacketField(BPF_REG_2, offsetof(__sk_buff, gso_segs)),
                    bpf::SkipIf(BPF_REG_2, BPF_JNE, 0, {Compute(BPF_MOV, BPF_REG_2, 1)}),
                    bpf::UpdateAtomically(BPF_ADD, base, offset, BPF_REG_2)});
}

FileDescriptor LoadDroppingFilter() {
  return LoadProgram(BPF_PROG_TYPE_SOCKET_FILTER, {Compute(BPF_MOV, BPF_REG_0, 0)});
}

bool AttachHookPrograms(int device_index, const FileDescriptor& counter, bool is_owned) {
  const FileDescriptor egress_program = LoadProgram(
      BPF_PROG_TYPE_SCHED_CLS, {is_owned ? DropListenerReport() : CountAnnouncement(counter),
                                LoadMapAddress(BPF_REG_1, counter),
                                CountFrames(BPF_REG_1, offsetof(SentFrameCounts, offered_count)),
                                Compute(BPF_MOV, BPF_REG_0, kTcxNext)});
  // DetachHookPrograms recognizes it by the counter.
  const FileDescriptor ingress_program =
      LoadProgram(BPF_PROG_TYPE_SCHED_CLS,
                  {LoadMapAddress(BPF_REG_1, counter),
                   LoadPacketField(BPF_REG_0, offsetof(__sk_buff, pkt_type)),
                   bpf::SkipIf(BPF_REG_0, BPF_JNE, PACKET_OTHERHOST,
                               {bpf::Combine(BPF_MOV, BPF_REG_1, BPF_REG_6),
                                Compute(BPF_MOV, BPF_REG_2, PACKET_HOST),
                                {{.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_skb_change_type}}}),
                   Compute(BPF_MOV, BPF_REG_0, kTcxNext)});
  if (AttachToTcx(device_index, kTcxEgress, egress_program)) {
    return AttachToTcx(device_index, kTcxIngress, ingress_program);
  }
  return is_owned && AttachToClsact(device_index, BPF_TC_EGRESS, egress_program) &&
         AttachToClsact(device_index, BPF_TC_INGRESS, ingress_program);
}

void RetainCounterInNamespace(const FileDescriptor& counter) {
  AttachToTcx(kLoopbackIndex, kTcxEgress,
              LoadProgram(BPF_PROG_TYPE_SCHED_CLS, {LoadMapAddress(BPF_REG_1, counter),
                                                    Compute(BPF_MOV, BPF_REG_0, kTcxNext)}));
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
