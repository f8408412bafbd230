#pragma once

#include "core/wire/ip_packet.h"

namespace suvi {

struct FlowKey {
  bool operator==(const FlowKey&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const FlowKey& key) {
    return State::combine(std::move(state), key.source.high, key.source.low, key.destination.high,
                          key.destination.low, key.GetTransportWord());
  }
  [[nodiscard]] uint64_t GetTransportWord() const {
    return uint64_t{protocol} << 32 | uint64_t{source_port} << 16 | destination_port;
  }

  IpAddress source;
  IpAddress destination;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint8_t protocol = 0;
};

bool HasPorts(uint8_t protocol);

// The ports are zero for fragments and for protocols that have none. IPv6's flow label has no part:
// Linux changes it after a TCP timeout.
FlowKey GetFlowKey(IpPacket packet);

uint32_t HashFlow(const FlowKey& key);

}  // namespace suvi
