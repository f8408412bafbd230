#pragma once

#include <vector>

#include "core/config/switch_config.h"

namespace suvi {

// The period scales (see ProbePacer) that a switch's neighbors report in their probes.
//
// A ToR's own links can be fast while every path beyond them is slow, and its timers must fit the
// paths. So a switch inherits the scale that most of its uplinks, or most of its other links, have
// at least. That takes two neighbors or more, so one slow neighbor changes nothing. Each hop lowers
// the scale by a sixteenth, so it decays to 1 once no switch measures a long delay itself.
class NeighborScales {
 public:
  NeighborScales(const SwitchConfig& config, int max_scale)
      : config_(config), max_scale_(max_scale), neighbors_(config.ports.size()) {}

  // These two are as of the last EndPeriod.
  [[nodiscard]] int inherited_scale() const { return inherited_scale_; }
  // A batch interval that is scaled by more than this would make a neighbor miss its echoes.
  [[nodiscard]] int lowest_scale() const { return lowest_scale_; }

  // A neighbor's higher scale counts until its next probe.
  void set_max_scale(int max_scale) { max_scale_ = max_scale; }
  void RecordScale(PortIndex port, uint64_t scale);
  void EndPeriod();

 private:
  struct Neighbor {
    int scale = 1;
    // The neighbor counts as absent from this period on.
    uint64_t expiry_period_index = 0;
  };

  const SwitchConfig& config_;
  int max_scale_;
  std::vector<Neighbor> neighbors_;
  uint64_t period_index_ = 0;
  // From this period on, no neighbor has a scale above 1.
  uint64_t expiry_period_index_ = 0;
  int inherited_scale_ = 1;
  int lowest_scale_ = 1;
};

}  // namespace suvi
