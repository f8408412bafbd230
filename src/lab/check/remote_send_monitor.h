// Records when each wire to another machine carried data for each rack. Only the merge can tell
// whether the switches behind that hop were paused then.
#pragma once

#include <map>

#include "lab/check/watched_fabric.h"

namespace suvi {

class RemoteSendMonitor {
 public:
  explicit RemoteSendMonitor(const WatchedFabric& fabric);

  void Poll();
  void Finish(FabricEvidence& evidence);

 private:
  struct WatchedWire {
    WireIndex wire = 0;
    uint64_t polled_packet_count = 0;
    // Indexed by RackId; empty until the wire's first send.
    std::vector<Interval> sends;
  };

  void CloseSends(WireIndex wire, RackId rack, Interval sends);

  const WatchedFabric& fabric_;
  std::vector<WatchedWire> wires_;
  std::vector<RemoteSends> records_;
  std::map<std::pair<WireIndex, RackId>, RemoteSends> sparse_records_;
};

}  // namespace suvi
