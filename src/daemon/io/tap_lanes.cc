#include "daemon/io/tap_lanes.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/pkt_cls.h>
#include <linux/pkt_sched.h>
#include <netinet/in.h>

#include <bit>
#include <system_error>

#include "daemon/io/bpf_packet_fields.h"

namespace suvi {
namespace {

constexpr int kLaneShift = 32 - std::countr_zero(kLaneCount);
constexpr size_t kRoutedLane = kLaneCount;
constexpr size_t kUnusedLane = kRoutedLane + 1;
// In bytes, of a lane's turn.
constexpr uint32_t kQuantum = 16384;
// How late the qdisc's timer may be without lowering a lane's rate: 1 ms, in ticks of 64 ns.
constexpr uint32_t kBurstTicks = 15625;

template <typename Value>
struct Attribute {
  Attribute(uint16_t type, const Value& content)
      : header{RTA_LENGTH(sizeof value), type}, value(content) {}

  rtattr header;
  Value value;
};

uint32_t GetClassId(const tcmsg& address, size_t index) { return address.tcm_handle + 1 + index; }

void SetClass(RouteSocket& socket, const tcmsg& address, size_t index, uint32_t bytes_per_second,
              uint16_t flags) {
  const tc_ratespec rate{.linklayer = TC_LINKLAYER_ETHERNET, .rate = bytes_per_second};
  socket.SendRequest(
      RTM_NEWTCLASS, flags | NLM_F_ACK,
      NetlinkRequest(tcmsg{.tcm_ifindex = address.tcm_ifindex,
                           .tcm_handle = GetClassId(address, index),
                           .tcm_parent = address.tcm_handle})
          .AddAttribute(TCA_OPTIONS, Attribute(TCA_HTB_PARMS, tc_htb_opt{rate, rate, kBurstTicks,
                                                                         kBurstTicks, kQuantum})));
}

}  // namespace

FileDescriptor LoadLaneClassifier(const tcmsg& address) {
  using bpf::Compute, bpf::Compute32, bpf::LoadPacketField, bpf::LoadVariable, bpf::SkipIf;
  const bpf::Program select_by_ingress = bpf::Join(
      {LoadPacketField(BPF_REG_2, offsetof(__sk_buff, ingress_ifindex)),
       LoadPacketField(BPF_REG_3, offsetof(__sk_buff, pkt_type)),
       SkipIf(
           BPF_REG_2, BPF_JEQ, 0,
           {SkipIf(BPF_REG_3, BPF_JNE, PACKET_HOST, {Compute(BPF_MOV, BPF_REG_0, kRoutedLane)})})});
  // Linux can clear ingress_ifindex when it fragments a routed IPv6 packet again, so only IPv4 may
  // select a lane by it.
  const bpf::Program select_routed_lane =
      bpf::Join({LoadPacketField(BPF_REG_2, offsetof(__sk_buff, protocol)),
                 SkipIf(BPF_REG_2, BPF_JNE, htons(ETH_P_IP), {select_by_ingress})});
  return bpf::LoadProgram(
      BPF_PROG_TYPE_SCHED_CLS,
      {bpf::SkipUnlessIpPacket(
           /*has_ipv6=*/true,
           {LoadVariable(BPF_REG_0, bpf::kDestination), LoadVariable(BPF_REG_1, bpf::kProtocol),
            bpf::Combine(BPF_ADD, BPF_REG_0, BPF_REG_1),
            Compute32(BPF_MUL, BPF_REG_0, kSteeringHashFactor),
            Compute32(BPF_RSH, BPF_REG_0, kLaneShift),
            SkipIf(BPF_REG_1, BPF_JEQ, IPPROTO_TCP, {select_routed_lane}),
            Compute32(BPF_ADD, BPF_REG_0, GetClassId(address, 0)), bpf::Exit()}),
       Compute(BPF_MOV, BPF_REG_0, 0)});
}

size_t GetLaneIndex(const FlowKey& key) {
  return (HashAddress(key.destination) + key.protocol) * kSteeringHashFactor >> kLaneShift;
}

bool AddLanes(RouteSocket& socket, const tcmsg& address, uint32_t fifo_length) {
  constexpr uint16_t kFlags = NLM_F_CREATE | NLM_F_REPLACE | NLM_F_ACK;
  struct Options {
    Attribute<tc_htb_glob> parameters;
    Attribute<uint32_t> direct_length;
  };
  try {
    socket.SendRequest(
        RTM_NEWQDISC, kFlags,
        NetlinkRequest(address)
            .AddAttribute(TCA_KIND, "htb")
            .AddAttribute(TCA_OPTIONS, Options{{TCA_HTB_INIT, {.version = TC_HTB_PROTOVER}},
                                               {TCA_HTB_DIRECT_QLEN, fifo_length}}));
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOENT) throw;
    return false;
  }
  for (size_t index = 0; index <= kRoutedLane; ++index) {
    SetClass(socket, address, index, kUnlimitedLaneRate, NLM_F_CREATE);
    socket.SendRequest(RTM_NEWQDISC, kFlags,
                       NetlinkRequest(tcmsg{.tcm_ifindex = address.tcm_ifindex,
                                            .tcm_parent = GetClassId(address, index)})
                           .AddAttribute(TCA_KIND, "pfifo")
                           .AddAttribute(TCA_OPTIONS, fifo_length));
  }
  // Until this last step, all packets take the direct queue, which no later packet passes.
  socket.SendRequest(
      RTM_NEWTFILTER, NLM_F_CREATE | NLM_F_ACK,
      NetlinkRequest(tcmsg{.tcm_ifindex = address.tcm_ifindex,
                           .tcm_parent = address.tcm_handle,
                           .tcm_info = htons(ETH_P_ALL)})
          .AddAttribute(TCA_KIND, "bpf")
          .AddAttribute(TCA_OPTIONS, Attribute(TCA_BPF_FD, LoadLaneClassifier(address).get())));
  return true;
}

uint32_t AddUnusedLane(RouteSocket& socket, const tcmsg& address) {
  SetClass(socket, address, kUnusedLane, kUnlimitedLaneRate, NLM_F_CREATE);
  return GetClassId(address, kUnusedLane);
}

void SetLaneRate(RouteSocket& socket, const tcmsg& address, size_t index,
                 uint32_t bytes_per_second) {
  SetClass(socket, address, index, bytes_per_second, /*flags=*/0);
}

}  // namespace suvi
