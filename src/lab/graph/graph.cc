#include "lab/graph/graph.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>

#include "core/config/values.h"
#include "lab/graph/graph_layout.h"

namespace suvi {
namespace {

using Json = nlohmann::json;

constexpr char kPageTemplate[] =
#include "graph_page.inc"
    ;

// By Condition.
constexpr auto kConditionNames =
    std::to_array<std::string_view>({"unknown", "healthy", "drained", "degraded", "failed"});
constexpr auto kConditionColors =
    std::to_array<std::string_view>({"gray", "black", "purple", "orange", "red"});

std::string QuoteDotText(const std::string& text) {
  return '"' + absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}}) + '"';
}

std::string FormatDotAttributes(const ElementState& state) {
  const auto index = static_cast<size_t>(state.condition);
  std::string text =
      fmt::format(", condition={}, color={}", kConditionNames[index], kConditionColors[index]);
  if (!state.detail.empty()) text += ", tooltip=" + QuoteDotText(std::string(state.detail));
  if (state.load_fraction) {
    text += fmt::format(", load={:.3f}, penwidth={:.2f}", *state.load_fraction,
                        0.5 + 3 * std::min(*state.load_fraction, 1.0));
  }
  return text;
}

void AddState(const ElementState& state, Json& element) {
  element["condition"] = kConditionNames[static_cast<size_t>(state.condition)];
  if (!state.detail.empty()) element["detail"] = state.detail;
  if (state.load_fraction) element["percent"] = std::lround(100 * *state.load_fraction);
}

}  // namespace

std::string FormatGraphAsDot(const Topology& topology, const std::optional<GraphState>& state) {
  const GraphLayout layout = ComputeGraphLayout(topology);
  std::string text = fmt::format(
      "graph suvi {{\n  outputorder=edgesfirst\n  node [{}, style=filled, fillcolor=white]\n"
      "  edge [color=\"#000000{}\"]\n",
      layout.has_labels ? "shape=box, fontsize=10, height=0.3, width=0.3"
                        : "shape=square, label=\"\", width=0.15",
      layout.has_labels ? "80" : "10");
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    const TopologySwitch& node = topology.switches[id];
    text += fmt::format(
        "  {} [pos=\"{},{}\", hosts={}, address=\"{}\"{}]\n", QuoteDotText(node.name),
        layout.positions[id].x, layout.size.y - layout.positions[id].y, node.host_ports.size(),
        FormatEndpoint(node.endpoint), state ? FormatDotAttributes(state->switches[id]) : "");
  }
  for (size_t index = 0; index < topology.links.size(); ++index) {
    const TopologyLink& link = topology.links[index];
    text += fmt::format(
        "  {} -- {} [rate=\"{}\"{}]\n", QuoteDotText(topology.switches[link.switches[0]].name),
        QuoteDotText(topology.switches[link.switches[1]].name), FormatRate(link.rate),
        state ? FormatDotAttributes(state->links[index]) : "");
  }
  return text + "}\n";
}

std::string FormatGraphAsPage(const Topology& topology, const std::optional<GraphState>& state) {
  const GraphLayout layout = ComputeGraphLayout(topology);
  Json data = {{"is_running", state.has_value()},
               {"has_labels", layout.has_labels},
               {"size", {layout.size.x, layout.size.y}},
               {"cell", {layout.cell_size.x, layout.cell_size.y}},
               {"links", Json::array()}};
  for (const GraphGroup& group : layout.groups) {
    data["groups"].push_back(
        {group.origin.x, group.origin.y, group.size.x, group.size.y, group.caption});
  }
  for (size_t id = 0; id < topology.switches.size(); ++id) {
    const TopologySwitch& node = topology.switches[id];
    data["switches"].push_back({{"name", node.name},
                                {"address", FormatEndpoint(node.endpoint)},
                                {"hosts", node.host_ports.size()},
                                {"x", layout.positions[id].x},
                                {"y", layout.positions[id].y}});
    if (state) AddState(state->switches[id], data["switches"].back());
  }
  for (size_t index = 0; index < topology.links.size(); ++index) {
    const TopologyLink& link = topology.links[index];
    data["links"].push_back({{"ends", link.switches}, {"rate", FormatRate(link.rate)}});
    if (state) AddState(state->links[index], data["links"].back());
  }
  const std::string text = absl::StrReplaceAll(data.dump(), {{"<", "\\u003c"}});
  return absl::StrReplaceAll(kPageTemplate, {{"GRAPH_DATA", text}});
}

}  // namespace suvi
