#include "lab/workload/earliest_ends.h"

#include "lab/workload/load_meter.h"

namespace suvi {
namespace {

Duration ComputeMinSendTime(const Topology& topology, const Flow& flow) {
  const Rate rate =
      std::min(GetHostLinkRate(topology, flow.source), GetHostLinkRate(topology, flow.destination));
  return std::max(flow.GetSendOffset(flow.GetPacketCount() - 1),
                  rate.GetTransferTime(static_cast<double>(flow.GetFrameBytes())));
}

}  // namespace

EarliestEnds ComputeEarliestEnds(const Topology& topology, const FlowTable& flows,
                                 const DependencyGraph& graph,
                                 std::span<const uint32_t> host_machines) {
  EarliestEnds ends;
  // By EventIndex: the end of the last prerequisite.
  std::vector<Duration> ready_times(graph.event_count());
  const auto raise_time = [](Duration& time, Duration minimum) { time = std::max(time, minimum); };
  graph.VisitInOrder([&](EventIndex event) {
    Duration end = ready_times[event];
    if (event < flows.size()) {
      const Flow& flow = flows[event];
      const uint32_t machine = host_machines[flow.source];
      end += flow.start + ComputeMinSendTime(topology, flow);
      raise_time(ends[{machine, graph.event_count()}], end);
      if (!graph.GetDependents(event).empty()) ends[{machine, event}] = end;
      if (flow.job != kNoJob) {
        raise_time(ends[{machine, graph.GetJobEvent(flow.job)}], end);
        raise_time(ready_times[graph.GetJobEvent(flow.job)], end);
      }
    }
    for (const FlowIndex dependent : graph.GetDependents(event))
      raise_time(ready_times[dependent], end);
  });
  return ends;
}

}  // namespace suvi
