// What the searches for a flow's cause share.
#pragma once

#include "lab/report/flow_cause.h"

namespace suvi {

// A flow, and the part of the fabric that it can have crossed.
struct FlowScope {
  // Returns the chance that the flow loses a packet, times the longest wait for its retransmission.
  [[nodiscard]] Duration GetLossDelay(double loss_fraction) const {
    return FromSeconds(std::min(loss_fraction * flow.sent_packets, 1.0) * kFailoverPeriods *
                       ToSeconds(evidence.probe_period()));
  }

  const Evidence& evidence;
  const FlowResult& flow;
  RackId source_rack = 0;
  RackId destination_rack = 0;
  // On the shortest paths of the intact fabric, in ascending order.
  std::vector<WireIndex> wires;
};

// A possible cause, with the most that it can have added to the flow's time.
struct Candidate {
  Duration delay{};
  FlowCause cause;
};

inline void KeepLonger(Candidate& longest, Candidate other) {
  if (other.delay > longest.delay) longest = std::move(other);
}

}  // namespace suvi
