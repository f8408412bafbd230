// Sums that identify a set of packets, so that what the ToRs confirmed can be compared with what
// arrived even where both sets have the same size.
#pragma once

#include <vector>

#include "base/random.h"
#include "base/switch_counters.h"

namespace suvi {

// Within a sum of weights, the low half counts the packets and the high half is their digest.
inline constexpr int kDigestShift = 32;

// `ports` has the source port in its high half.
inline uint64_t GetPacketWeight(uint32_t ports, uint16_t identification) {
  return MixBits(uint64_t{ports} << 16 | identification) << kDigestShift | 1;
}

// Reads the IP identification, and four bytes at kFlowBucketOffset.
inline uint64_t GetPacketWeight(const uint8_t* ip_packet) {
  const uint8_t* ports = ip_packet + kFlowBucketOffset;
  return GetPacketWeight(uint32_t{ports[0]} << 24 | ports[1] << 16 | ports[2] << 8 | ports[3],
                         ip_packet[4] << 8 | ip_packet[5]);
}

// Splits each sum of `counts` into its count, which stays, and its digest.
inline std::vector<uint64_t> ExtractDigests(std::span<uint64_t> counts) {
  std::vector<uint64_t> digests;
  for (uint64_t& sum : counts) {
    digests.push_back(sum >> kDigestShift);
    sum = static_cast<uint32_t>(sum);
  }
  return digests;
}

}  // namespace suvi
