// A host keeps its index for as long as its fabric runs, because the index names its socket, its
// namespace and, by default, the host itself. One that is added to any rack gets the next.
#pragma once

#include "management/topology/topology.h"

namespace suvi {

using ListedHostIndexes = std::map<HostLocation, HostIndex>;

// The hosts that `listed` lacks take the remaining indexes in order. Throws InputError unless the
// listed ones are distinct and below the number of hosts.
void AssignHostIndexes(AddressPlan& addresses, const ListedHostIndexes& listed);
// Returns a short list from which AssignHostIndexes restores the indexes.
ListedHostIndexes ListIrregularHostIndexes(const AddressPlan& addresses);

// Gives the hosts of `file` the indexes that they have in `running`, unless that leaves a gap.
// Returns whether any differs from the file's. Throws OperationError if the file also refers to
// such a host, since that may mean either.
bool KeepHostIndexes(const Topology& running, Topology& file);

}  // namespace suvi
