#include "daemon/io/tap_qdiscs.h"

#include <linux/pkt_sched.h>

#include <array>
#include <bit>
#include <system_error>

namespace suvi {
namespace {

// From 32 on, the kernel frees a ring's entries in batches, and sometimes wakes a queue whose ring
// is still full, which drops a frame.
constexpr int kShortRingLength = 30;
// Takes what a queue sends until its throttle acts, and during a pause of the ToR: 2 s of full-size
// frames at 100 Mbit/s.
constexpr int kLongRingLength = 16384;
// In packets. The sockets' send buffers bound a queue. This length, that of 15,000 default buffers
// with the smallest packets, only stops programs that close their sockets instead of blocking.
constexpr uint32_t kFifoLength = 1 << 22;
// Forwarded TCP has no socket, and can be a flood without a window.
constexpr uint32_t kTcpFifoLength = 1 << 18;
// In bytes, of a token bucket's queue. The kernel's sum must not overflow.
constexpr uint32_t kMaxQueueSize = 0xf000'0000;
// A bucket drops a packet that exceeds its burst. The time makes up for a timer that fires late.
constexpr double kMinBurstSize = 66 << 10;
constexpr Duration kBurstTime = std::chrono::milliseconds(2);
// A host can replace the root only with a handle that no qdisc has, so these avoid the usual ones.
// The queues' qdiscs have the following major numbers.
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

void SetTokenBucket(const TapQdiscs& qdiscs, RouteSocket& socket, size_t index, int rate_divisor,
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
  const auto bytes_per_second = static_cast<uint64_t>(
      std::max(qdiscs.link_rate.GetBytesIn(std::chrono::seconds(1)) / rate_divisor, 1.0));
  // The limit is in bytes.
  socket.SendRequest(RTM_NEWQDISC, flags,
                     Request{.qdisc = AddressQueue(qdiscs, index),
                             .parameters = {.rate = {.linklayer = TC_LINKLAYER_ETHERNET, .rate = 1},
                                            .limit = kMaxQueueSize},
                             .rate = std::bit_cast<std::array<uint32_t, 2>>(bytes_per_second),
                             .burst_size = static_cast<uint32_t>(std::max(
                                 qdiscs.link_rate.GetBytesIn(kBurstTime), kMinBurstSize))});
}

}  // namespace

int TapQdiscs::GetRingLength() const {
  return has_backpressure ? kShortRingLength : kLongRingLength;
}

void TapQdiscs::InstallIfMissing(RouteSocket& socket) const {
  const auto [root_handle, root_kind] =
      QueryQdisc(socket, {.tcm_ifindex = device_index, .tcm_parent = TC_H_ROOT});
  // A kill can interrupt this function, so the last queue tells whether it has finished.
  const bool has_root = root_handle == kRootHandle && root_kind == QdiscKind{"mq"};
  if (has_root ? QueryQdisc(socket, AddressQueue(*this, queue_count - 1)).first != 0
               : root_handle != 0) {
    return;
  }
  struct RootRequest {
    tcmsg qdisc;
    rtattr kind_header = {RTA_LENGTH(sizeof kind), TCA_KIND};
    QdiscKind kind = {"mq"};
  };
  struct FifoRequest {
    tcmsg qdisc;
    rtattr kind_header = {RTA_LENGTH(sizeof kind), TCA_KIND};
    QdiscKind kind = {"pfifo"};
    rtattr options_header = {RTA_LENGTH(sizeof length), TCA_OPTIONS};
    uint32_t length;
  };
  if (queue_count > 1 && !has_root) {
    socket.SendRequest(RTM_NEWQDISC, kReplaceFlags,
                       RootRequest{.qdisc = {.tcm_ifindex = device_index,
                                             .tcm_handle = kRootHandle,
                                             .tcm_parent = TC_H_ROOT}});
  }
  for (size_t index = 0; index < queue_count; ++index) {
    if (HasTokenBucket(index)) {
      SetTokenBucket(*this, socket, index, /*rate_divisor=*/1, kReplaceFlags);
      continue;
    }
    const bool is_unpaused = queue_count > 1 && index == kUnpausedQueue;
    socket.SendRequest(RTM_NEWQDISC, kReplaceFlags,
                       FifoRequest{.qdisc = AddressQueue(*this, index),
                                   .length = is_unpaused         ? kTapQueueLength
                                             : IsTcpQueue(index) ? kTcpFifoLength
                                                                 : kFifoLength});
  }
}

void TapQdiscs::SetThrottled(RouteSocket& socket, size_t index, bool is_throttled) const {
  SetTokenBucket(*this, socket, index, is_throttled ? kThrottleDivisor : 1, NLM_F_ACK);
}

}  // namespace suvi
