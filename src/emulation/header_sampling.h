#pragma once

#include "base/random.h"

namespace suvi {

// Returns true for one in `interval` of the keys, which is a power of two; see GetSamplingKey.
// Flows that take turns have keys in equal steps, so any linear function of the key favors some of
// them.
constexpr bool IsSampled(uint32_t key, uint32_t interval) {
  return (MixBits(key) & (interval - 1)) == 0;
}

}  // namespace suvi
