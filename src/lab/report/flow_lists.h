// The flows and jobs that an operator looks at first.
#pragma once

#include "lab/report/flow_cause.h"

namespace suvi {

struct ListedFlow {
  std::string id;
  FlowResult result;
  FlowCause cause;
};

struct FlowLists {
  static constexpr size_t kMaxSlowCount = 20;
  static constexpr size_t kMaxIncompleteCount = 1000;

  // Both in descending order.
  std::vector<ListedFlow> by_completion_time;
  std::vector<ListedFlow> by_slowdown;
  // In order of their start; those that never started come last.
  std::vector<ListedFlow> incomplete;
  // Of the kMaxSlowCount completed jobs with the longest time, and of as many with the highest time
  // over their bound.
  std::map<JobIndex, FlowCause> job_causes;
};

FlowLists ListNotableFlows(const RunResult& result, std::span<const Incident> incidents);

}  // namespace suvi
