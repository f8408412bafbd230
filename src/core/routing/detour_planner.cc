#include "core/routing/detour_planner.h"

#include <utility>

namespace suvi {
namespace {

constexpr PathCost kHealthyCost = 2;
// A degraded link is left for a detour of one more link, but not for one through the neighbors that
// send to it, which need it once their other paths are full.
constexpr PathCost kDegradedCost = 5;
// Each exceeds the cost of any path of better links.
constexpr PathCost kLossyCost = kUnreachable * kDegradedCost;
constexpr PathCost kUncertainCost = kUnreachable * kLossyCost;
constexpr PathCost kDownCost = kUnreachable * kUncertainCost;

// A link that is down costs in proportion to its silence, so a dead one soon costs more than any
// path of slow switches.
PathCost GetLinkCost(LinkGrade grade) {
  static constexpr std::array kCosts = {kHealthyCost, kDegradedCost, kLossyCost, kUncertainCost};
  if (grade < LinkGrade::kDown) return kCosts[static_cast<size_t>(grade)];
  if (grade > LinkGrade::kMaxDown) return 0;
  return kDownCost << (static_cast<int>(grade) - static_cast<int>(LinkGrade::kDown));
}

LinkGrade GetPathGrade(PathCost cost) {
  for (const LinkGrade grade : {LinkGrade::kDown, LinkGrade::kUncertain, LinkGrade::kLossy}) {
    if (cost >= GetLinkCost(grade)) return grade;
  }
  return LinkGrade::kHealthy;
}

}  // namespace

DetourPlanner::DetourPlanner(const FabricMap& map) : map_(map) {}

const PathSearch& DetourPlanner::GetSearch(RackId rack) const {
  const size_t rack_count = map_.GetMinRackCount(rack);
  PathSearch& search =
      searches_
          .try_emplace(rack_count, map_, GetLinkCost, PathSearch::Purpose::kRouting, rack_count)
          .first->second;
  search.Update();
  return search;
}

DetourPlanner::Detour DetourPlanner::FindDetour(RackId rack) const {
  const PathSearch::Paths best = GetSearch(rack).GetBest(rack);
  return {GetPathGrade(best.cost), best.hop_count, best.first_hops};
}

bool DetourPlanner::IsSourceRouteTrusted(RoutedRecord record) const {
  NodeIndex node = map_.own_index();
  if (!map_.nodes()[node].has_grades) return false;
  for (size_t index = 0; index <= record.planned_count(); ++index) {
    const SwitchLabel label =
        index < record.planned_count() ? record.GetPlanned(index) : record.destination_rack();
    const FabricMap::Edge* edge = map_.FindEdge(node, label);
    if (edge == nullptr || edge->grade() > LinkGrade::kLossy) return false;
    node = edge->node;
    if (map_.nodes()[node].GetGrade() != LinkGrade::kHealthy) return false;
  }
  return true;
}

}  // namespace suvi
