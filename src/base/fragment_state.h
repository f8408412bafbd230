#pragma once

#include <array>

#include "base/ids.h"
#include "base/traffic_class.h"

namespace suvi {

// What a ToR's next process must know about the IP datagrams of which only some fragments have
// passed. Any content is safe: a wrong one costs time or a datagram's reassembly.
struct FragmentState {
  // Of FragmentFlowTable. An entry has a datagram's tag above its flow hash, or is zero.
  using FlowBucket = std::array<uint64_t, 8>;
  // Of one host port's FragmentGate, by a hash of the source.
  using OpenClasses = std::array<ClassSet, 256>;

  std::array<FlowBucket, 128> flow_buckets{};
  std::array<OpenClasses, kMaxHostsPerRack> open_classes{};
};

}  // namespace suvi
