#include "management/launch/host_origin_filter.h"

#include <linux/bpf.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/ip.h>

#include <array>
#include <vector>

#include "core/wire/ipv4.h"
#include "daemon/io/bpf_objects.h"
#include "daemon/io/route_socket.h"

namespace suvi {
namespace {

constexpr uint32_t kMaxRawSocketCount = 1024;

// Loads a field of the structure to which `pointer_register` points into register 0.
bpf_insn LoadField(uint8_t size, uint8_t pointer_register, int16_t offset) {
  return {static_cast<uint8_t>(BPF_LDX | BPF_MEM | size), BPF_REG_0, pointer_register, offset};
}

// Loads a field of the packet in register 6 into register 0.
bpf_insn LoadIpField(uint8_t size, size_t offset) {
  return {.code = static_cast<uint8_t>(BPF_LD | BPF_ABS | size),
          .imm = static_cast<int32_t>(kEthernetHeaderSize + offset)};
}

// Returns `raw_tcp_class` for the TCP of a raw socket, and otherwise 0, so that the next filter
// chooses a class by the ports. Register 7 has the packet's protocol.
//
// Some versions of Linux send resets and TIME_WAIT acknowledgments from a raw TCP socket of their
// own, and those must follow their connections. Its packets all have DF and the identification 0,
// like those of any raw TCP socket that cannot fragment. Other sockets reach that identification
// now and then, so `socket_classes` keeps the result for a socket's first packet.
std::vector<bpf_insn> BuildRawTcpClassifier(const FileDescriptor& socket_classes,
                                            int32_t raw_tcp_class) {
  constexpr int16_t kKeyOffset = -8;
  constexpr int16_t kValueOffset = -12;
  const auto append = [](std::vector<bpf_insn>& program, const std::vector<bpf_insn>& part) {
    program.insert(program.end(), part.begin(), part.end());
  };
  const std::vector<bpf_insn> load_map_and_key = {
      {BPF_LD | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, socket_classes.get()},
      {},
      {BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_2, BPF_REG_10},
      {.code = BPF_ALU64, .dst_reg = BPF_REG_2, .imm = kKeyOffset},  // BPF_ADD is 0.
  };
  std::vector<bpf_insn> program = {
      {.code = BPF_JMP | BPF_JNE, .dst_reg = BPF_REG_7, .off = 7, .imm = IPPROTO_TCP},
      LoadField(BPF_DW, BPF_REG_6, offsetof(__sk_buff, sk)),
      {.code = BPF_JMP | BPF_JEQ, .off = 5, .imm = 0},
      {.code = BPF_ALU64 | BPF_MOV | BPF_X, .dst_reg = BPF_REG_1},
      {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_sk_fullsock},
      {.code = BPF_JMP | BPF_JEQ, .off = 2, .imm = 0},
      {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_1, BPF_REG_0, offsetof(bpf_sock, type)},
      {.code = BPF_JMP | BPF_JEQ, .dst_reg = BPF_REG_1, .off = 2, .imm = SOCK_RAW},
      {.code = BPF_ALU | BPF_MOV, .imm = 0},
      {.code = BPF_JMP | BPF_EXIT},
      // A packet socket, or one for IPPROTO_RAW.
      LoadField(BPF_W, BPF_REG_0, offsetof(bpf_sock, protocol)),
      {.code = BPF_JMP | BPF_JEQ, .off = 2, .imm = IPPROTO_TCP},
      {.code = BPF_ALU | BPF_MOV, .imm = raw_tcp_class},
      {.code = BPF_JMP | BPF_EXIT},
      {BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_1, BPF_REG_6},
      {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_get_socket_cookie},
      {BPF_STX | BPF_MEM | BPF_DW, BPF_REG_10, BPF_REG_0, kKeyOffset},
  };
  append(program, load_map_and_key);
  append(program, {
                      {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_map_lookup_elem},
                      {.code = BPF_JMP | BPF_JEQ, .off = 2, .imm = 0},
                      LoadField(BPF_W, BPF_REG_0, 0),
                      {.code = BPF_JMP | BPF_EXIT},
                      // The socket's first packet. This word has the identification and the flags.
                      LoadIpField(BPF_W, offsetof(iphdr, id)),
                      {.code = BPF_ALU | BPF_MOV, .dst_reg = BPF_REG_7, .imm = 0},
                      {.code = BPF_JMP | BPF_JEQ, .off = 1, .imm = IP_DF},
                      {.code = BPF_ALU | BPF_MOV, .dst_reg = BPF_REG_7, .imm = raw_tcp_class},
                      {BPF_STX | BPF_MEM | BPF_W, BPF_REG_10, BPF_REG_7, kValueOffset},
                  });
  append(program, load_map_and_key);
  append(program, {
                      {BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_3, BPF_REG_10},
                      {.code = BPF_ALU64, .dst_reg = BPF_REG_3, .imm = kValueOffset},
                      {.code = BPF_ALU | BPF_MOV, .dst_reg = BPF_REG_4, .imm = BPF_ANY},
                      {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_map_update_elem},
                      {BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_0, BPF_REG_7},
                      {.code = BPF_JMP | BPF_EXIT},
                  });
  return program;
}

// All packets of a flow must get the same result. The input device, which classic BPF cannot read,
// is zero for the packets of local sockets and of tunnel devices. IPsec keeps that of the inner
// packet, so one with the host's address counts as forwarded only if it is TCP, after source NAT.
FileDescriptor LoadFilterProgram(Ipv4Address host_address, int32_t raw_tcp_class) {
  std::vector<bpf_insn> program({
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
  });
  const FileDescriptor socket_classes =
      CreateBpfMap(BPF_MAP_TYPE_LRU_HASH, sizeof(uint64_t), sizeof(int32_t), kMaxRawSocketCount);
  const std::vector<bpf_insn> raw_tcp = BuildRawTcpClassifier(socket_classes, raw_tcp_class);
  program.insert(program.end(), raw_tcp.begin(), raw_tcp.end());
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
