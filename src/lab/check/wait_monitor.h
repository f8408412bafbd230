// Collects the switches' wait samples, in memory that does not depend on the number of flows or on
// the length of the run.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/check/class_monitor.h"

namespace suvi {

class WaitMonitor {
 public:
  // Each sample also goes to `classes`.
  WaitMonitor(const WatchedFabric& fabric, ClassMonitor& classes);

  // Samples name switches by label, so they stay valid after a change of the topology.
  void Poll();
  void Finish(FabricEvidence& evidence);

  // The most spans that a result keeps.
  [[nodiscard]] size_t max_span_count() const { return max_span_count_; }

 private:
  // Of a flow at a location.
  using SpanKey = std::tuple<uint64_t, WaitKind, TrafficClass>;

  static SpanKey GetKey(const WaitSpan& span) {
    return {uint64_t{span.flow_key} << 32 | span.location, span.kind, span.traffic_class};
  }
  // Returns nothing for a sample that names a switch, link or host which the topology lacks.
  [[nodiscard]] std::optional<WaitSpan> ConvertSample(SwitchId id, const WaitSample& sample) const;
  void AddSpan(const WaitSpan& span);
  void DiscardShortestSpans();

  const WatchedFabric& fabric_;
  ClassMonitor& classes_;
  size_t max_span_count_;
  std::vector<uint64_t> cursors_;  // Indexed by SwitchId.
  std::vector<WaitSpan> spans_;
  // Of the latest span of each key.
  absl::flat_hash_map<SpanKey, uint32_t> span_indexes_;
};

// Returns the WaitSpan::flow_key of the flow with this id.
uint32_t GetFlowIdKey(std::string_view flow_id);
// Gives the spans of `flows` the keys of their ids. A 5-tuple follows from a flow's index in the
// flow file, which one machine's flows.csv does not show.
void IdentifyFlows(const FlowTable& flows, Evidence& evidence);
// Whether each span's indexes lie within the topology.
bool AreWaitSpansValid(const Evidence& evidence);

}  // namespace suvi
