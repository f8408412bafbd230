#pragma once

#include "core/wire/ipv4.h"

namespace suvi {

struct FlowKey {
  bool operator==(const FlowKey&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const FlowKey& key) {
    return State::combine(std::move(state), key.source, key.destination, key.source_port,
                          key.destination_port, key.protocol);
  }

  Ipv4Address source = 0;
  Ipv4Address destination = 0;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint8_t protocol = 0;
};

bool HasPorts(uint8_t protocol);

// The ports are zero for fragments and for protocols that have none.
FlowKey GetFlowKey(Ipv4Packet packet);

uint32_t HashFlow(const FlowKey& key);

}  // namespace suvi
