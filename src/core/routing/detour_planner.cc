#include "core/routing/detour_planner.h"

#include <utility>

namespace suvi {
namespace {

constexpr uint64_t kHealthyCost = 2;
// A degraded link is left for a detour of one more link, but not for one through the neighbors that
// send to it, which need it once their other paths are full.
constexpr uint64_t kDegradedCost = 5;
// Each exceeds the cost of any path of better links.
constexpr uint64_t kLossyCost = kUnreachable * kDegradedCost;
constexpr uint64_t kUncertainCost = kUnreachable * kLossyCost;
constexpr uint64_t kDownCost = kUnreachable * kUncertainCost;

// A link that is down costs in proportion to its silence, so a dead one soon costs more than any
// path of slow switches.
uint64_t GetLinkCost(LinkGrade grade) {
  static constexpr std::array kCosts = {kHealthyCost, kDegradedCost, kLossyCost, kUncertainCost};
  if (grade < LinkGrade::kDown) return kCosts[static_cast<size_t>(grade)];
  if (grade > LinkGrade::kMaxDown) return 0;
  return kDownCost << (static_cast<int>(grade) - static_cast<int>(LinkGrade::kDown));
}

LinkGrade GetPathGrade(uint64_t cost) {
  for (const LinkGrade grade : {LinkGrade::kDown, LinkGrade::kUncertain, LinkGrade::kLossy}) {
    if (cost >= GetLinkCost(grade)) return grade;
  }
  return LinkGrade::kHealthy;
}

}  // namespace

DetourPlanner::DetourPlanner(const FabricMap& map) : map_(map), search_(map, GetLinkCost) {}

const PathSearch& DetourPlanner::GetSearch() const {
  if (std::exchange(searched_version_, map_.version()) != map_.version()) search_.Run();
  return search_;
}

DetourPlanner::Detour DetourPlanner::FindDetour(RackId rack) const {
  const PathSearch::Paths& best = GetSearch().GetBest(rack);
  return {GetPathGrade(best.cost), best.hop_count, best.first_hops};
}

bool DetourPlanner::IsSourceRouteTrusted(RoutedRecord record) const {
  FabricMap::NodeIndex node = map_.own_index();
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
