#pragma once

#include <cstdint>

#include "base/units.h"

namespace suvi {

// How little a link is trusted. A path has the level of its worst link.
enum class Suspicion : uint8_t {
  kNone,
  kDegraded,  // It loses some datagrams, or its neighbor is often late.
  kLossy,     // It loses too many datagrams to be of use.
  kLate,      // Echoes arrive, but they are too old to rule out a failure.
  kSilent,    // Echoes have stopped. Each higher level stands for a longer silence.
  kLongSilent,
  kMax = 7,
};

// What routing needs to know about a link.
struct LinkState {
  bool operator==(const LinkState&) const = default;

  // The session has worked in both directions, and the link is not drained.
  bool is_usable = false;
  // The next echo should have arrived by now.
  bool is_overdue = false;
  Suspicion suspicion = Suspicion::kNone;
  Rate rate;
  // The link has no working session, but its neighbor still sends, and has not ended one.
  bool is_connecting = false;
  // It worked in both directions so recently that a failure since is within the failover promise.
  bool has_recent_proof = false;
};

}  // namespace suvi
