#pragma once

#include <span>
#include <vector>

#include "core/routing/fabric_map.h"

namespace suvi {

// Selects the outages that a switch does not flood, so that a dead switch costs
// about two entries instead of several from each of its neighbors.
//
// A source route ends at the first switch that has a live hop to its rack. So no detour depends on
// the links of a switch that has one to every rack, and an outage that leaves it so is *covered*.
// One unconfirmed report makes all maps distrust the neighbor (see FabricMap). The switches with a
// covered outage therefore wait for different times, and the first to report spares the others.
//
// The withheld grades matter only for a rack that no trusted path reaches: they rank the last
// resort, and are the evidence of a cut. They are flooded once a rack has lacked a live hop for
// longer than a restart takes, and at once if the far end reports the outage.
class OutageFilter {
 public:
  explicit OutageFilter(const FabricMap& map) : map_(map), waited_periods_(GetOwnEdges().size()) {}

  // The ports that keep their grade in the map, although that of their link is higher.
  [[nodiscard]] PortSet withheld_ports() const { return withheld_ports_; }
  // Update has no effect otherwise, unless some link has an outage.
  [[nodiscard]] bool has_covered_outage() const { return !covered_ports_.empty(); }

  // `outage_ports` are those of `links` whose grade is from kUncertain to kRemoved.
  void Update(std::span<const LinkState> links, PortSet outage_ports, bool has_live_hop_to_all);
  // A rack may lack a live hop for `max_lack_periods`. With zero, nothing is withheld.
  void EndPeriod(int max_lack_periods);

 private:
  [[nodiscard]] std::span<const MapEdge> GetOwnEdges() const {
    return map_.nodes()[map_.own_index()].edges;
  }
  [[nodiscard]] bool IsNeighborDistrusted(PortIndex port) const {
    return map_.nodes()[GetOwnEdges()[port].node].unconfirmed_count > 0;
  }
  [[nodiscard]] int GetReportDelayPeriods(PortIndex port) const;

  const FabricMap& map_;
  PortSet covered_ports_;
  PortSet withheld_ports_;
  // By port: the periods in a row in which it was withheld, and its neighbor was trusted.
  std::vector<uint8_t> waited_periods_;
  // The periods in a row at whose end some rack lacked a live hop, and their limit.
  int lack_periods_ = 0;
  int max_lack_periods_ = 0;
  bool has_live_hop_to_all_ = false;
};

}  // namespace suvi
