#include "lab/graph/graph_layout.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

namespace suvi {
namespace {

using SwitchList = std::vector<SwitchId>;

constexpr int kMaxWidth = 1600;
constexpr size_t kMaxLabeledSwitchCount = 100;
constexpr int kCharacterWidth = 7;
constexpr int kPadding = 6;
constexpr int kCaptionHeight = 12;

// Appends to `reached` every switch that a breadth-first search from it finds. `enter` takes a
// switch and its neighbor, and returns whether the neighbor is new.
template <typename Visitor>
void SearchBreadthFirst(const Topology& topology, SwitchList& reached, Visitor enter) {
  for (size_t index = 0; index < reached.size(); ++index) {
    const SwitchId id = reached[index];
    for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
      const SwitchId neighbor = GetNeighbor(topology, id, port);
      if (enter(id, neighbor)) reached.push_back(neighbor);
    }
  }
}

std::vector<int> ComputeTiers(const Topology& topology) {
  std::vector<int> tiers(topology.switches.size(), -1);
  SwitchList reached(topology.addresses.rack_count());
  std::iota(reached.begin(), reached.end(), 0);
  std::fill_n(tiers.begin(), reached.size(), 0);
  SearchBreadthFirst(topology, reached, [&](SwitchId id, SwitchId neighbor) {
    if (tiers[neighbor] >= 0) return false;
    tiers[neighbor] = tiers[id] + 1;
    return true;
  });
  return tiers;
}

// Returns the switches of `tier`, grouped by their neighbors.
std::vector<SwitchList> ListPlanes(const Topology& topology, const std::vector<int>& tiers,
                                   int tier) {
  std::map<SwitchList, SwitchList> planes;
  for (size_t id = 0; id < tiers.size(); ++id) {
    if (tiers[id] != tier) continue;
    SwitchList neighbors;
    for (size_t port = 0; port < topology.switches[id].links.size(); ++port) {
      neighbors.push_back(GetNeighbor(topology, id, port));
    }
    std::ranges::sort(neighbors);
    planes[neighbors].push_back(id);
  }
  std::vector<SwitchList> groups;
  for (auto& [neighbors, plane] : planes) groups.push_back(std::move(plane));
  return groups;
}

// Returns the connected components of the switches below `end_tier`.
std::vector<SwitchList> ListPods(const Topology& topology, const std::vector<int>& tiers,
                                 int end_tier) {
  std::vector<bool> is_assigned(tiers.size());
  const auto enter = [&](SwitchId /*previous*/, SwitchId id) {
    if (is_assigned[id] || tiers[id] >= end_tier) return false;
    is_assigned[id] = true;
    return true;
  };
  std::vector<SwitchList> pods;
  for (size_t id = 0; id < tiers.size(); ++id) {
    if (!enter(id, id)) continue;
    SwitchList& pod = pods.emplace_back(1, id);
    SearchBreadthFirst(topology, pod, enter);
    std::ranges::sort(pod);
  }
  return pods;
}

class LayoutBuilder {
 public:
  explicit LayoutBuilder(const Topology& topology)
      : topology_(topology), tiers_(ComputeTiers(topology)) {
    size_t name_size = 0;
    for (const TopologySwitch& node : topology.switches) {
      name_size = std::max(name_size, node.name.size());
    }
    layout_.has_labels = tiers_.size() <= kMaxLabeledSwitchCount;
    layout_.cell_size = layout_.has_labels
                            ? GraphPoint{static_cast<int>(name_size + 2) * kCharacterWidth, 28}
                            : GraphPoint{16, 16};
    layout_.positions.resize(tiers_.size());
    tier_gap_ = layout_.has_labels ? 56 : 20;

    const int top_tier = std::ranges::max(tiers_);
    const bool has_pods = top_tier >= 2;
    if (has_pods) AddBand(ListPlanes(topology, tiers_, top_tier));
    AddBand(ListPods(topology, tiers_, has_pods ? top_tier : top_tier + 1));
  }

  GraphLayout TakeLayout() { return std::move(layout_); }

 private:
  // Places `groups` below all earlier ones, from left to right in as many lines as they need.
  void AddBand(const std::vector<SwitchList>& groups) {
    GraphPoint origin{kPadding,
                      layout_.size.y + (layout_.groups.empty() ? kPadding : 2 * tier_gap_)};
    for (const SwitchList& group : groups) {
      const std::vector<Row> rows = SplitIntoRows(group);
      size_t column_count = 0;
      for (const Row& row : rows) column_count = std::max(column_count, row.switches.size());
      const GraphPoint size{static_cast<int>(column_count) * layout_.cell_size.x + 2 * kPadding,
                            rows.back().y + layout_.cell_size.y + kPadding +
                                (layout_.has_labels ? 0 : kCaptionHeight)};
      if (origin.x > kPadding && origin.x + size.x > kMaxWidth) {
        origin = {kPadding, layout_.size.y + kPadding};
      }
      for (const Row& row : rows) PlaceRow(row, origin, size.x);
      layout_.groups.push_back(
          {origin, size, layout_.has_labels ? "" : topology_.switches[group[0]].name});
      origin.x += size.x + kPadding;
      layout_.size = {std::max(layout_.size.x, origin.x),
                      std::max(layout_.size.y, origin.y + size.y + kPadding)};
    }
  }

  struct Row {
    // Of the top edge, within the group.
    int y = 0;
    SwitchList switches;
  };

  [[nodiscard]] std::vector<Row> SplitIntoRows(SwitchList group) const {
    std::ranges::stable_sort(group, std::greater(), [&](SwitchId id) { return tiers_[id]; });
    const size_t max_column_count = std::max(1, (kMaxWidth - 4 * kPadding) / layout_.cell_size.x);
    std::vector<Row> rows = {{kPadding, {}}};
    for (const SwitchId id : group) {
      const Row& row = rows.back();
      const bool is_new_tier = !row.switches.empty() && tiers_[row.switches.back()] != tiers_[id];
      if (is_new_tier || row.switches.size() == max_column_count) {
        rows.push_back({row.y + layout_.cell_size.y + (is_new_tier ? tier_gap_ : 0), {}});
      }
      rows.back().switches.push_back(id);
    }
    return rows;
  }

  void PlaceRow(const Row& row, GraphPoint origin, int group_width) {
    const GraphPoint cell = layout_.cell_size;
    int x = origin.x + (group_width - static_cast<int>(row.switches.size() - 1) * cell.x) / 2;
    for (const SwitchId id : row.switches) {
      layout_.positions[id] = {std::exchange(x, x + cell.x), origin.y + row.y + cell.y / 2};
    }
  }

  const Topology& topology_;
  std::vector<int> tiers_;
  int tier_gap_ = 0;
  GraphLayout layout_;
};

}  // namespace

GraphLayout ComputeGraphLayout(const Topology& topology) {
  return LayoutBuilder(topology).TakeLayout();
}

}  // namespace suvi
