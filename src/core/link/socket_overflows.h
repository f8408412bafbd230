#pragma once

#include <algorithm>
#include <utility>

#include "base/counter.h"

namespace suvi {

// Turns the kernel's count of the buffers that a switch's sockets have dropped into one of
// datagrams. With UDP_GRO a buffer has dozens, and the kernel keeps no record of how many. So the
// datagrams that the links find missing around an overflow count as dropped in it.
class SocketOverflows {
 public:
  // The driver adds each dropped buffer to `counter`, which must outlive the object.
  SocketOverflows(Counter& counter, bool has_offload)
      : counter_(counter), known_count_(counter.Get()), has_offload_(has_offload) {}

  // The losses that the links report may be this switch's own.
  [[nodiscard]] bool is_recent() const { return period_count_ < kRecentPeriods; }

  // In this probe period the links have found `lost_count` more datagrams lost.
  void EndPeriod(uint64_t lost_count) {
    const uint64_t buffer_count = counter_.Get() - known_count_;
    period_count_ = buffer_count > 0 ? 0 : std::min(period_count_ + 1, kRecentPeriods);
    if (period_count_ >= kLossDelayPeriods) {
      // A probe has its own socket, and can show a loss before the kernel reports the overflow.
      uncounted_count_ = static_cast<int64_t>(lost_count);
      return;
    }
    uncounted_count_ += static_cast<int64_t>(lost_count - buffer_count);
    if (has_offload_ && uncounted_count_ > 0) counter_.Add(std::exchange(uncounted_count_, 0));
    known_count_ = counter_.Get();
  }

 private:
  // A loss shows with the link's next datagram, and counts once it has lasted a whole period.
  static constexpr int kLossDelayPeriods = 3;
  // The probe that reports it may be lost too.
  static constexpr int kRecentPeriods = 8;

  Counter& counter_;
  uint64_t known_count_;
  bool has_offload_;
  // Since the last overflow.
  int period_count_ = kRecentPeriods;
  // Negative while dropped buffers have yet to show as losses.
  int64_t uncounted_count_ = 0;
};

}  // namespace suvi
