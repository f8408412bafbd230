// The address and routes of a host's TAP device, in the calling thread's network namespace.
#pragma once

#include <map>

#include "daemon/io/tap_device.h"
#include "management/topology/topology.h"

namespace suvi {

// The hosts whose devices are in one namespace. Each record has its device's current name.
using NamespacePorts = std::map<HostIndex, TapRecord>;

// False if the host has removed the device or the address, or has set the device down.
bool HasActiveAddress(const std::string& device_name, IpAddress address);
// These two are for its IPv4 address. The next two functions add the IPv6 address.
bool IsHostAddressActive(const Topology& topology, HostIndex host, const TapRecord& record);
// Also enables ECN on the rack's route. It changes nothing that is already right.
void ActivateHostAddress(const Topology& topology, HostIndex host, const TapRecord& record);

// If there are several `ports`, makes packets from each address that `host` may use leave by its
// device; see daemon/io/source_rules.h. `running_addresses` is that of its ToR. Returns false if it
// keeps a rule only because the ToR still has that source.
bool ReconcileSourceRouting(const Topology& topology, const AddressPlan& running_addresses,
                            HostIndex host, const NamespacePorts& ports);

// Adds and deletes routes, so that exactly the racks and the prefixes of hosts other than `ports`
// lead to the device of `host`, which is preferred for the racks of its rail. The namespace's own
// routes stay, and take precedence. Throws OperationError if a port of another fabric has one of
// these routes. Also gives the gateway and the rack's hosts permanent neighbor entries.
// A prefix that one of `ports` has in `running_addresses`, the ToR's, gets no route yet, since the
// namespace would send its packets back. Returns false in that case.
bool ReconcileHostRoutes(const Topology& topology, const AddressPlan& running_addresses,
                         HostIndex host, const NamespacePorts& ports);
// Whether the device has a route of ReconcileHostRoutes for `network`.
bool HasHostRoute(const std::string& device_name, IpPrefix network);

}  // namespace suvi
