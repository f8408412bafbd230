// Records for the checker when a switch served its wires, when each wire last brought a datagram,
// and how long probes waited for their echoes. It takes all times itself, and none depends on how
// often the switch probes, on how datagrams are sealed, or on another machine's clock.
#pragma once

#include <vector>

#include "emulation/shared_state.h"

namespace suvi {

class WireRecorder {
 public:
  WireRecorder(const SwitchConfig& config, SharedState state);

  void BeginBatch(TimePoint now);
  // `due_time` is when the datagram leaves the wire.
  void RecordArrival(PortIndex port, TimePoint due_time) {
    state_.GetWireCounters(port).last_arrival_time.Set(due_time);
  }
  // `timestamp` only identifies the probe.
  void RecordProbe(PortIndex port, uint64_t timestamp);
  // An echo answers the probe that it names, and all earlier ones. The neighbor held it for
  // `hold_time`.
  void RecordEcho(PortIndex port, uint64_t timestamp, Duration hold_time);

 private:
  struct SentProbe {
    uint64_t timestamp = 0;
    TimePoint time;
  };
  // The newest unanswered probes, from `first_index` to `end_index`, modulo the array's size.
  struct ProbeLog {
    [[nodiscard]] SentProbe& GetProbe(uint64_t index) { return probes[index % probes.size()]; }

    std::array<SentProbe, 64> probes;
    uint64_t first_index = 0;
    uint64_t end_index = 0;
  };

  Duration probe_period_;
  SharedState state_;
  TimePoint now_ = kNever;
  std::vector<ProbeLog> logs_;  // Indexed by PortIndex.
};

}  // namespace suvi
