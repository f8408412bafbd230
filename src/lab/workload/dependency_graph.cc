#include "lab/workload/dependency_graph.h"

#include <numeric>

namespace suvi {

DependencyGraph::DependencyGraph(const FlowTable& flows) : flows_(flows) {
  if (!flows.has_dependencies()) return;
  offsets_.resize(event_count() + 1);
  for (FlowIndex flow = 0; flow < flows.size(); ++flow) {
    for (const Dependency dependency : flows.GetDependencies(flow))
      ++offsets_[GetEvent(dependency)];
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  dependents_.resize(offsets_.back());
  for (FlowIndex flow = flows.size(); flow-- > 0;) {
    for (const Dependency dependency : flows.GetDependencies(flow)) {
      dependents_[--offsets_[GetEvent(dependency)]] = flow;
    }
  }
}

// Kahn's algorithm.
std::vector<uint32_t> DependencyGraph::VisitInOrder(
    const std::function<void(EventIndex)>& visit) const {
  std::vector<uint32_t> counts(event_count());
  std::vector<EventIndex> reached;
  for (FlowIndex flow = 0; flow < flows_.size(); ++flow) {
    counts[flow] = flows_.GetDependencies(flow).size();
    if (counts[flow] == 0) reached.push_back(flow);
    if (flows_[flow].job != kNoJob) ++counts[GetJobEvent(flows_[flow].job)];
  }
  const auto decrement_count = [&](EventIndex event) {
    if (--counts[event] == 0) reached.push_back(event);
  };
  while (!reached.empty()) {
    const EventIndex event = reached.back();
    reached.pop_back();
    visit(event);
    for (const FlowIndex dependent : GetDependents(event)) decrement_count(dependent);
    if (event < flows_.size() && flows_[event].job != kNoJob) {
      decrement_count(GetJobEvent(flows_[event].job));
    }
  }
  return counts;
}

std::optional<FlowIndex> DependencyGraph::FindFlowInCycle() const {
  if (dependents_.empty()) return std::nullopt;
  const std::vector<uint32_t> counts = VisitInOrder([](EventIndex) {});
  std::optional<FlowIndex> current;
  std::vector<FlowIndex> blocked_members(flows_.job_names().size());
  for (FlowIndex flow = flows_.size(); flow-- > 0;) {
    if (counts[flow] == 0) continue;
    current = flow;
    if (flows_[flow].job != kNoJob) blocked_members[flows_[flow].job] = flow;
  }
  // A blocked flow may only be downstream of a cycle, so follow prerequisites until one repeats.
  std::vector<bool> is_visited(flows_.size());
  while (current && !is_visited[*current]) {
    is_visited[*current] = true;
    const Dependency blocker =
        *std::ranges::find_if(flows_.GetDependencies(*current),
                              [&](Dependency entry) { return counts[GetEvent(entry)] != 0; });
    current = blocker.is_job ? blocked_members[blocker.index] : blocker.index;
  }
  return current;
}

}  // namespace suvi
