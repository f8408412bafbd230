#pragma once

#include <compare>

#include "base/ids.h"

namespace suvi {

// What answers an echo request: the ToR of `rack`, or one of its hosts.
struct EchoTarget {
  static constexpr HostPortIndex kNoPort = UINT8_MAX;
  // As kNoPort, but the ToR answers only while no host is connected from its port `source_port` on.
  // If that is 0, it must also have no packet in custody.
  static constexpr HostPortIndex kUnusedRack = kNoPort - 1;
  // As kUnusedRack for all ports, but the ToR also waits for the answers of all others to kQuiesce.
  static constexpr HostPortIndex kMovingRack = kNoPort - 2;
  // The ToR answers once Ingress::QuiesceRack has succeeded for the requesting rack.
  static constexpr HostPortIndex kQuiesce = kNoPort - 3;

  auto operator<=>(const EchoTarget&) const = default;

  RackId rack = 0;
  // Unless it is one of those, the host on this port gets an ICMP echo request, with the source
  // address of the host on `source_port` of the requesting ToR.
  HostPortIndex port = kNoPort;
  HostPortIndex source_port = 0;
};

}  // namespace suvi
