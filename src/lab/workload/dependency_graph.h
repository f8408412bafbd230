#pragma once

#include <functional>
#include <optional>

#include "lab/workload/flow_table.h"

namespace suvi {

// The end of a flow or of a job. Flows come first, then jobs.
using EventIndex = uint32_t;

// The `after` column, inverted: which flows wait for each event. Its size is linear in the
// column's, because a dependency on a job is one edge.
class DependencyGraph {
 public:
  // `flows` must outlive the graph.
  explicit DependencyGraph(const FlowTable& flows);

  [[nodiscard]] size_t event_count() const { return flows_.size() + flows_.job_names().size(); }
  [[nodiscard]] EventIndex GetEvent(Dependency dependency) const {
    return dependency.index + (dependency.is_job ? flows_.size() : 0);
  }
  [[nodiscard]] EventIndex GetJobEvent(JobIndex job) const { return GetEvent({job, true}); }
  [[nodiscard]] std::span<const FlowIndex> GetDependents(EventIndex event) const {
    if (dependents_.empty()) return {};
    return {dependents_.data() + offsets_[event], offsets_[event + 1] - offsets_[event]};
  }

  // Returns a flow that waits for itself, directly or not.
  [[nodiscard]] std::optional<FlowIndex> FindFlowInCycle() const;

  // Calls `visit` for each event after all of its prerequisites. Returns, for each event, the
  // number of its prerequisites that never occur.
  std::vector<uint32_t> VisitInOrder(const std::function<void(EventIndex)>& visit) const;

 private:
  const FlowTable& flows_;
  std::vector<uint32_t> offsets_;
  std::vector<FlowIndex> dependents_;
};

}  // namespace suvi
