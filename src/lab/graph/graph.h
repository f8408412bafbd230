// Drawings of a topology, with the state of its fabric if that runs.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "management/topology/topology.h"

namespace suvi {

// In increasing order of severity.
enum class Condition : uint8_t { kUnknown, kHealthy, kDrained, kDegraded, kFailed };

struct ElementState {
  Condition condition = Condition::kUnknown;
  // A word for the condition, such as "paused"; empty if it is healthy or unknown.
  std::string_view detail;
  // Of a link: the utilization of the busier direction that was measured.
  std::optional<double> load_fraction;
};

struct GraphState {
  // Indexed like those of the Topology.
  std::vector<ElementState> switches;
  std::vector<ElementState> links;
};

// Graphviz input, with positions for `neato -n`.
std::string FormatGraphAsDot(const Topology& topology, const std::optional<GraphState>& state);
// One self-contained HTML page.
std::string FormatGraphAsPage(const Topology& topology, const std::optional<GraphState>& state);

}  // namespace suvi
