// Divides a flow's delay, its time beyond the ideal one, among the sites at which it was held.
//
// The waits of a flow's packets overlap, and most of them cost nothing: a pipeline hides them. Only
// two kinds of instant lengthen the flow: those in which its source cannot send it, and those after
// its last send. An earlier stall counts too if packets of the flow have waited ever since, because
// the backlog that remains at the end is then the stall's.
#pragma once

#include "lab/check/run_result.h"
#include "lab/report/wait_locator.h"

namespace suvi {

struct DelayKey {
  auto operator<=>(const DelayKey&) const = default;

  WaitSite site;
  const Incident* fault = nullptr;
  Attribution attribution = Attribution::kDirect;
};

using DelayParts = std::map<DelayKey, Duration>;

// The other flows that a flow's source sent in the same time.
struct SourceLoad {
  size_t flow_count = 0;
  // The most link time that they can have taken from the flow.
  Duration max_time{};
  double utilization = 0;
};

class DelayAnalyzer {
 public:
  // Both arguments must outlive the analyzer.
  DelayAnalyzer(const RunResult& result, std::span<const Incident> incidents);

  // For a completed flow of the result. The parts add up to its delay.
  DelayParts DivideDelay(const FlowResult& flow, std::string_view flow_id);
  [[nodiscard]] SourceLoad MeasureSourceLoad(const FlowResult& flow) const;
  // Returns the fault that lost packets of an incomplete flow, or null.
  const Incident* FindLossFault(const FlowResult& flow, std::string_view flow_id);

 private:
  WaitLocator CreateLocator(HostIndex source, HostIndex destination, uint32_t flow_key,
                            TrafficClass traffic_class, Interval interval);
  WaitLocator CreateNoticeLocator(const FlowResult& flow, Interval interval);

  const RunResult& result_;
  const Evidence& evidence_;
  std::span<const Incident> incidents_;
  FaultTimeline faults_;
  // Indexed by source rack. The spans of kLinkLoss have none.
  std::vector<std::vector<const WaitSpan*>> rack_spans_;
  std::vector<const WaitSpan*> link_losses_;
  // Indexed by source host: indexes into RunResult::flows.
  std::vector<std::vector<uint32_t>> host_flows_;
};

}  // namespace suvi
