#pragma once

#include "core/wire/ipv4.h"

namespace suvi {

struct FlowKey {
  Ipv4Address source = 0;
  Ipv4Address destination = 0;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint8_t protocol = 0;
};

// The ports are zero for fragments and for protocols that have none.
FlowKey GetFlowKey(Ipv4Packet packet);

uint32_t HashFlow(const FlowKey& key);

}  // namespace suvi
