// The qdiscs of a TAP device that the fabric has created. They only hold packets, and so block
// sockets; the ToR schedules. All functions throw std::system_error.
//
// Linux before 7.2 has no IFF_BACKPRESSURE, and drops what a full ring cannot take. There the rings
// are long, and each queue that has sockets without congestion control gets a token bucket at the
// link's rate. The ToR throttles the bucket instead of stopping the queue, as a pause frame does.
#pragma once

#include "base/units.h"
#include "daemon/io/route_socket.h"
#include "daemon/io/tap_queue_layout.h"

namespace suvi {

struct TapQdiscs {
  // Whether the queue with `index` of the device, from 0 to queue_count, has a token bucket.
  [[nodiscard]] bool HasTokenBucket(size_t index) const {
    return !has_backpressure &&
           (queue_count == 1 || (index != kUnpausedQueue && !IsTcpQueue(index)));
  }
  // The device's txqueuelen.
  [[nodiscard]] int GetRingLength() const;

  // Replaces the kernel's default qdiscs, which are as short as the ring. The host's own stay.
  void InstallIfMissing(RouteSocket& socket) const;
  // Sets the rate of a queue's token bucket, and keeps its packets.
  void SetThrottled(RouteSocket& socket, size_t index, bool is_throttled) const;

  int device_index = 0;
  // 1 or kTapQueueCount.
  size_t queue_count = 1;
  bool has_backpressure = false;
  Rate link_rate;
};

// A throttled queue keeps this fraction of the link's rate. A bucket notices a higher rate only
// when its next packet is due, so this bounds that delay in frame times.
inline constexpr int kThrottleDivisor = 64;

}  // namespace suvi
