#pragma once

#include "lab/report/wait_locator.h"

namespace suvi {

// When a ToR of a flow runs again after a stop, the flows that it held compete with that flow. This
// tells, from their recorded times, how many of the competitors at a queue are such a backlog.
class OutageBacklog {
 public:
  // `flow` is a completed one of `flows`.
  OutageBacklog(const Topology& topology, std::span<const Incident> incidents,
                std::span<const FlowResult> flows, const FlowResult& flow);

  // Gives `wait` the stop as its fault, if that explains more of it than its own fault does.
  [[nodiscard]] Wait AttributeWait(Wait wait, Duration time) const;

 private:
  struct Competitor {
    Interval life;
    // From then on it would have been complete without the stop.
    Duration backlog_time{};
    bool has_same_source = false;
    bool has_same_destination = false;
  };

  // The longest that began before the flow's end, and whose backlog can have reached its start.
  const Incident* stop_ = nullptr;
  // The flows from the stopped rack if the flow is from it, and otherwise those to it.
  std::vector<Competitor> data_competitors_;
  // The same for the flow's completion notice, which travels in the opposite direction.
  std::vector<Competitor> notice_competitors_;
};

}  // namespace suvi
