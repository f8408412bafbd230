// Sequences of faults after which a ToR's knowledge of another is outdated: of its sequences, its
// incarnation or its failure. They are too long and too ordered for independent faults to form.
#pragma once

#include "lab/campaign/scenario.h"

namespace suvi {

// Adds up to three such sequences with their packets, and extends Scenario::duration to their end.
// In most scenarios they replace the other faults.
void AddStaleStateFaults(Choices& choices, Scenario& scenario);

}  // namespace suvi
