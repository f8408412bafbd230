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
// For its IPv4 address.
bool IsHostAddressActive(const Topology& topology, HostIndex host, const TapRecord& record);

// Restores what the device of `host` lacks of the following. `running_addresses` is that of its
// ToR.
// - Its addresses, and permanent neighbor entries for the gateway and the rack's hosts.
// - If there are several `ports`, rules by which packets from each address that `host` may use
// leave
//   by its device; see daemon/io/source_rules.h.
// - Routes, so that exactly the racks and the prefixes of hosts other than `ports` lead to the
//   device, which is preferred for its rail. The namespace's own routes stay, and take precedence.
// Throws OperationError if a port of another fabric has one of these routes. Returns false if it
// keeps a rule for a source that the ToR still has, or omits the route for a prefix that one of
// `ports` still has there, since the namespace would send its packets back.
bool ReconcileHostPort(const Topology& topology, const AddressPlan& running_addresses,
                       HostIndex host, const NamespacePorts& ports);
// Only the rules of ReconcileHostPort, for a port that is active.
void ReconcileSourceRouting(const Topology& topology, const AddressPlan& running_addresses,
                            HostIndex host, const NamespacePorts& ports);
// Whether the device has a route of ReconcileHostPort for `network`.
bool HasHostRoute(const std::string& device_name, IpPrefix network);

}  // namespace suvi
