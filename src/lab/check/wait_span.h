#pragma once

#include "core/runtime/wait_sample.h"

namespace suvi {

// Packets of one flow waited at one location throughout an interval: the merged form of WaitSample.
struct WaitSpan {
  bool operator==(const WaitSpan&) const = default;

  WaitKind kind = WaitKind::kPortPause;
  // The source's HostIndex up to kRetransmission, a WireIndex if IsLinkWait, and else a SwitchId.
  uint32_t location = 0;
  // The hash of the 5-tuple. IdentifyFlows replaces that of a flow of the run.
  uint32_t flow_key = 0;
  // These two name the channel. They are zero for kLinkLoss, and the second for kPortPause.
  RackId source_rack = 0;
  HostIndex destination = 0;
  Duration begin{};
  Duration end{};
  // The longest wait of one packet. For kPortPause, the sum of the pauses.
  Duration wait{};
  TrafficClass traffic_class = kDefaultClass;
};

}  // namespace suvi
