// Tells the run's counts from those of the host ports that it leaves to other programs.
#pragma once

#include "lab/check/watched_fabric.h"

namespace suvi {

class OtherTrafficMonitor {
 public:
  // See CollectorOptions::attached_hosts.
  OtherTrafficMonitor(const WatchedFabric& fabric,
                      const std::optional<std::vector<HostIndex>>& attached_hosts);

  // Each of these takes the counters of the ToR of `rack`.
  [[nodiscard]] OtherTraffic ReadTotals(RackId rack, const SwitchCounters& counters) const;
  // Returns `total`, or the sum of `part` over the run's ports if the run leaves any to others.
  [[nodiscard]] uint64_t ReadRunCount(RackId rack, const SwitchCounters& counters,
                                      Counter SwitchCounters::*total,
                                      Counter HostPortCounters::*part) const;
  // Returns the packets from the run's ports that were given up, for any reason.
  [[nodiscard]] uint64_t ReadRunLosses(RackId rack, const SwitchCounters& counters) const;

 private:
  [[nodiscard]] uint64_t SumRunPorts(RackId rack, const SwitchCounters& counters,
                                     Counter HostPortCounters::*part) const;

  // Indexed by RackId. Empty if every port is the run's.
  std::vector<std::vector<HostPortIndex>> attached_ports_;
};

}  // namespace suvi
