#pragma once

#include "lab/check/evidence.h"

namespace suvi {

// A fault that changed the fabric, an unplanned pause or a drain.
struct Disturbance {
  Interval interval;
  // The ends of the link, or the switch twice.
  std::array<SwitchId, 2> switches{};
  // The largest change that it made to a balance window's bytes through the link or the switch.
  double moved_bytes = 0;
};

std::vector<Disturbance> ListDisturbances(const Evidence& evidence);

}  // namespace suvi
