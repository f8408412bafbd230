#pragma once

#include <array>
#include <cstdint>

namespace suvi {

// What a ToR's next process must know about the IP datagrams of which it has accepted only some
// fragments; see FragmentFlowTable. Any content is safe: a wrong one costs time or a datagram's
// reassembly.
struct FragmentState {
  // An entry has a datagram's tag above its flow hash, or is zero.
  using FlowBucket = std::array<uint64_t, 8>;

  std::array<FlowBucket, 128> flow_buckets{};
};

}  // namespace suvi
