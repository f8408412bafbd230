#pragma once

#include <utility>

#include "core/link/heartbeat_state.h"
#include "core/wire/heartbeat.h"
#include "emulation/shared_state.h"
#include "emulation/wire_timing.h"

namespace suvi {

// Adds what a HeartbeatAgent has sent and ignored to the switch's counters and to its links' use,
// which only the batches may write.
class HeartbeatAccount {
 public:
  explicit HeartbeatAccount(const HeartbeatState& heartbeats)
      : heartbeats_(heartbeats), sent_counts_(heartbeats.links.size()) {}

  void Update(SharedState state, WireTiming& timing) {
    if (TakeIncrease(heartbeats_.update_count, update_count_) == 0) return;
    for (size_t index = 0; index < ignored_counts_.size(); ++index) {
      state.counters().ignored_datagrams.counters[index].Add(
          TakeIncrease(heartbeats_.ignored_datagrams.counters[index], ignored_counts_[index]));
    }
    for (size_t port = 0; port < sent_counts_.size(); ++port) {
      const uint64_t count = TakeIncrease(heartbeats_.links[port].sent_count, sent_counts_[port]);
      if (count == 0) continue;
      timing.RecordLinkOutput(port, count * kHeartbeatSize);
      state.GetWireCounters(port).tx_datagrams.Add(count);
      state.GetWireCounters(port).tx_bytes.Add(count * kHeartbeatSize);
      state.counters().links[port].tx_probe_bytes.Add(count * kHeartbeatSize);
    }
  }

 private:
  static uint64_t TakeIncrease(const Counter& counter, uint64_t& previous_count) {
    const uint64_t count = counter.Get();
    return count - std::exchange(previous_count, count);
  }

  const HeartbeatState& heartbeats_;
  uint64_t update_count_ = 0;
  std::array<uint64_t, kEnumNames<IgnoreReason>.size()> ignored_counts_{};
  // By port.
  std::vector<uint64_t> sent_counts_;
};

}  // namespace suvi
