// The address and routes of a host's TAP device, in the calling thread's network namespace.
#pragma once

#include "daemon/io/tap_device.h"
#include "management/topology/topology.h"

namespace suvi {

// False if the host has removed the device or its address, or has set it down.
bool IsHostAddressActive(const Topology& topology, HostLocation host, const TapRecord& record);
void ActivateHostAddress(const Topology& topology, HostLocation host, const TapRecord& record);

// Adds and deletes routes, so that exactly the racks and other hosts' prefixes lead to the device.
// The namespace's own routes stay, and take precedence. Throws OperationError if another host port
// has one of these routes. Also gives the gateway and the rack's hosts permanent neighbor entries.
// A prefix that the host has in `running_addresses`, its ToR's, gets no route yet, since the host
// would send its packets back. Returns false in that case.
bool ReconcileHostRoutes(const Topology& topology, const AddressPlan& running_addresses,
                         HostLocation host, const TapRecord& record);

}  // namespace suvi
