#pragma once

#include "management/topology/topology.h"

namespace suvi {

// Hashes the content of each key file, and nothing else of the topology. A key without a file is
// zero. Throws InputError if a file is missing, too short, or accessible to other users.
FabricKeys ComputeFabricKeys(const Topology& topology);

// Throws OperationError unless switches with `running` and with `next` accept each other's key.
void RequireCompatibleKeys(const FabricKeys& running, const FabricKeys& next);

}  // namespace suvi
