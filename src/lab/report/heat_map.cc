#include "lab/report/heat_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "lab/check/fabric_state.h"
#include "lab/workload/load_meter.h"

namespace suvi {
namespace {

constexpr int64_t kMinColumnCount = 32;
constexpr int64_t kMaxColumnCount = 240;
constexpr int64_t kMaxCellCount = 1'000'000;
constexpr size_t kNotableRowCount = 8;
constexpr size_t kMaxNotableDownCount = kNotableRowCount / 2;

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

class TierBuilder {
 public:
  TierBuilder(const Evidence& evidence, Duration end)
      : evidence_(evidence), topology_(evidence.topology), end_(end) {
    const auto row_count =
        static_cast<int64_t>(2 * (topology_.links.size() + topology_.addresses.host_count()));
    max_column_count_ = std::clamp(kMaxCellCount / row_count, kMinColumnCount, kMaxColumnCount);
  }

  [[nodiscard]] HeatMapTier BuildWireTier(const Tier& wires) const {
    const LinkLoad& load = evidence_.fabric.link_load;
    const Duration period = evidence_.probe_period();
    HeatMapTier tier{wires.name, ChooseColumnWidth(load.bin_periods * period)};
    for (const WireIndex wire : wires.wires) tier.rows.push_back({FormatWire(topology_, wire)});
    FillCells(
        tier,
        [&](const FabricState& state, size_t row, Duration begin) {
          const WireIndex wire = wires.wires[row];
          const uint64_t bytes = load.SumBytes(wire, begin / period, tier.column_width / period);
          return Cell{static_cast<double>(bytes),
                      Rate::FromBitsPerSecond(state.GetLink(wire).rate_bps)};
        },
        [&](const FabricState& state, size_t row) { return state.IsAlive(wires.wires[row]); });
    return tier;
  }

  // `direction` is HostLoad::sent or HostLoad::received.
  [[nodiscard]] HeatMapTier BuildHostTier(std::string name, ByteSeries HostLoad::*direction) const {
    HeatMapTier tier{std::move(name)};
    std::vector<const HostLoad*> loads;
    Duration bin_width(1);
    for (const HostLoad& load : evidence_.hosts.host_loads) {
      if ((load.*direction).bytes.empty()) continue;
      loads.push_back(&load);
      bin_width = std::max(bin_width, (load.*direction).bin_width);
    }
    std::ranges::sort(loads, {}, &HostLoad::host);
    tier.column_width = ChooseColumnWidth(bin_width);
    const std::vector<RackId> racks = ListHostRacks(topology_);
    for (const HostLoad* load : loads) {
      tier.rows.push_back(
          {fmt::format("host {} on {}", load->host, topology_.switches[racks[load->host]].name)});
    }
    FillCells(
        tier,
        [&](const FabricState& /*state*/, size_t row, Duration begin) {
          const HostLoad& load = *loads[row];
          return Cell{(load.*direction).SumBytes(begin, begin + tier.column_width),
                      GetHostLinkRate(topology_, load.host)};
        },
        [&](const FabricState& state, size_t row) {
          return state.IsRunning(racks[loads[row]->host]);
        });
    return tier;
  }

 private:
  struct Cell {
    double byte_count;
    Rate rate;
  };

  [[nodiscard]] Duration ChooseColumnWidth(Duration bin_width) const {
    return (end_ / bin_width / max_column_count_ + 1) * bin_width;
  }

  // `measure` gets the fabric's state in the middle of the column, the row and the column's start.
  // `is_up` gets each state within the column, and the row.
  template <typename Measure, typename Predicate>
  void FillCells(HeatMapTier& tier, Measure measure, Predicate is_up) const {
    const std::vector<FaultRecord>& faults = evidence_.fabric.faults;
    FabricState state(topology_);
    auto record = faults.begin();
    for (Duration begin{}; begin < end_; begin += tier.column_width) {
      const Duration width = std::min(tier.column_width, evidence_.fabric.duration - begin);
      std::vector<bool> was_down(tier.rows.size());
      Duration state_time = begin;
      const auto advance_state = [&](Duration end) {
        while (state_time < end) {
          for (; record != faults.end() && record->end <= state_time; ++record) {
            state.Apply(record->fault);
          }
          for (size_t row = 0; row < was_down.size(); ++row) {
            if (!is_up(state, row)) was_down[row] = true;
          }
          state_time = record == faults.end() ? end : std::min(record->end, end);
        }
      };
      advance_state(begin + width / 2);
      for (size_t row = 0; row < tier.rows.size(); ++row) {
        const Cell cell = measure(state, row, begin);
        const double utilization = std::min(cell.byte_count / cell.rate.GetBytesIn(width), 1.0);
        tier.rows[row].cells.push_back(std::lround(100 * utilization));
        tier.rows[row].mean_utilization += utilization * ToSeconds(width) / ToSeconds(end_);
      }
      advance_state(begin + width);
      for (size_t row = 0; row < was_down.size(); ++row) {
        if (was_down[row]) tier.rows[row].cells.back() = HeatMapRow::kDown;
      }
    }
  }

  const Evidence& evidence_;
  const Topology& topology_;
  Duration end_;
  int64_t max_column_count_;
};

}  // namespace

std::vector<HeatMapTier> BuildHeatMap(const Evidence& evidence, Duration end) {
  const TierBuilder builder(evidence, std::min(end, evidence.fabric.duration));
  std::vector<HeatMapTier> tiers = {builder.BuildHostTier("host to ToR", &HostLoad::sent)};
  for (const auto& [order, wires] : GroupWires(evidence))
    tiers.push_back(builder.BuildWireTier(wires));
  tiers.push_back(builder.BuildHostTier("ToR to host", &HostLoad::received));
  std::erase_if(tiers, [](const HeatMapTier& tier) { return tier.rows.empty(); });
  return tiers;
}

std::vector<size_t> SelectNotableRows(const HeatMapTier& tier) {
  std::vector<size_t> ranked(tier.rows.size());
  std::iota(ranked.begin(), ranked.end(), 0);
  std::ranges::stable_sort(ranked, std::greater(),
                           [&](size_t row) { return tier.rows[row].mean_utilization; });
  std::vector<size_t> selected;
  for (const size_t row : ranked) {
    if (selected.size() < kMaxNotableDownCount &&
        std::ranges::count(tier.rows[row].cells, HeatMapRow::kDown) > 0) {
      selected.push_back(row);
    }
  }
  for (const size_t row : ranked) {
    if (selected.size() == kNotableRowCount) break;
    if (std::ranges::count(selected, row) == 0) selected.push_back(row);
  }
  return selected;
}

}  // namespace suvi
