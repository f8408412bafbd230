#include "management/launch/host_origin_filter.h"

#include <linux/bpf.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/ip.h>

#include <array>

#include "core/wire/ipv4.h"
#include "daemon/io/bpf_objects.h"
#include "daemon/io/route_socket.h"

namespace suvi {
namespace {

// Loads a field of the structure to which `pointer_register` points into register 0.
bpf_insn LoadField(uint8_t size, uint8_t pointer_register, int16_t offset) {
  return {static_cast<uint8_t>(BPF_LDX | BPF_MEM | size), BPF_REG_0, pointer_register, offset};
}

// Loads a field of the packet in register 6 into register 0.
bpf_insn LoadIpField(uint8_t size, size_t offset) {
  return {.code = static_cast<uint8_t>(BPF_LD | BPF_ABS | size),
          .imm = static_cast<int32_t>(kEthernetHeaderSize + offset)};
}

// All packets of a flow must get the same result. The input device, which classic BPF cannot read,
// is zero for the packets of local sockets and of tunnel devices. IPsec keeps that of the inner
// packet, so one with the host's address counts as forwarded only if it is TCP, after source NAT.
FileDescriptor LoadFilterProgram(Ipv4Address host_address, int32_t raw_tcp_class) {
  const auto program = std::to_array<bpf_insn>({
      {.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = BPF_REG_6, .src_reg = BPF_REG_1},
      LoadIpField(BPF_B, offsetof(iphdr, protocol)),
      {.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = BPF_REG_7},
      // A forwarded packet.
      LoadField(BPF_W, BPF_REG_6, offsetof(__sk_buff, ingress_ifindex)),
      {.code = BPF_JMP | BPF_JEQ, .off = 5, .imm = 0},
      {.code = BPF_JMP | BPF_JEQ, .dst_reg = BPF_REG_7, .off = 2, .imm = IPPROTO_TCP},
      LoadIpField(BPF_W, offsetof(iphdr, saddr)),
      {.code = BPF_JMP32 | BPF_JEQ, .off = 2, .imm = static_cast<int32_t>(host_address)},
      {.code = BPF_ALU | BPF_MOV, .imm = kShaperHandle},
      {.code = BPF_JMP | BPF_EXIT},
      // TCP of a raw socket.
      {.code = BPF_JMP | BPF_JNE, .dst_reg = BPF_REG_7, .off = 9, .imm = IPPROTO_TCP},
      LoadField(BPF_DW, BPF_REG_6, offsetof(__sk_buff, sk)),
      {.code = BPF_JMP | BPF_JEQ, .off = 7, .imm = 0},
      {.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = BPF_REG_1},
      {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_sk_fullsock},
      {.code = BPF_JMP | BPF_JEQ, .off = 4, .imm = 0},
      LoadField(BPF_W, BPF_REG_0, offsetof(bpf_sock, type)),
      {.code = BPF_JMP | BPF_JNE, .off = 2, .imm = SOCK_RAW},
      {.code = BPF_ALU | BPF_MOV, .imm = raw_tcp_class},
      {.code = BPF_JMP | BPF_EXIT},
      // No match: the next filter chooses a class.
      {.code = BPF_ALU | BPF_MOV, .imm = 0},
      {.code = BPF_JMP | BPF_EXIT},
  });
  return LoadClassifierProgram(program);
}

}  // namespace

// tc takes an eBPF program only from an ELF file or a BPF file system.
void AddOriginFilter(const std::string& device_name, Ipv4Address host_address,
                     int32_t raw_tcp_class) {
  constexpr uint32_t kFirstPriority = 1 << 16;
  struct Request {
    tcmsg filter;
    rtattr kind_header = {RTA_LENGTH(sizeof kind), TCA_KIND};
    std::array<char, 4> kind = {"bpf"};
    rtattr options_header = {RTA_LENGTH(RTA_LENGTH(sizeof program)), TCA_OPTIONS};
    rtattr program_header = {RTA_LENGTH(sizeof program), TCA_BPF_FD};
    int program;
  };
  const FileDescriptor program = LoadFilterProgram(host_address, raw_tcp_class);
  RouteSocket().SendRequest(
      RTM_NEWTFILTER, NLM_F_CREATE | NLM_F_ACK,
      Request{.filter = {.tcm_ifindex = static_cast<int>(if_nametoindex(device_name.c_str())),
                         .tcm_parent = kShaperHandle,
                         .tcm_info = kFirstPriority | htons(kIpv4EtherType)},
              .program = program.get()});
}

}  // namespace suvi
