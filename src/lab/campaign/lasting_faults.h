#pragma once

#include "lab/campaign/choices.h"
#include "lab/campaign/distances.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// A random set of simultaneous cuts, and of kills and pauses of transit switches, together with the
// distances that a breadth-first search finds in what is left.
class LastingFaults {
 public:
  // Applies the faults. `fabric` must be healthy, and must outlive the object.
  LastingFaults(SimulatedFabric& fabric, Choices& choices);

  [[nodiscard]] bool HasPath(SwitchId from, RackId rack) const {
    return distances_[rack][from].has_value();
  }
  // The dead interval, and then the time for a distance to be counted up to unreachable.
  [[nodiscard]] Duration GetConvergenceBound() const;
  // Throws a Violation unless each running switch has the true distance to each rack, and next hops
  // that lie on shortest paths.
  void CheckRoutes() const;
  // Requires only that no switch with a path has a next hop that is dead or has none.
  void CheckFailover() const;
  void Heal();

 private:
  [[nodiscard]] bool IsUsable(SwitchId id, PortIndex port) const;

  SimulatedFabric& fabric_;
  std::vector<bool> is_link_cut_;
  std::vector<Fault> repairs_;
  std::vector<Distances> distances_;  // By RackId.
};

}  // namespace suvi
