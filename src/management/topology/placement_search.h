#pragma once

#include "management/topology/topology.h"

namespace suvi {

// Distributes the switches over the machines that `topology` uses, each of `cores_per_machine`.
//
// A machine's cost grows with four loads: the bytes that it forwards, the bytes and the datagrams
// that it sends to other machines, and the bytes that it sends to any one of them. A placement
// group (a pod) is either whole, so that its machine's failure affects no other group's paths, or
// spread as thinly as possible, like the spines of a plane. Any state in between joins two machines
// by many links, and makes some of a switch's equal paths much faster than the others.
//
// Two placements are built, one with as many whole groups as leave no machine empty and one with
// none. One without a separating machine is preferred, and then the one whose busiest machine costs
// less; see journal/placement.md. The result depends only on the arguments. UDP ports must be
// assigned afterwards.
void BalancePlacement(Topology& topology, double cores_per_machine);

}  // namespace suvi
