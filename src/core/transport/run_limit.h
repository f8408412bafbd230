#pragma once

#include <algorithm>
#include <cstdint>

#include "core/config/settings.h"
#include "core/wire/run.h"

namespace suvi {

// Limits the runs to one rack that exceed a datagram, since the loss of any of their datagrams
// loses all their packets. The limit grows with the delivered packets and falls at each loss, so
// that runs add about 1 / kPacketsPerIncrement to the part of the packets that is sent again, at
// any rate of independent losses. See journal/packet-runs.md.
class RunLimit {
 public:
  // On a new or lossy path, what fits one datagram. An explicit max_run_packets has no limit.
  [[nodiscard]] size_t GetPacketCount(const Settings& settings) const {
    if (settings.max_run_packets) return kMaxRunPacketCount;
    const size_t unsplit_count =
        (settings.underlay_mtu.value() - kMaxRunOverhead) / settings.host_mtu;
    return std::max({unsplit_count, delivered_count_ / kPacketsPerIncrement, size_t{1}});
  }

  void RecordLoss() { delivered_count_ /= 2; }
  // A loss counts again here, because the packets that waited for it are all delivered after it.
  void RecordDelivery(size_t packet_count, bool was_lost) {
    if (was_lost) return RecordLoss();
    delivered_count_ =
        std::min(delivered_count_ + packet_count, kMaxRunPacketCount * kPacketsPerIncrement);
  }

 private:
  static constexpr size_t kPacketsPerIncrement = 128;
  // The headers of a sealed datagram, and of a record with its labels.
  static constexpr size_t kMaxRunOverhead = 256;

  uint16_t delivered_count_ = 0;
};

}  // namespace suvi
