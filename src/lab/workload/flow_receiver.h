#pragma once

#include <map>

#include "lab/workload/traffic_context.h"

namespace suvi {

// Classifies each data packet that one host receives, and reports its flows' outcomes.
class FlowReceiver {
 public:
  // Notices are appended to `notices`.
  FlowReceiver(TrafficContext& context, HostIndex host, NoticeQueue& notices)
      : context_(context), host_(host), notices_(notices) {}

  void HandleData(const DataPacket& packet, Duration now);
  void AnswerQuery(FlowIndex flow);

 private:
  using SequenceKey = std::pair<FlowIndex, uint32_t>;

  // Records the packets that `packet` skips.
  void RecordGap(const DataPacket& packet, Duration now);
  // Removes `sequence` from the flow's gaps, and returns false if it was in none.
  bool FillGap(FlowIndex flow, uint32_t sequence);
  [[nodiscard]] bool IsComplete(FlowIndex flow) const;

  TrafficContext& context_;
  HostIndex host_;
  NoticeQueue& notices_;
  // Ranges of sequence numbers that were skipped: from flow and last number to first number.
  std::map<SequenceKey, uint32_t> gaps_;
};

}  // namespace suvi
