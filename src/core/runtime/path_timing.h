#pragma once

#include "base/units.h"

namespace suvi {

// What the ingress ToR has measured about the paths to a rack.
struct PathTiming {
  Duration round_trip{};
  Duration delay_difference{};
};

}  // namespace suvi
