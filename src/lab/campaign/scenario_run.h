#pragma once

#include <optional>
#include <string>

#include "lab/campaign/scenario.h"

namespace suvi {

struct ScenarioResult {
  // Empty if every check passed.
  std::optional<std::string> violation;
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  // Each switch's counters and events, and the last copies on the wires; only if requested.
  std::string details;
};

// Runs `scenario` with the invariants checked throughout, heals the fabric, and requires that it
// drains, converges and then delivers every new packet, in some scenarios also over the detours
// that further faults leave.
ScenarioResult RunScenario(const Scenario& scenario, bool with_details = false);

}  // namespace suvi
