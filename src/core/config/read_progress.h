#pragma once

#include <algorithm>

#include "base/units.h"

namespace suvi {

// Returns how often a ToR asks the kernel whether the host of a blocked stream port has read. A
// report of no progress can be outdated by that much.
constexpr Duration GetReadProgressInterval(Duration hold_timeout) {
  // Long enough that the queries cost nothing.
  constexpr Duration kMaxInterval = std::chrono::milliseconds(50);
  // A shorter hold_timeout still has this many queries.
  constexpr int kQueriesPerHoldTimeout = 16;
  return std::min(kMaxInterval, hold_timeout / kQueriesPerHoldTimeout);
}

}  // namespace suvi
