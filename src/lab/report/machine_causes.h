// How the machines on a flow's paths, and the network between them, can have delayed it. Their
// statistics cover the whole run, so these causes are the least certain ones.
#pragma once

#include "lab/report/flow_scope.h"

namespace suvi {

Candidate FindStarvedMachine(const FlowScope& scope);
Candidate FindUnderlayPair(const FlowScope& scope, bool is_underlay_limited);
Candidate FindStall(const FlowScope& scope);

}  // namespace suvi
