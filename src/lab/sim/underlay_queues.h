// The capacity of the network between machines, as UnderlayLimits describes it.
#pragma once

#include <map>

#include "lab/sim/machine_model.h"

namespace suvi {

// A datagram passes two first-in, first-out queues: that of its pair of machines, and that of its
// sending machine. Both discard at the tail. Only senders are limited, since a link's two
// directions carry about as many datagrams. journal/placement.md compares this with real machines.
class UnderlayQueues {
 public:
  // Returns nothing if the datagrams are lost. `send_time` must not decrease between calls.
  std::optional<TimePoint> Enqueue(const UnderlayLimits& limits, MachineAddress source,
                                   MachineAddress destination, TimePoint send_time,
                                   size_t byte_count, size_t datagram_count) {
    TimePoint& machine_end_time = machine_end_times_[source];
    TimePoint& pair_end_time = pair_end_times_[{source, destination}];
    if (std::max(machine_end_time, pair_end_time) - send_time > kMaxQueueDelay) return std::nullopt;
    const double size =
        static_cast<double>(byte_count) + static_cast<double>(datagram_count) *
                                              limits.machine_rate.bytes_per_second() /
                                              limits.machine_datagrams_per_second;
    machine_end_time =
        std::max(machine_end_time, send_time) + limits.machine_rate.GetTransferTime(size);
    pair_end_time = std::max(pair_end_time, send_time) + limits.pair_rate.GetTransferTime(size);
    return std::max(machine_end_time, pair_end_time);
  }

 private:
  // Tunnels between virtual machines began to lose datagrams at about this delay.
  static constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(250);

  // When each queue will be empty.
  std::map<MachineAddress, TimePoint> machine_end_times_;
  std::map<std::pair<MachineAddress, MachineAddress>, TimePoint> pair_end_times_;
};

}  // namespace suvi
