// Faults that nobody scheduled, of machines that left no result.
#pragma once

#include "lab/check/evidence.h"

namespace suvi {

// Replaces the inferred records in the fault log of `evidence`. A machine that the evidence does
// not cover failed when over half of the wires from covered switches to it were in a lasting
// silence. Its switches are dead from then on; those without hosts restart when the silence ends.
void InferMachineFaults(Evidence& evidence);

// Whether every switch is covered or was killed, so that no further result is to be expected.
bool HasAllSurvivors(const Evidence& evidence);

}  // namespace suvi
