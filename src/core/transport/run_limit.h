#pragma once

#include <algorithm>
#include <cstdint>

#include "core/wire/run.h"

namespace suvi {

// Limits the runs to one rack that exceed a datagram, since the loss of any of their datagrams
// loses all their packets. The limit grows with the delivered packets and falls at each loss, so
// that runs add about 1 / kPacketsPerIncrement to the part of the packets that is sent again, at
// any rate of independent losses. See journal/packet-runs.md.
class RunLimit {
 public:
  // Zero on a new or lossy path.
  [[nodiscard]] size_t GetPacketCount() const { return delivered_count_ / kPacketsPerIncrement; }

  void RecordLoss() { delivered_count_ /= 2; }
  // A loss counts again here, because the packets that waited for it are all delivered after it.
  void RecordDelivery(size_t packet_count, bool was_lost) {
    if (was_lost) return RecordLoss();
    delivered_count_ =
        std::min(delivered_count_ + packet_count, kMaxRunPacketCount * kPacketsPerIncrement);
  }

 private:
  static constexpr size_t kPacketsPerIncrement = 128;

  uint16_t delivered_count_ = 0;
};

}  // namespace suvi
