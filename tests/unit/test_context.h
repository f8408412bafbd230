#pragma once

#include <memory>

#include "core/runtime/switch_context.h"

namespace suvi {

// Two racks of two hosts. The switch `id`, 0 or 1, has one link, to the other.
inline SwitchConfig MakeTestConfig(SwitchId id = 0) {
  SwitchConfig config;
  config.id = id;
  config.label = id;
  config.ports = {{.neighbor = static_cast<SwitchId>(1 - id),
                   .neighbor_label = static_cast<SwitchLabel>(1 - id),
                   .rate = Rate::FromBitsPerSecond(1e8)}};
  config.host_ports.assign(2, {Rate::FromBitsPerSecond(1e8)});
  config.addresses = {0xc6120000, 24, {0, 2, 4}};
  config.settings.probe_period = std::chrono::milliseconds(5);
  config.settings.batch_interval = std::chrono::microseconds(250);
  config.settings.underlay_mtu = 65535;
  config.round_trip = config.probe_round_trip = std::chrono::milliseconds(2);
  return config;
}

struct TestContext {
  explicit TestContext(const SwitchConfig& config = MakeTestConfig(), uint64_t seed = 1)
      : context(config, *counters, seed) {}

  std::unique_ptr<SwitchCounters> counters = std::make_unique<SwitchCounters>();
  SwitchContext context;
};

}  // namespace suvi
