// Echoes between the ToRs of hosts. Nothing attaches to a host port, because a client displaces its
// predecessor, and takes the packets that wait for the host.
#pragma once

#include <functional>

#include "core/switch/echo_target.h"
#include "management/launch/inspect/inspector.h"

namespace suvi {

// A source and a destination.
using HostPair = std::array<HostIndex, 2>;

struct PingRequest {
  // The source's ToR is visible and running.
  HostPair pair{};
  // Otherwise the destination's ToR answers.
  bool is_host_reply_required = false;
};

struct PingResult {
  size_t request_count = 0;
  // One for each reply, in no particular order.
  std::vector<Duration> round_trips;
  // The requests without a reply.
  std::vector<HostPair> failures;
};

// Returns the ports of visible, running ToRs that have no client, and no TAP device on this
// machine.
std::vector<HostIndex> ListFreeHosts(const Fabric& fabric);

// Returns those of `targets` that have not answered the ToR `source` since `start_time`, which is
// on the clock of its machine, and asks them again.
std::vector<EchoTarget> PollEchoTargets(Inspector& inspector, RackId source,
                                        std::span<const EchoTarget> targets, TimePoint start_time);

// Gives up when no reply has arrived for `timeout`. `on_progress` gets the number of replies so
// far.
PingResult PingHosts(Inspector& inspector, std::span<const PingRequest> requests, Duration timeout,
                     const std::function<void(size_t)>& on_progress);

}  // namespace suvi
