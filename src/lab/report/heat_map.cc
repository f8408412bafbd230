#include "lab/report/heat_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "lab/check/fabric_state.h"

namespace suvi {
namespace {

constexpr size_t kMaxColumnCount = 240;
constexpr size_t kMaxRowsPerTier = 64;

// Returns each switch's level: 0 for a ToR, 1 for its neighbors, and 2 for the others.
std::vector<int> ListLevels(const Topology& topology) {
  const size_t rack_count = topology.addresses.rack_count();
  std::vector<int> levels(topology.switches.size(), 2);
  for (WireIndex wire = 0; wire < 2 * topology.links.size(); ++wire) {
    if (GetSender(topology, wire) < rack_count) levels[GetReceiver(topology, wire)] = 1;
  }
  std::fill_n(levels.begin(), rack_count, 0);
  return levels;
}

struct Tier {
  std::string name;
  std::vector<WireIndex> wires;
};

// Returns the tiers in the order in which a packet crosses them. Within one, the wires of an upper
// switch are adjacent, so that its failure shows as a band.
std::map<int, Tier> GroupWires(const Evidence& evidence) {
  constexpr auto kLevelNames = std::to_array<std::string_view>({"ToR", "aggregation", "spine"});
  const Topology& topology = evidence.topology;
  const std::vector<int> levels = ListLevels(topology);
  std::map<int, Tier> tiers;
  for (WireIndex wire = 0; wire < 2 * topology.links.size(); ++wire) {
    if (evidence.fabric.link_load.bytes[wire].empty()) continue;
    const int from = levels[GetSender(topology, wire)];
    const int to = levels[GetReceiver(topology, wire)];
    Tier& tier = tiers[to >= from ? from + to : 10 - from - to];
    if (tier.wires.empty()) tier.name = fmt::format("{} to {}", kLevelNames[from], kLevelNames[to]);
    tier.wires.push_back(wire);
  }
  for (auto& [order, tier] : tiers) {
    std::ranges::stable_sort(tier.wires, {}, [&](WireIndex wire) {
      return std::max(GetSender(topology, wire), GetReceiver(topology, wire));
    });
  }
  return tiers;
}

}  // namespace

HeatMap BuildHeatMap(const Evidence& evidence) {
  const Topology& topology = evidence.topology;
  const LinkLoad& load = evidence.fabric.link_load;
  const size_t bin_count =
      evidence.fabric.active_duration / (load.bin_periods * evidence.probe_period());
  const size_t column_bins = bin_count / kMaxColumnCount + 1;
  const size_t column_periods = column_bins * load.bin_periods;
  HeatMap map{.column_width = column_periods * evidence.probe_period()};

  const std::map<int, Tier> tiers = GroupWires(evidence);
  std::vector<std::span<const WireIndex>> row_wires;
  for (const auto& [order, tier] : tiers) {
    const size_t step = (tier.wires.size() + kMaxRowsPerTier - 1) / kMaxRowsPerTier;
    for (size_t first = 0; first < tier.wires.size(); first += step) {
      const auto wires =
          std::span(tier.wires).subspan(first, std::min(step, tier.wires.size() - first));
      std::string label = FormatWire(topology, wires.front());
      if (wires.size() > 1) {
        label = fmt::format("busiest of {} links, {} to {}", wires.size(), label,
                            FormatWire(topology, wires.back()));
      }
      map.rows.push_back({std::move(label), tier.name});
      row_wires.push_back(wires);
    }
  }

  FabricState state(topology);
  auto record = evidence.fabric.faults.begin();
  for (size_t column = 0; column < bin_count / column_bins; ++column) {
    const Duration middle = column * map.column_width + map.column_width / 2;
    for (; record != evidence.fabric.faults.end() && record->end <= middle; ++record) {
      state.Apply(record->fault);
    }
    for (size_t row = 0; row < row_wires.size(); ++row) {
      double utilization = 0;
      for (const WireIndex wire : row_wires[row]) {
        const auto bytes = load.SumBytes(wire, column * column_periods, column_periods);
        const Rate rate = Rate::FromBitsPerSecond(state.GetLink(wire).rate_bps);
        utilization =
            std::max(utilization, static_cast<double>(bytes) / rate.GetBytesIn(map.column_width));
      }
      map.rows[row].percentages.push_back(std::lround(100 * std::min(utilization, 1.0)));
    }
  }
  return map;
}

}  // namespace suvi
