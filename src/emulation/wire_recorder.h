// Records for the checker when a switch served its wires, when each wire last brought a datagram,
// and each probe's round trip. A probe that is lost or not sent has none. No time depends on how
// datagrams are sealed, or on another machine's clock.
#pragma once

#include <vector>

#include "emulation/shared_state.h"

namespace suvi {

class WireRecorder {
 public:
  WireRecorder(const SwitchConfig& config, SharedState state);

  void BeginBatch(TimePoint now);
  void FinishBatch(TimePoint deadline) { state_.service().due_time.Set(deadline); }
  // `due_time` is when the datagram leaves the wire.
  void RecordArrival(PortIndex port, TimePoint due_time) {
    WireCounters& counters = state_.GetWireCounters(port);
    counters.rx_datagrams.Add();
    counters.last_arrival_time.Set(due_time);
  }
  // `timestamp` is in ProbeTicks from any origin.
  void RecordProbe(PortIndex port, uint64_t timestamp) { last_probes_[port] = {timestamp, now_}; }
  // The neighbor echoed `timestamp` `hold_time` after it had received it.
  void RecordEcho(PortIndex port, uint64_t timestamp, Duration hold_time);

 private:
  struct SentProbe {
    uint64_t timestamp = 0;
    TimePoint time;
  };

  Duration probe_period_;
  SharedState state_;
  TimePoint now_;
  std::vector<SentProbe> last_probes_;  // Indexed by PortIndex.
};

}  // namespace suvi
