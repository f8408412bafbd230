// Faults that nobody scheduled, of machines that left no result.
#pragma once

#include "lab/check/evidence.h"

namespace suvi {

// Returns the faults that the machines without a part in `evidence` would have, if they were
// destroyed. Such a machine failed when over half of the wires from covered switches to it were in
// a silence that outlasted the run or their sessions. Its switches are dead from then on; those
// without hosts restart when the silence ends.
std::vector<FaultRecord> InferMachineFaults(const Evidence& evidence);

// Replaces the inferred records in the fault log. Only merged evidence gets any.
void UpdateInferredFaults(Evidence& evidence);

// Whether no further result is to be expected: every switch is covered or, in merged evidence, was
// killed.
bool HasAllSurvivors(const Evidence& evidence);

}  // namespace suvi
