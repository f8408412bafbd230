#pragma once

#include "management/topology/topology.h"

namespace suvi {

// Hashes the switches' names, the links, the host addresses and the content of the key file. Throws
// InputError if the key file is missing or too short.
FabricKey ComputeFabricKey(const Topology& topology);

}  // namespace suvi
