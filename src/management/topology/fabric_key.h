#pragma once

#include "management/topology/topology.h"

namespace suvi {

// Hashes the content of the key file, and nothing else of the topology. Without a key file the
// result is zero. Throws InputError if the file is missing, too short, or accessible to other
// users.
FabricKey ComputeFabricKey(const Topology& topology);

}  // namespace suvi
