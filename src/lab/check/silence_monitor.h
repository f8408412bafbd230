// Finds the data that a switch sent to a neighbor whose datagrams had stopped, although the fault
// log takes their link for intact. Both times come from the sender's wires, so this also covers a
// neighbor on a machine that has another clock, or that leaves no result. A neighbor that sends
// only heartbeats is *starved*, and counts as silent after kStarvationPeriods.
#pragma once

#include <map>

#include "lab/check/watched_fabric.h"

namespace suvi {

class SilenceMonitor {
 public:
  explicit SilenceMonitor(const WatchedFabric& fabric);

  void Poll(const FabricState& state, Duration now);
  // Returns when each wire to another machine fell silent, if that is over kFailoverPeriods ago.
  [[nodiscard]] std::map<WireIndex, Duration> ListRemoteSilences() const;
  // Needs the unplanned pauses of `evidence`, and adds to its `failovers`, `remote_silences` and
  // `unexpected_arrivals`.
  void Finish(FabricEvidence& evidence);

 private:
  struct Sends {
    // The first one that was seen after the failover was due.
    Duration first_late = kNoTime;
    Duration last = kNoTime;
  };
  struct Silence {
    Interval interval;
    bool is_starvation = false;
    uint64_t session_reset_count = 0;  // At its beginning.
    std::optional<uint64_t> polled_packet_count;
    std::map<RackId, Sends> sends;
  };

  using Silences = std::map<WireIndex, Silence>;

  [[nodiscard]] Duration GetSilenceBegin(WireIndex wire, bool is_starvation) const;
  // Until when the neighbor is known to have sent heartbeats for its late batches.
  [[nodiscard]] Duration GetHeartbeatEnd(WireIndex wire) const;
  void PollSilence(WireIndex wire, bool is_starvation, Duration end);
  [[nodiscard]] uint64_t CountSessionResets(WireIndex wire) const;
  void PollStoppedNeighbor(const FabricState& state, WireIndex wire, Duration now);
  void ReadSends(WireIndex wire, Silence& silence);
  void EndSilence(Silences::node_type entry, bool outlasts_run);

  const WatchedFabric& fabric_;
  // Indexed by WireIndex: the last poll at which a logged fault could explain a silence.
  std::vector<Duration> faulty_times_;
  Silences silences_;
  Silences starvations_;
  std::vector<FailoverRecord> records_;
  // For each wire to another machine's switch that the log has stopped: the first poll since then.
  std::map<WireIndex, Duration> stop_times_;
  std::map<WireIndex, std::vector<Interval>> unexpected_arrivals_;
  // Each with its Silence::session_reset_count.
  std::vector<std::pair<RemoteSilence, uint64_t>> remote_silences_;
};

}  // namespace suvi
