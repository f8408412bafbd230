#pragma once

#include <functional>

#include "base/traffic_class.h"
#include "core/wire/flow_hash.h"

namespace suvi {

// Decides which frames of a host stay together as a run; see core/wire/run.h.
struct RunPolicy {
  // For the frames that are being read. A result above 1 implies can_accept.
  std::function<size_t(const FlowKey& flow, TrafficClass traffic_class)> get_max_count =
      [](const FlowKey&, TrafficClass) { return 1; };
  // Whether the switch can take a run now.
  std::function<bool()> can_accept = [] { return true; };
};

}  // namespace suvi
