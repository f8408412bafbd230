#pragma once

#include "lab/campaign/scenario.h"

namespace suvi {

// In one seed of twenty, runs the scenario's topology twice more: a host sends lone packets of one
// class to another host, with and without flows of a lower class that fill both hosts' links.
// Throws a Violation if those delay a lone packet by more than a few packets on each link.
void CheckClassIsolation(const Scenario& scenario);

}  // namespace suvi
