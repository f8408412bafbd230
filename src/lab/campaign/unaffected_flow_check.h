#pragma once

#include "lab/campaign/scenario.h"

namespace suvi {

// In one seed of ten, runs the scenario's topology twice more: with and without an outage of one
// rack, to which one host keeps sending. Throws a Violation if that host's packets to a healthy
// rack are lost, or take over 10 probe periods longer with the outage.
void CheckUnaffectedFlows(const Scenario& scenario);

}  // namespace suvi
