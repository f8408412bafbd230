#pragma once

#include "lab/campaign/scenario.h"

namespace suvi {

// In one seed of twenty, runs the scenario's topology once more, with a max_probe_period above
// hold_timeout and a temporary delay on all links, which makes the switches fall back to it.
// Throws a Violation if a session ends or a packet is lost.
void CheckProbeFallback(const Scenario& scenario);

}  // namespace suvi
