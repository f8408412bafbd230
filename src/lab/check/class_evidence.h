// What a run shows of each traffic class and of other programs' flows.
#pragma once

#include <algorithm>
#include <tuple>

#include "base/traffic_class.h"
#include "core/runtime/wait_sample.h"
#include "core/wire/flow_hash.h"
#include "lab/workload/byte_series.h"

namespace suvi {

// The Ethernet frames of one class that the ToRs of one machine wrote to their hosts.
struct ClassLoad {
  TrafficClass traffic_class = kDefaultClass;
  ByteSeries delivered;
};

// A class waited at one link for longer than its own and higher classes kept that link busy.
struct PriorityInversion {
  // kSourceLink, kLinkQueue or kDestinationLink.
  WaitKind kind = WaitKind::kLinkQueue;
  // A WireIndex for kLinkQueue, and otherwise a HostIndex.
  uint32_t location = 0;
  TrafficClass traffic_class = kDefaultClass;
  // Over the whole run: how long at least one of its packets waited, and how long the link carried
  // this and higher classes, and lower ones.
  Duration wait_time{};
  Duration own_time{};
  Duration lower_time{};
};

// By descending excess of the wait.
inline void SortInversions(std::vector<PriorityInversion>& inversions) {
  std::ranges::sort(inversions, {}, [](const PriorityInversion& entry) {
    return std::tuple(entry.own_time - entry.wait_time, entry.kind, entry.location,
                      entry.traffic_class);
  });
}

// A 5-tuple in the sampled headers on its ingress ToR's wires, retransmissions included.
struct SampledFlow {
  FlowKey key;
  TrafficClass traffic_class = kDefaultClass;
  uint64_t sample_count = 0;
  // IP bytes of the samples, times wire_sample_interval.
  uint64_t estimated_bytes = 0;
  // Of the first and the last sample.
  Duration begin{};
  Duration end{};
};

}  // namespace suvi
