#include "management/launch/host_origin_filter.h"

#include <linux/bpf.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/ip.h>

#include <vector>

#include "core/wire/ipv4.h"
#include "daemon/io/bpf_objects.h"

namespace suvi {
namespace {

using Program = std::vector<bpf_insn>;

constexpr uint32_t kMaxRawSocketCount = 1024;
// In the program's stack.
constexpr int16_t kSocketKeyOffset = -8;
constexpr int16_t kValueOffset = -12;
constexpr int16_t kDatagramKeyOffset = -24;
constexpr bpf_insn kExit = {.code = BPF_JMP | BPF_EXIT};

// Loads a field of the structure to which `pointer_register` points into register 0.
bpf_insn LoadField(uint8_t size, uint8_t pointer_register, int16_t offset) {
  return {static_cast<uint8_t>(BPF_LDX | BPF_MEM | size), BPF_REG_0, pointer_register, offset};
}

// Loads a field of the packet in register 6 into register 0.
bpf_insn LoadIpField(uint8_t size, size_t offset) {
  return {.code = static_cast<uint8_t>(BPF_LD | BPF_ABS | size),
          .imm = static_cast<int32_t>(kEthernetHeaderSize + offset)};
}

Program JoinParts(std::initializer_list<Program> parts) {
  Program program;
  for (const Program& part : parts) program.insert(program.end(), part.begin(), part.end());
  return program;
}

// Runs `part` unless the condition of `jump` holds.
Program SkipIf(bpf_insn jump, const Program& part) {
  jump.off = static_cast<int16_t>(part.size());
  return JoinParts({{jump}, part});
}

Program LoadMapAndKey(const FileDescriptor& map, int16_t key_offset) {
  return {{BPF_LD | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map.get()},
          {},
          {BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_2, BPF_REG_10},
          {.code = BPF_ALU64, .dst_reg = BPF_REG_2, .imm = key_offset}};  // BPF_ADD is 0.
}

// Loads the key's value into register 0, and skips `fallback`, which runs if the map has none.
Program LoadValue(const FileDescriptor& map, int16_t key_offset, const Program& fallback) {
  return JoinParts({LoadMapAndKey(map, key_offset),
                    {{.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_map_lookup_elem},
                     {.code = BPF_JMP | BPF_JEQ, .off = 2, .imm = 0},
                     LoadField(BPF_W, BPF_REG_0, 0)},
                    SkipIf({.code = BPF_JMP | BPF_JA}, fallback)});
}

// Stores register 7 as the key's value, and copies it to register 0.
Program StoreValue(const FileDescriptor& map, int16_t key_offset) {
  return JoinParts({LoadMapAndKey(map, key_offset),
                    {{BPF_STX | BPF_MEM | BPF_W, BPF_REG_10, BPF_REG_7, kValueOffset},
                     {BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_3, BPF_REG_10},
                     {.code = BPF_ALU64, .dst_reg = BPF_REG_3, .imm = kValueOffset},
                     {.code = BPF_ALU | BPF_MOV, .dst_reg = BPF_REG_4, .imm = BPF_ANY},
                     {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_map_update_elem},
                     {BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_0, BPF_REG_7}}});
}

// Loads the class of a TCP packet that has ports into register 7.
Program BuildPortHash(ClassHash hash) {
  return {
      LoadIpField(BPF_B, 0),
      {.code = BPF_ALU | BPF_AND, .imm = 0xf},
      {.code = BPF_ALU | BPF_LSH, .imm = 2},
      {.code = BPF_IND, .src_reg = BPF_REG_0, .imm = kEthernetHeaderSize},  // BPF_LD | BPF_W is 0.
      {.code = BPF_ALU | BPF_MOV | BPF_X, .dst_reg = BPF_REG_7},
      LoadIpField(BPF_W, offsetof(iphdr, daddr)),
      {.code = BPF_ALU | BPF_MUL, .imm = ClassHash::kAddressFactor},
      {.code = BPF_ALU | BPF_X, .dst_reg = BPF_REG_7},
      {BPF_ALU | BPF_MUL, BPF_REG_7, 0, 0, static_cast<int32_t>(ClassHash::kHashFactor)},
      {BPF_ALU | BPF_RSH, BPF_REG_7, 0, 0, static_cast<int32_t>(32 - hash.bit_count)},
      {BPF_ALU, BPF_REG_7, 0, 0, static_cast<int32_t>(hash.first_class)}};
}

// Returns the class of a raw socket's packet by its ports. A later fragment has none, and follows
// its first fragment, or the socket's previous packet if it precedes that. `port_classes` has the
// last class of each socket, and that of each fragmented datagram.
Program BuildPortClassifier(const FileDescriptor& port_classes, int32_t raw_tcp_class,
                            ClassHash hash) {
  const Program store_datagram_key = {
      LoadIpField(BPF_W, offsetof(iphdr, daddr)),
      {BPF_STX | BPF_MEM | BPF_W, BPF_REG_10, BPF_REG_0, kDatagramKeyOffset + 4},
      LoadField(BPF_DW, BPF_REG_10, kSocketKeyOffset),
      {BPF_STX | BPF_MEM | BPF_H, BPF_REG_10, BPF_REG_0, kDatagramKeyOffset + 2},
      LoadIpField(BPF_H, offsetof(iphdr, id)),
      {BPF_STX | BPF_MEM | BPF_H, BPF_REG_10, BPF_REG_0, kDatagramKeyOffset}};
  const Program load_previous_class = LoadValue(
      port_classes, kSocketKeyOffset, {{.code = BPF_ALU | BPF_MOV, .imm = raw_tcp_class}});
  return JoinParts(
      {store_datagram_key,
       {LoadIpField(BPF_H, offsetof(iphdr, frag_off)),
        {.code = BPF_ALU | BPF_MOV | BPF_X, .dst_reg = BPF_REG_8},
        {.code = BPF_ALU | BPF_AND, .dst_reg = BPF_REG_8, .imm = IP_MF},
        {.code = BPF_ALU | BPF_AND, .imm = IP_OFFMASK}},
       SkipIf(
           {.code = BPF_JMP | BPF_JEQ, .imm = 0},
           JoinParts({LoadValue(port_classes, kDatagramKeyOffset, load_previous_class), {kExit}})),
       BuildPortHash(hash),
       StoreValue(port_classes, kSocketKeyOffset),
       SkipIf({.code = BPF_JMP | BPF_JEQ, .dst_reg = BPF_REG_8, .imm = 0},
              StoreValue(port_classes, kDatagramKeyOffset)),
       {kExit}});
}

// Returns a class for the TCP of a raw socket, and otherwise 0, so that the next filter chooses
// one. Register 7 has the packet's protocol.
//
// Some versions of Linux send resets and TIME_WAIT acknowledgments from a raw TCP socket of their
// own, and those must follow their connections, so it is classed by ports. Its packets all have DF
// and the identification 0, like those of any raw TCP socket that cannot fragment. Other sockets
// reach that identification now and then, so `socket_classes` keeps the result for a socket's first
// packet: `raw_tcp_class`, or 0 for a class by ports.
Program BuildRawTcpClassifier(const FileDescriptor& socket_classes,
                              const FileDescriptor& port_classes, int32_t raw_tcp_class,
                              ClassHash tcp_hash) {
  const Program store_socket_key = {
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
      {BPF_STX | BPF_MEM | BPF_DW, BPF_REG_10, BPF_REG_0, kSocketKeyOffset},
  };
  // This word has the identification and the flags.
  const Program classify_socket =
      JoinParts({{LoadIpField(BPF_W, offsetof(iphdr, id)),
                  {.code = BPF_ALU | BPF_MOV, .dst_reg = BPF_REG_7, .imm = 0},
                  {.code = BPF_JMP | BPF_JEQ, .off = 1, .imm = IP_DF},
                  {.code = BPF_ALU | BPF_MOV, .dst_reg = BPF_REG_7, .imm = raw_tcp_class}},
                 StoreValue(socket_classes, kSocketKeyOffset)});
  return JoinParts({store_socket_key, LoadValue(socket_classes, kSocketKeyOffset, classify_socket),
                    SkipIf({.code = BPF_JMP | BPF_JEQ, .imm = 0}, {kExit}),
                    BuildPortClassifier(port_classes, raw_tcp_class, tcp_hash)});
}

// All packets of a flow must get the same result. The input device, which classic BPF cannot read,
// is zero for the packets of local sockets and of tunnel devices. IPsec keeps that of the inner
// packet, so one with the host's address counts as forwarded only if it is TCP, after source NAT.
FileDescriptor LoadFilterProgram(Ipv4Address host_address, int32_t raw_tcp_class,
                                 ClassHash tcp_hash) {
  const Program program({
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
  const auto create_map = [] {
    return CreateBpfMap(BPF_MAP_TYPE_LRU_HASH, sizeof(uint64_t), sizeof(int32_t),
                        kMaxRawSocketCount);
  };
  const FileDescriptor socket_classes = create_map();
  const FileDescriptor port_classes = create_map();
  return LoadClassifierProgram(JoinParts(
      {program, BuildRawTcpClassifier(socket_classes, port_classes, raw_tcp_class, tcp_hash)}));
}

}  // namespace

void AddOriginFilter(const std::string& device_name, Ipv4Address host_address,
                     int32_t raw_tcp_class, ClassHash tcp_hash) {
  constexpr uint32_t kFirstPriority = 1 << 16;
  AddBpfFilter({.tcm_ifindex = static_cast<int>(if_nametoindex(device_name.c_str())),
                .tcm_parent = kShaperHandle,
                .tcm_info = kFirstPriority | htons(kIpv4EtherType)},
               LoadFilterProgram(host_address, raw_tcp_class, tcp_hash));
}

}  // namespace suvi
