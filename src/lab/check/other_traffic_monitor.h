// Counts the frames on the host ports that the run leaves to other programs.
#pragma once

#include <bitset>

#include "lab/check/watched_fabric.h"

namespace suvi {

class OtherTrafficMonitor {
 public:
  // See CollectorOptions::attached_hosts.
  OtherTrafficMonitor(const WatchedFabric& fabric,
                      const std::optional<std::vector<HostIndex>>& attached_hosts);

  void Finish(FabricEvidence& evidence) const;

 private:
  [[nodiscard]] OtherTraffic ReadTotals(RackId rack) const;

  const WatchedFabric& fabric_;
  // Indexed by RackId, and then by HostPortIndex.
  std::vector<std::bitset<kMaxHostsPerRack>> attached_ports_;
  std::vector<OtherTraffic> initial_totals_;
};

}  // namespace suvi
