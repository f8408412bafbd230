// Measures what the network between machines adds to the emulated links.
#pragma once

#include <map>

#include "lab/check/watched_fabric.h"

namespace suvi {

class UnderlayMonitor {
 public:
  explicit UnderlayMonitor(const WatchedFabric& fabric);

  // Needs the faults of `evidence`.
  void Finish(FabricEvidence& evidence) const;

 private:
  struct Totals {
    uint64_t echo_count = 0;
    uint64_t delay_ns = 0;
    uint64_t sent_datagrams = 0;
    uint64_t lost_datagrams = 0;
  };

  // Sums the wires to other machines, for each machine that sends on one.
  [[nodiscard]] std::map<Ipv4Address, Totals> ReadTotals() const;

  const WatchedFabric& fabric_;
  std::map<Ipv4Address, Totals> initial_totals_;
};

}  // namespace suvi
