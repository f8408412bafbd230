#include "daemon/io/tap_qdiscs.h"

#include <linux/if_ether.h>
#include <linux/pkt_sched.h>

#include <array>
#include <bit>
#include <system_error>

#include "base/errors.h"
#include "daemon/io/tap_lanes.h"

namespace suvi {
namespace {

// From 32 on, the kernel frees a ring's entries in batches, and sometimes wakes a queue whose ring
// is still full, which drops a frame.
constexpr int kShortRingLength = 30;
// After a move to another namespace, the kernel's default qdiscs have this length until the ToR
// replaces them. It holds a default send buffer of the smallest packets.
constexpr int kMovableRingLength = 300;
// Holds two credits.
constexpr int kLongRingLength = 16384;
// The least that an entry of a ring costs. The kernel cuts a large UDP packet behind the bucket,
// which charges the headers of each datagram. Other frames have at least an Ethernet header.
constexpr uint32_t kMinEntryCost = 42;
constexpr uint16_t kPacketCost = kMinEntryCost - ETH_HLEN;
// A large TCP segment stays one entry, so its queue's credit counts packets rather than bytes.
constexpr uint16_t kTcpPacketCost = 16384;
// Half of a credit must pass the largest packet.
constexpr double kMinCredit = 144 << 10;
// A credit lasts this long on the link, within its limits, which bounds the rate of requests.
constexpr Duration kCreditTime = std::chrono::milliseconds(20);
// In packets. The sockets' send buffers bound a queue. This length, that of 15,000 default buffers
// with the smallest packets, only stops programs that close their sockets instead of blocking.
constexpr uint32_t kFifoLength = 1 << 22;
// Of a queue that can also get a flood without a socket: that of TCP, or a device's only one.
constexpr uint32_t kMixedFifoLength = 1 << 18;
// In bytes, of a token bucket's queue. The kernel's sum must not overflow.
constexpr uint32_t kMaxQueueSize = 0xf000'0000;
// A host can replace the root only with a handle that no qdisc has, so these avoid the usual ones.
// The queues' qdiscs have the following major numbers, and their plugs those from 0x5601 on.
constexpr uint32_t kRootHandle = 0x5500 << 16;
constexpr uint16_t kReplaceFlags = NLM_F_CREATE | NLM_F_REPLACE | NLM_F_ACK;

using QdiscKind = std::array<char, 8>;

tcmsg AddressQueue(const TapQdiscs& qdiscs, size_t index) {
  if (qdiscs.queue_count == 1) {
    return {.tcm_ifindex = qdiscs.device_index, .tcm_handle = kRootHandle, .tcm_parent = TC_H_ROOT};
  }
  return {.tcm_ifindex = qdiscs.device_index,
          .tcm_handle = static_cast<uint32_t>(kRootHandle + ((1 + index) << 16)),
          .tcm_parent = static_cast<uint32_t>(kRootHandle + 1 + index)};
}

// Returns the handle and the kind of the qdisc under `address.tcm_parent`. The kernel's default
// ones have the handle 0.
std::pair<uint32_t, QdiscKind> QueryQdisc(RouteSocket& socket, tcmsg address) try {
  address.tcm_handle = 0;
  const std::vector<std::byte> response = socket.SendRequest(RTM_GETQDISC, NLM_F_ECHO, address);
  return {reinterpret_cast<const tcmsg*>(response.data())->tcm_handle,
          ReadAttribute<tcmsg, QdiscKind>(response, TCA_KIND)};
} catch (const std::system_error&) {
  // A device that has never been up has none.
  return {};
}

void SetTokenBucket(const TapQdiscs& qdiscs, RouteSocket& socket, size_t index, bool has_plug,
                    uint16_t flags) {
  struct Request {
    tcmsg qdisc;
    rtattr kind_header = {RTA_LENGTH(sizeof kind), TCA_KIND};
    QdiscKind kind = {"tbf"};
    rtattr options_header = {sizeof(Request) - offsetof(Request, options_header), TCA_OPTIONS};
    rtattr parameters_header = {RTA_LENGTH(sizeof parameters), TCA_TBF_PARMS};
    tc_tbf_qopt parameters;
    rtattr rate_header = {RTA_LENGTH(sizeof rate), TCA_TBF_RATE64};
    std::array<uint32_t, 2> rate;
    rtattr burst_header = {RTA_LENGTH(sizeof burst_size), TCA_TBF_BURST};
    uint32_t burst_size;
  };
  const double leak_rate = qdiscs.link_rate.GetBytesIn(std::chrono::seconds(1)) / kLeakDivisor;
  // Zero is no valid rate.
  const auto bytes_per_second = static_cast<uint64_t>(has_plug ? 1 : std::max(leak_rate, 1.0));
  socket.SendRequest(RTM_NEWQDISC, flags,
                     Request{.qdisc = AddressQueue(qdiscs, index),
                             .parameters = {.rate = {.linklayer = TC_LINKLAYER_ETHERNET,
                                                     .overhead = TapQdiscs::GetPacketCost(index),
                                                     .rate = 1},
                                            .limit = kMaxQueueSize},
                             .rate = std::bit_cast<std::array<uint32_t, 2>>(bytes_per_second),
                             .burst_size = qdiscs.GetCredit(index)});
}

tcmsg AddressPlug(const TapQdiscs& qdiscs, size_t index) {
  return {.tcm_ifindex = qdiscs.device_index,
          .tcm_handle = static_cast<uint32_t>(kRootHandle + ((0x101 + index) << 16))};
}

// Both return false if the kernel has no such qdisc. The first makes a plug the queue of `parent`.
bool AddPlug(const TapQdiscs& qdiscs, RouteSocket& socket, size_t index, uint32_t parent) try {
  tcmsg address = AddressPlug(qdiscs, index);
  address.tcm_parent = parent;
  socket.SendRequest(RTM_NEWQDISC, kReplaceFlags,
                     NetlinkRequest(address)
                         .AddAttribute(TCA_KIND, QdiscKind{"plug"})
                         .AddAttribute(TCA_OPTIONS, tc_plug_qopt{TCQ_PLUG_LIMIT, kMaxQueueSize}));
  return true;
} catch (const std::system_error& error) {
  if (error.code().value() != ENOENT) throw;
  PrintWarning("the kernel lacks sch_plug, so a TAP host is slowed instead of paused");
  return false;
}

// The plug stays open. Each such request also makes the kernel serve the queue.
bool OpenPlug(const TapQdiscs& qdiscs, RouteSocket& socket, size_t index) try {
  socket.SendRequest(RTM_NEWQDISC, NLM_F_ACK,
                     NetlinkRequest(AddressPlug(qdiscs, index))
                         .AddAttribute(TCA_OPTIONS, tc_plug_qopt{TCQ_PLUG_RELEASE_INDEFINITE}));
  return true;
} catch (const std::system_error& error) {
  if (error.code().value() != ENOENT) throw;
  return false;
}

uint32_t GetFifoLength(const TapQdiscs& qdiscs, size_t index) {
  if (IsTcpQueue(index) || qdiscs.queue_count == 1) return kMixedFifoLength;
  // The unpaused queue's fills only while the ToR is paused or dead.
  if (index == kUnpausedQueue) return kMaxSocketlessBacklog;
  return index == kDiscardQueue ? kTapQueueLength : kFifoLength;
}

void AddFifo(const TapQdiscs& qdiscs, RouteSocket& socket, size_t index) {
  socket.SendRequest(RTM_NEWQDISC, kReplaceFlags,
                     NetlinkRequest(AddressQueue(qdiscs, index))
                         .AddAttribute(TCA_KIND, QdiscKind{"pfifo"})
                         .AddAttribute(TCA_OPTIONS, GetFifoLength(qdiscs, index)));
}

}  // namespace

uint32_t TapQdiscs::GetCredit(size_t index) const {
  // The rest is slack for frames that enter the ring while it is seen empty.
  constexpr uint32_t kEntryCount = kLongRingLength / 2 - 256;
  if (IsTcpQueue(index)) return kEntryCount * kTcpPacketCost;
  return static_cast<uint32_t>(std::clamp<double>(link_rate.GetBytesIn(kCreditTime), kMinCredit,
                                                  kEntryCount * kMinEntryCost));
}

uint16_t TapQdiscs::GetPacketCost(size_t index) {
  return IsTcpQueue(index) ? kTcpPacketCost : kPacketCost;
}

int TapQdiscs::GetRingLength(bool can_move) const {
  if (!has_backpressure) return kLongRingLength;
  return can_move ? kMovableRingLength : kShortRingLength;
}

bool TapQdiscs::InstallIfMissing(RouteSocket& socket,
                                 const std::function<bool()>& can_replace) const {
  const auto [root_handle, root_kind] =
      QueryQdisc(socket, {.tcm_ifindex = device_index, .tcm_parent = TC_H_ROOT});
  const bool has_root = root_handle == kRootHandle && root_kind == QdiscKind{"mq"};
  const auto has_qdisc = [&](size_t index) {
    return has_root && QueryQdisc(socket, AddressQueue(*this, index)).first != 0;
  };
  // This function can be interrupted, so the last queue tells whether it has finished.
  if (has_root ? has_qdisc(queue_count - 1) : root_handle != 0) return true;
  if (queue_count > 1 && !has_root) {
    if (!can_replace()) return false;
    const tcmsg root{
        .tcm_ifindex = device_index, .tcm_handle = kRootHandle, .tcm_parent = TC_H_ROOT};
    socket.SendRequest(RTM_NEWQDISC, kReplaceFlags,
                       NetlinkRequest(root).AddAttribute(TCA_KIND, QdiscKind{"mq"}));
  }
  const auto add_lanes = [&] {
    return has_lanes && AddLanes(socket, AddressLanes(), kMixedFifoLength);
  };
  bool can_add_plug = true;
  for (size_t index = 0; index < queue_count; ++index) {
    if (has_qdisc(index)) continue;
    if (!can_replace()) return false;
    if (!HasTokenBucket(index)) {
      if (!add_lanes()) AddFifo(*this, socket, index);
      continue;
    }
    SetTokenBucket(*this, socket, index, /*has_plug=*/false, kReplaceFlags);
    // A plug wakes the device's queue from any position in its qdiscs.
    const uint32_t plug_parent = add_lanes() ? AddUnusedLane(socket, AddressLanes())
                                             : AddressQueue(*this, index).tcm_handle + 1;
    can_add_plug = can_add_plug && AddPlug(*this, socket, index, plug_parent);
    if (can_add_plug) RenewCredit(socket, index, /*has_plug=*/true);
  }
  return true;
}

tcmsg TapQdiscs::AddressLanes() const {
  if (has_backpressure) return AddressQueue(*this, 0);
  return {.tcm_ifindex = device_index,
          .tcm_handle = kRootHandle + (1 << 16),
          .tcm_parent = kRootHandle + 1};
}

bool TapQdiscs::IsInstalled(RouteSocket& socket) const {
  return QueryQdisc(socket, {.tcm_ifindex = device_index, .tcm_parent = TC_H_ROOT}).first ==
         kRootHandle;
}

void TapQdiscs::RemoveIfInstalled(RouteSocket& socket) const {
  if (!IsInstalled(socket)) return;
  socket.SendRequest(RTM_DELQDISC, NLM_F_ACK,
                     tcmsg{.tcm_ifindex = device_index, .tcm_parent = TC_H_ROOT});
}

bool TapQdiscs::RenewCredit(RouteSocket& socket, size_t index, bool has_plug) const {
  has_plug = has_plug || OpenPlug(*this, socket, index);
  // A change of a bucket fills it.
  SetTokenBucket(*this, socket, index, has_plug, NLM_F_ACK);
  return has_plug && OpenPlug(*this, socket, index);
}

}  // namespace suvi
