#pragma once

#include <string>
#include <vector>

#include "core/config/settings.h"

namespace suvi {

struct ForwardingOptions {
  std::vector<std::string> roles = {"transit", "ingress", "egress"};
  std::vector<size_t> payload_sizes = {64, 1400};
  std::vector<uint32_t> underlay_mtus = {65535, 1500};
  uint32_t flow_count = 100'000;
  Duration duration{};
  uint16_t base_port = 0;
  Settings settings;
};

// Saturates one pinned switch with several others, and prints its packet rate beside that of a
// relay that only copies datagrams. Throws OperationError if a flow loses its order or a packet.
void RunForwardingBench(const ForwardingOptions& options);

}  // namespace suvi
