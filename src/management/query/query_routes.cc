#include "management/query/query_routes.h"

#include <algorithm>
#include <queue>
#include <utility>

namespace suvi {

QueryRoutes::QueryRoutes(const Topology& topology, const SwitchLabels& labels)
    : topology_(topology),
      labels_(labels),
      links_(topology.links.size()),
      is_gateway_(topology.switches.size()) {}

void QueryRoutes::SetGateway(SwitchId id, bool is_connected) {
  is_gateway_[id] = is_connected;
  are_costs_outdated_ = true;
}

void QueryRoutes::SetDownNeighbors(SwitchId id, std::span<const SwitchLabel> neighbors) {
  for (const uint32_t link : topology_.switches[id].links) {
    const bool is_down = std::ranges::count(neighbors, labels_.GetLabel(GetFarEnd(link, id))) > 0;
    bool& report = links_[link].is_down[topology_.links[link].switches[0] == id ? 0 : 1];
    are_costs_outdated_ |= std::exchange(report, is_down) != is_down;
  }
}

void QueryRoutes::ForgetGatewayReports() {
  for (size_t id = 0; id < is_gateway_.size(); ++id) {
    if (is_gateway_[id]) SetDownNeighbors(id, {});
  }
}

void QueryRoutes::RemoveLink(uint32_t link) {
  links_[link].is_removed = true;
  are_costs_outdated_ = true;
}

void QueryRoutes::RecordTimeout(const Route& route) {
  for (const uint32_t link : route.links) ++links_[link].timeout_count;
  are_costs_outdated_ = true;
}

void QueryRoutes::RecordResponse(std::span<const uint32_t> links) {
  for (const uint32_t link : links) {
    const Cost cost = links_[link].GetCost();
    links_[link] = {};
    are_costs_outdated_ |= links_[link].GetCost() != cost;
  }
}

void QueryRoutes::UpdateCosts() {
  if (!std::exchange(are_costs_outdated_, false)) return;
  using Entry = std::pair<Cost, SwitchId>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  costs_.assign(is_gateway_.size(), kNoRoute);
  for (size_t id = 0; id < costs_.size(); ++id) {
    if (is_gateway_[id]) queue.emplace(costs_[id] = 0, id);
  }
  while (!queue.empty()) {
    const auto [cost, id] = queue.top();
    queue.pop();
    if (cost > costs_[id]) continue;
    for (const uint32_t link : topology_.switches[id].links) {
      const SwitchId neighbor = GetFarEnd(link, id);
      const Cost next_cost = cost + links_[link].GetCost();
      if (next_cost < costs_[neighbor]) queue.emplace(costs_[neighbor] = next_cost, neighbor);
    }
  }
}

bool QueryRoutes::IsReachable(SwitchId id) {
  UpdateCosts();
  return costs_[id] < kDownCost;
}

QueryRoutes::Route QueryRoutes::DrawRoute(SwitchId id, Random& random) {
  UpdateCosts();
  if (costs_[id] == kNoRoute) return {};
  Route route{.switches = {id}};
  std::vector<uint32_t> candidates;
  while (costs_[id] > 0) {
    candidates.clear();
    for (const uint32_t link : topology_.switches[id].links) {
      if (costs_[GetFarEnd(link, id)] + links_[link].GetCost() == costs_[id])
        candidates.push_back(link);
    }
    route.links.push_back(candidates[random.DrawBelow(candidates.size())]);
    id = route.switches.emplace_back(GetFarEnd(route.links.back(), id));
  }
  std::ranges::reverse(route.switches);
  std::ranges::reverse(route.links);
  return route;
}

}  // namespace suvi
