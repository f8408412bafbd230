#pragma once

#include <array>
#include <cstdint>

namespace suvi {

// What a ToR's next process must know about the IP datagrams of which it has accepted only some
// fragments; see FragmentFlowTable. Any content is safe: a wrong one costs time or a datagram's
// reassembly.
struct FragmentState {
  // All zero if it is free.
  struct Entry {
    // A hash of the datagram's identity and of `value`, so that a torn entry matches no datagram.
    uint64_t tag = 0;
    uint64_t value = 0;
  };
  using FlowBucket = std::array<Entry, 8>;

  std::array<FlowBucket, 128> flow_buckets{};
};

}  // namespace suvi
