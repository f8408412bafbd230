// The shaper on a host's TAP device, in the calling thread's network namespace.
#pragma once

#include <string>

#include "management/topology/topology.h"

namespace suvi {

// Makes the device hold sockets back at `rate`, with a queue for each flow.
void AddHostShaper(const Topology& topology, HostLocation host, Rate rate,
                   const std::string& device_name);
bool HasHostShaper(int device_index);
// Sets the rate of that shaper again, and keeps the packets in its queues.
void ChangeHostShaper(const Topology& topology, Rate rate, const std::string& device_name);

}  // namespace suvi
