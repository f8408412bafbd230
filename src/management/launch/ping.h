// ICMP echo between hosts, through their stream ports, and echoes between their ToRs.
#pragma once

#include <functional>

#include "management/launch/fabric.h"

namespace suvi {

// A source and a destination.
using HostPair = std::array<HostIndex, 2>;

struct PingResult {
  size_t request_count = 0;
  // One for each reply, in no particular order.
  std::vector<Duration> round_trips;
  // The requests without a reply.
  std::vector<HostPair> failures;
};

// Returns the local stream ports of running ToRs that have no client. A second client would
// displace the first.
std::vector<HostIndex> ListFreeHosts(const Fabric& fabric);

// Attaches to each of `sources`, which are free, and sends one echo request from it to each other
// host of `destinations`. A destination that is not a source must answer by itself. Gives up when
// nothing has arrived for `timeout`. `on_progress` gets the number of replies so far.
PingResult PingHosts(const Fabric& fabric, std::span<const HostIndex> sources,
                     std::span<const HostIndex> destinations, Duration timeout,
                     const std::function<void(size_t)>& on_progress);

// For each of `pairs`, has the source's ToR, which is local and running, exchange an echo with the
// destination's ToR. Adds the outcomes to `result`. `timeout` is as for PingHosts.
void PingRacks(const Fabric& fabric, std::span<const HostPair> pairs, Duration timeout,
               PingResult& result);

}  // namespace suvi
