#pragma once

#include "core/transport/path_delay.h"
#include "core/transport/reorder_window.h"

namespace suvi {

// What an ingress ToR has learned about the paths to one rack.
struct RackPath {
  RackPath(const SwitchLimits& limits, ReorderWindow::Common& common_window)
      : delay(limits), reorder_window(limits, common_window) {}

  PathDelay delay;
  // A dead interval and its own round trip after the rack's latest acknowledgment.
  TimePoint answer_deadline = TimePoint::min();
  // Until then, packets for the rack go to the hold buffer.
  TimePoint hold_end_time = TimePoint::min();
  // A channel has stalled without a trusted route since that acknowledgment.
  bool is_silent = false;
  ReorderWindow reorder_window;
};

}  // namespace suvi
