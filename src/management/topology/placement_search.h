#pragma once

#include "management/topology/topology.h"

namespace suvi {

// Moves switches between the machines that `topology` uses, so that the busiest machine has as
// little as possible of each of three loads: the bytes that it forwards, the bytes that it sends to
// other machines, and the datagrams that it sends to them. Switches that can replace each other,
// such as the spines of a plane, are spread over the machines, so that one failure takes few.
//
// No machine is left empty, and the result depends only on `topology`. UDP ports must be assigned
// afterwards. See journal/placement.md.
void BalancePlacement(Topology& topology);

}  // namespace suvi
