#pragma once

#include <span>

#include "config/topology.h"

namespace suvi {

// Sets every switch's endpoint. With at least as many machines as switches, each switch gets its
// own. Otherwise placement groups stay whole where that leaves the machines' port counts balanced.
// The switches of one machine take consecutive UDP ports from `base_port`.
void PlaceSwitches(Topology& topology, std::span<const Ipv4Address> machines,
                   uint16_t base_port = kDefaultBasePort);

}  // namespace suvi
