// The qdiscs of a TAP device that the fabric has created or adopted. They only hold packets, and so
// block sockets; the ToR schedules. All functions throw std::system_error.
//
// Linux before 7.2 has no IFF_BACKPRESSURE, and drops what a full ring cannot take. There the rings
// are long, and each pausable queue has a token bucket that time does not fill. Its tokens are a
// credit for half of the ring, which only the ToR renews; see TapCredits.
#pragma once

#include <functional>

#include "base/units.h"
#include "daemon/io/route_socket.h"
#include "daemon/io/tap_queue_layout.h"

namespace suvi {

struct TapQdiscs {
  // `index` is that of a queue of the device, from 0 to queue_count.
  [[nodiscard]] bool HasTokenBucket(size_t index) const {
    return !has_backpressure && (queue_count == 1 || IsPausableQueue(index));
  }
  // A full bucket's tokens, and those that a packet takes beyond one for each byte.
  [[nodiscard]] uint32_t GetCredit(size_t index) const;
  [[nodiscard]] static uint16_t GetPacketCost(size_t index);
  // The device's txqueuelen.
  [[nodiscard]] int GetRingLength(bool can_move) const;

  // Replaces the kernel's default qdiscs, which are as short as the ring. The host's own stay. Each
  // step drops the packets of a device that is up, so it first asks `can_replace`. Returns false if
  // that has stopped it.
  bool InstallIfMissing(RouteSocket& socket, const std::function<bool()>& can_replace) const;
  // Of the `htb`; see tap_lanes.h.
  [[nodiscard]] tcmsg AddressLanes() const;
  // Whether the root is the fabric's.
  [[nodiscard]] bool IsInstalled(RouteSocket& socket) const;
  void RemoveIfInstalled(RouteSocket& socket) const;
  // Fills a queue's token bucket, and keeps its packets. Returns whether the queue has a plug,
  // which the next call gets as `has_plug` to save a request.
  bool RenewCredit(RouteSocket& socket, size_t index, bool has_plug = false) const;

  int device_index = 0;
  // 1 or kTapQueueCount.
  size_t queue_count = 1;
  bool has_backpressure = false;
  Rate link_rate;
  // For a user's device, which has one queue.
  bool has_lanes = false;
};

// A bucket notices new tokens only at the next packet, or when its `plug` qdisc wakes it. If the
// kernel lacks that, the bucket fills at this fraction of the link's rate, so that its timer does.
inline constexpr int kLeakDivisor = 64;

}  // namespace suvi
