// What the batches of a switch process cost in CPU time; see journal/simulated-cpu-time.md.
#pragma once

#include "base/units.h"
#include "base/work_count.h"

namespace suvi {

// What one batch has done. Each count is of both directions.
struct BatchWork {
  // A train of datagrams counts once, like its system call.
  uint64_t datagram_transfers = 0;
  uint64_t host_transfers = 0;
  uint64_t data_records = 0;
  // Probes, acknowledgments and requests.
  uint64_t control_records = 0;
  uint64_t host_frames = 0;
  // Of datagrams and frames.
  uint64_t bytes = 0;
  WorkCount internal;
};

struct CpuModel {
  [[nodiscard]] static Duration ComputeCost(const BatchWork& work) {
    // Nanoseconds of user and kernel time, from a least-squares fit of 420,000 real batches on a
    // Xeon. The last three are estimates: one cache miss for an entry, and several for the others.
    const uint64_t cost_ns = 35'000 + 4000 * (work.datagram_transfers + work.host_transfers) +
                             150 * work.data_records + 250 * work.control_records +
                             900 * work.host_frames + 300 * work.bytes / 1024 +
                             50 * work.internal.scanned_entries + 300 * work.internal.timers +
                             500 * work.internal.route_computations;
    return Duration(cost_ns);
  }

  // An estimate: the thread touches little memory when it wakes up.
  [[nodiscard]] static Duration ComputeHeartbeatCost(size_t datagram_transfers) {
    return Duration(10'000 + 4000 * datagram_transfers);
  }

  // Of each machine address. Each switch stays on one core, and hosts take no CPU time.
  size_t core_count = 1;
  // A batch that has run this long lets the other runnable switches of its core go first. This is
  // Linux's base slice on 8 or more cores.
  Duration time_slice = std::chrono::milliseconds(3);
};

}  // namespace suvi
