// Tells packets that wait in a ToR from lost ones, by the CustodyStatus of the local ToRs.
#pragma once

#include <functional>

#include "base/custody_status.h"
#include "management/topology/topology.h"

namespace suvi {

// Returns null unless the ToR of `rack` is local. The hosts' threads call it.
using CustodyStatusFinder = std::function<const CustodyStatus*(RackId rack)>;

// Thread-safe. Times count from the start of the run.
class CustodyReader {
 public:
  // The arguments must outlive the reader.
  CustodyReader(const Topology& topology, const CustodyStatusFinder& find_status,
                const TimePoint& start_time)
      : topology_(topology), find_status_(find_status), start_time_(start_time) {}

  // Returns when the ToR of `source` last held its packets for `destination`, or for any host
  // without one. No silence counts until then. Returns nothing if the ToR has given such a packet
  // up after `min_loss_time`: the destination may then be dead.
  [[nodiscard]] std::optional<Duration> GetHeldTime(HostIndex source,
                                                    std::optional<HostIndex> destination,
                                                    Duration min_loss_time) const;
  // Whether the ToR of `source` holds its packets for `destination`, or has not yet reported on
  // those that were sent until `send_time`.
  [[nodiscard]] bool MayHoldPackets(HostIndex source, HostIndex destination,
                                    Duration send_time) const;

 private:
  const Topology& topology_;
  const CustodyStatusFinder& find_status_;
  const TimePoint& start_time_;
};

}  // namespace suvi
