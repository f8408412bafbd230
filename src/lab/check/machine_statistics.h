// Which machine, or which pair of machines, set the pace of a run.
#pragma once

#include "lab/check/evidence.h"

namespace suvi {

// Whether its switches or hosts were late for so long that it set the pace, in virtual time too.
bool IsStarved(const Evidence& evidence, const MachineEvidence& machine);

// Returns the largest of the peer's round trip, loss and silence, each divided by its limit.
double ComputeSeverity(const Evidence& evidence, const UnderlayPeer& peer);
// Returns the peer with the highest ComputeSeverity, or null if `machine` has none.
const UnderlayPeer* FindWorstPeer(const Evidence& evidence, const MachineEvidence& machine);

}  // namespace suvi
