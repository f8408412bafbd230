// The configuration of a host's TAP device. These functions act on the calling thread's network
// namespace.
#pragma once

#include <string>

#include "management/topology/topology.h"

namespace suvi {

// Makes the device hold sockets back at the host link's rate, with a queue for each flow.
void AddHostShaper(const Topology& topology, HostLocation host, const std::string& device_name);
// Sets the rate of that shaper again, and keeps the packets in its queues.
void ChangeHostShaper(const Topology& topology, HostLocation host, const std::string& device_name);

bool HasHostAddress(const Topology& topology, HostLocation host, const std::string& device_name);

// Sets the device up, with the host's address and routes to the racks and to other hosts' prefixes.
// Routes that the namespace has already take precedence. Can be called again.
void ConfigureHostAddress(const Topology& topology, HostLocation host,
                          const std::string& device_name, bool needs_default_route);

}  // namespace suvi
