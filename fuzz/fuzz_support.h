#pragma once

#include <cstdlib>
#include <optional>
#include <string_view>

#include "base/errors.h"
#include "management/topology/clos.h"

namespace suvi {

inline void AbortUnless(bool condition) {
  if (!condition) std::abort();
}

inline std::string_view AsText(const uint8_t* data, size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

// Returns what `parse` returns, or nothing after an InputError. Any other exception is a finding.
template <typename Parser>
auto ParseOrRefuse(Parser parse) -> std::optional<decltype(parse())> {
  try {
    return parse();
  } catch (const InputError&) {
    return std::nullopt;
  }
}

// Two pods of two racks with four hosts each, and two planes of two spines.
inline const Topology& GetFileTopology() {
  static const Topology topology = BuildClos({2, 2, 2, 2, 4, Rate::FromBitsPerSecond(1e8)});
  return topology;
}

// Racks of two hosts in a line.
inline Topology BuildRackLine(SwitchId rack_count) {
  Topology topology;
  const Rate rate = Rate::FromBitsPerSecond(1e9);
  for (SwitchId id = 0; id < rack_count; ++id) {
    AddSwitch(topology, "s" + std::to_string(id), 2, rate);
    if (id > 0) AddLink(topology, id - 1, id, rate, Duration::zero());
  }
  AssignHostAddresses(topology);
  topology.settings.probe_period = std::chrono::milliseconds(1);
  topology.settings.batch_interval = std::chrono::microseconds(500);
  topology.settings.hold_timeout = std::chrono::milliseconds(4);
  topology.settings.flowlet_table_size = 4;
  topology.settings.host_mtu = 576;
  return topology;
}

}  // namespace suvi
